#include "process/process.h"

#include "process/symbols.h"
#include "value/error.h"

namespace alate {

ProcessExtension& Process::get_extension() {
  if (find_extension() == nullptr)
    extension_.store(new ProcessExtension, std::memory_order_release);
  return *find_extension();
}

void Process::add_watch(Value key, Watch watch) {
  mark_if_collecting(watch.peer);
  if (const ProcessExtension* extension = find_extension())
    watch.error_count = extension->watch_error_count;
  if (!watches.insert_watch(key, watch)) return;
  if (watch.payer != nullptr) return watch.payer->charge_watch();
  watch_count_.store(watch_count_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

void Process::accept_watch(const Signal& signal) {
  if (signal.kind != SignalKind::kLink) {
    add_watch(signal.ref, {Watch::Kind::kWatcher, signal.sender, 0, signal.tag, signal.payer});
  } else if (Watch* link = watches.find_watch(signal.sender)) {
    link->peer_tag = signal.tag;
  } else {
    add_watch(signal.sender, {Watch::Kind::kLink, signal.sender, 0, signal.tag, signal.payer});
  }
}

void Process::add_link(Value peer, WatchTag tag) {
  const WatchTag peer_tag = remove_watch(peer).value_or(Watch()).peer_tag;
  add_watch(peer, {Watch::Kind::kLink, peer, tag, peer_tag});
}

void Process::accept_unlink(const Signal& signal) {
  Watch* link = watches.find_watch(signal.sender);
  if (link != nullptr && link->own_tag != 0 && link->own_tag != signal.tag) {
    link->peer_tag = 0;
  } else {
    remove_watch(signal.sender);
  }
}

std::optional<Watch> Process::remove_watch(Value key) {
  std::optional<Watch> watch = watches.remove_watch(key);
  if (watch && watch->payer != nullptr) {
    std::exchange(watch->payer, nullptr)->release_watch();
  } else if (watch) {
    watch_count_.store(watch_count_.load(std::memory_order_relaxed) - 1, std::memory_order_relaxed);
  }
  return watch;
}

void check_blocking_allowed(const Process& process) {
  if (process.is_in_critical_section()) {
    throw SchemeError("the procedure given to box-update! may not block or use another proxy");
  }
}

void Process::change_owner(Owner& new_owner) {
  const OwnerPtr previous = owner->shared_from_this();
  previous->remove_process(*this);
  new_owner.add_process(*this);
  const std::lock_guard guard(lock);
  const int64_t byte_count =
      get_charged_bytes() + mailbox.get_incoming_bytes() / kChargeUnit * kChargeUnit;
  get_account().charge_memory(-byte_count);
  owner = &new_owner;
  get_account().charge_memory(byte_count);
}

Value Process::unpack_exit_reason(Heap& heap) const {
  const MessagePtr& reason = find_extension()->exit_reason;
  try {
    return reason ? unpack_message(heap, *reason) : get_process_symbols().killed;
  } catch (const SchemeError&) {
    return get_process_symbols().memory_limit;
  }
}

void Process::reset_state() {
  mailbox.append_taken(mailbox.detach_incoming());
  mailbox.clear();
  request.reset();
  watches.visit_watches([](Value, const Watch& watch) {
    if (watch.payer != nullptr) watch.payer->release_watch();
  });
  watches.clear();
  delete find_extension();
  extension_.store(nullptr, std::memory_order_relaxed);
  has_interrupt.store(false, std::memory_order_relaxed);
  flags = {};
  child_count = 0;
  watch_count_.store(0, std::memory_order_relaxed);
  charged_granules_.store(0, std::memory_order_relaxed);
}

}  // namespace alate
