#include "process/messaging/watch_quota.h"

#include "process/accounting/memory_quota.h"
#include "process/messaging/signal_delivery.h"
#include "value/identity.h"

namespace alate {
namespace {

/// The refusal of a link is a kUnlink, so that its tag protects a later link.
Signal make_refusal(Value target, Value key, const Watch& watch) {
  return {.kind = watch.kind == Watch::Kind::kLink ? SignalKind::kUnlink : SignalKind::kDown,
          .sender = target,
          .target = watch.peer,
          .ref = key,
          .failure = SignalFailure::kMemoryLimit,
          .tag = watch.peer_tag};
}

void stop_watcher(Runtime& runtime, Process& watcher, const Watch& refused_watch) {
  if (!watcher.is_root()) return request_memory_exit(runtime, watcher);
  ProcessExtension& extension = watcher.get_extension();
  if (refused_watch.error_count != extension.watch_error_count ||
      std::exchange(extension.is_watch_error_pending, true))
    return;
  extension.actions.emplace_back([&watcher, &extension](Machine* machine) {
    if (machine == nullptr) return;
    {
      const std::lock_guard guard(watcher.lock);
      extension.is_watch_error_pending = false;
      ++extension.watch_error_count;
    }
    Worker::get_current().inject_error(
        ErrorKind::kLimit,
        "a link or monitor of this process was removed, because those of its payer exceed half of "
        "its share of --max-memory on the target's node");
  });
  runtime.interrupt_process(watcher);
}

/// Needs the lock of `process`.
std::vector<Value> list_watch_keys(const Process& process, const auto& matches) {
  std::vector<Value> keys;
  process.watches.visit_watches([&](Value key, const Watch& watch) {
    if (matches(watch)) keys.push_back(key);
  });
  return keys;
}

}  // namespace

std::optional<Signal> admit_watch(Process& target, const Signal& signal) {
  const bool is_link = signal.kind == SignalKind::kLink;
  if (!is_link && target.watches.contains(signal.ref)) return std::nullopt;  // It was repeated.
  if (signal.payer == nullptr || signal.payer->can_hold_watches(1) ||
      (is_link && target.watches.contains(signal.sender))) {
    target.accept_watch(signal);
    return std::nullopt;
  }
  return make_refusal(
      signal.target, signal.ref,
      {is_link ? Watch::Kind::kLink : Watch::Kind::kWatcher, signal.sender, 0, signal.tag});
}

bool apply_watch_refusal(Runtime& runtime, Process& watcher, const Signal& refusal) {
  const bool is_link = refusal.kind == SignalKind::kUnlink;
  const Value key = is_link ? refusal.sender : refusal.ref;
  const Watch* watch = watcher.watches.find_watch(key);
  // A later `link` by either process has replaced the one that was refused.
  if (watch == nullptr || (is_link && (watch->own_tag != refusal.tag || watch->peer_tag != 0)))
    return false;
  stop_watcher(runtime, watcher, *watch);
  watcher.remove_watch(key);
  return true;
}

// Each record has the index of its payer, followed by the payer's name if that index is new.
Bytes encode_paid_watches(const Process& target) {
  Bytes bytes;
  ByteWriter writer(bytes);
  std::map<const MemoryShare*, size_t> payer_indexes;
  target.watches.visit_watches([&](Value key, const Watch& watch) {
    if (watch.payer == nullptr) return;
    const auto [entry, is_new] = payer_indexes.try_emplace(watch.payer, payer_indexes.size());
    writer.write_varint(entry->second);
    if (is_new) watch.payer->get_name().write(writer);
    writer.write_fixed(get_global_id(watch.peer));
    writer.write_fixed(watch.peer_tag);
    writer.write_byte(key.is_ref());
    if (key.is_ref()) writer.write_fixed(get_global_id(key));
  });
  return bytes;
}

std::vector<MemorySharePtr> decode_paid_watches(ByteView bytes,
                                                std::vector<std::pair<Value, Watch>>& watches) {
  std::vector<MemorySharePtr> payers;
  for (ByteReader reader(bytes); !reader.is_at_end();) {
    const uint64_t payer_index = reader.read_varint();
    if (payer_index > payers.size()) throw DecodeError("a watch has an invalid payer index");
    if (payer_index == payers.size()) {
      const PayerName name = PayerName::read(reader);
      payers.push_back(get_runtime().owners.obtain_share(name.client, name.user));
    }
    const Value peer = make_pid(reader.read_fixed<GlobalId>());
    const auto peer_tag = reader.read_fixed<WatchTag>();
    const bool is_monitor = reader.read_byte() != 0;
    watches.emplace_back(is_monitor ? make_ref(reader.read_fixed<GlobalId>()) : peer,
                         Watch(is_monitor ? Watch::Kind::kWatcher : Watch::Kind::kLink, peer, 0,
                               peer_tag, payers[payer_index].get()));
  }
  return payers;
}

void refuse_excess_watches(Runtime& runtime, Process& target) {
  const auto is_excess = [](const Watch& watch) {
    return watch.payer != nullptr && !watch.payer->can_hold_watches(0);
  };
  std::vector<Signal> refusals;
  std::unique_lock guard(target.lock);
  for (const Value key : list_watch_keys(target, is_excess)) {
    const Watch& watch = *target.watches.find_watch(key);
    if (!is_excess(watch)) continue;
    refusals.push_back(make_refusal(target.get_pid(), key, watch));
    target.remove_watch(key);
  }
  guard.unlock();
  for (const Signal& refusal : refusals) route_signal(runtime, refusal);
}

void remove_client_monitors(Runtime& runtime, NodeId client) {
  const MemorySharePtr share = runtime.owners.obtain_share(client);
  if (share->get_watch_count() == 0 || runtime.background.has_work(share.get())) return;
  runtime.background.submit_work(share.get(), [&runtime, share] {
    const auto is_client_monitor = [&](const Watch& watch) {
      return watch.kind == Watch::Kind::kWatcher && watch.payer == share.get();
    };
    for (Process& process : runtime.processes.get_records()) {
      if (share->get_watch_count() == 0) return;
      const std::lock_guard guard(process.lock);
      if (!process.get_pid().is_pid() || process.flags.is_exiting || !process.accepts_signal(false))
        continue;
      for (const Value ref : list_watch_keys(process, is_client_monitor)) process.remove_watch(ref);
    }
  });
}

}  // namespace alate
