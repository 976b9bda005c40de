#include "process/process_exit.h"

#include "codec/wire/wire.h"
#include "heap/condition.h"
#include "heap/unlimited_allocation.h"
#include "process/accounting/memory_quota.h"
#include "process/carrier.h"
#include "process/file_flush.h"
#include "process/messaging/signal_delivery.h"
#include "process/process_info.h"
#include "process/symbols.h"

namespace alate {
namespace {

/// Reports the exit of the worker's process, whose value is Worker::rooted_value.
class ExitNotifier {
 public:
  ExitNotifier(Worker& worker, ExitKind kind)
      : worker_(worker),
        runtime_(worker.get_runtime()),
        process_(worker.get_process()),
        kind_(kind) {
    // A result keeps its carrier, for the exit callback.
    if (kind != ExitKind::kExited || !is_carrier(worker.rooted_value)) return;
    const auto reads = get_raw_bytes(get_carried_reads(worker.rooted_value));
    encoded_reads_.assign(reads.begin(), reads.end());
    worker.rooted_value = get_carried_value(worker.rooted_value);
  }

  void notify_all() {
    const UnlimitedAllocation unlimited(worker_.get_heap());
    const ProcessExtension* extension = process_.find_extension();
    const bool has_callback = process_.has_exit_callback();
    if (is_unlogged_supervisor_exit()) {
      runtime_.log_error(process_.owner->get_id(), "supervisor_exited",
                         format_process_error("a forced exit ends supervisor", process_.get_pid(),
                                              worker_.rooted_value));
    }
    flush_recent_writes();  // The exit may be reported to another node.
    share_large_reason();
    process_.watches.visit_watches(
        [this](Value key, const Watch& watch) { notify_peer(key, watch); });
    if (kind_ != ExitKind::kReturned && !has_callback && !is_observed() &&
        (kind_ == ExitKind::kRaised || is_new_linked_error())) {
      runtime_.log_error(
          process_.owner->get_id(), "uncaught_error",
          format_process_error("uncaught error in", process_.get_pid(), worker_.rooted_value));
    }
    if (has_callback) use_exit_value([&] { extension->on_exit(kind_, worker_.rooted_value); });
  }

 private:
  /// A supervisor logs the exits that it can trap. A client needs no report of its own interrupt.
  bool is_unlogged_supervisor_exit() const {
    return kind_ != ExitKind::kReturned &&
           !worker_.get_machine().get_process_local(get_process_symbols().supervisor).is_false() &&
           !(process_.owner->is_killed() && process_.owner->get_id().client != kNoNode);
  }

  /// Whether a link has passed an error to this daemon, which has no client to see it. One error
  /// can end very many linked processes, so repetitions within a second do not count.
  bool is_new_linked_error() const {
    static std::atomic<size_t> last_key = 0;
    if (kind_ != ExitKind::kExited || process_.owner->get_id().client != kNoNode ||
        !ConditionRef::matches(worker_.rooted_value)) {
      return false;
    }
    const size_t key =
        std::hash<std::string>()(format_process_error({}, kFalse, worker_.rooted_value)) +
        Clock::now().time_since_epoch() / std::chrono::seconds(1);
    return last_key.exchange(key) != key;
  }

  /// Whether a link or monitor passes the reason to a process of the program.
  bool is_observed() const {
    bool is_found = false;
    process_.watches.visit_watches([&](Value, const Watch& watch) {
      if (is_found || watch.is_passive()) return;
      is_found = (watch.kind == Watch::Kind::kLink || watch.kind == Watch::Kind::kWatcher) &&
                 is_observer(watch.peer);
    });
    return is_found;
  }

  /// A client may have been killed unnoticed, so it never replaces the log of a daemon or job.
  bool is_observer(Value pid) const {
    RemoteTransport* transport = runtime_.transport;
    if (transport == nullptr || get_scheduler().has_process(pid)) return true;
    return !transport->is_node_unreachable(pid) &&
           (process_.owner->get_id().client != kNoNode || !transport->is_on_client(pid));
  }

  /// No share is charged for a reason in transit, so many peers get one copy of it.
  void share_large_reason() {
    constexpr size_t kMinWatchCount = 64;
    if (process_.watches.get_size() < kMinWatchCount || runtime_.transport == nullptr ||
        kind_ == ExitKind::kReturned)
      return;
    use_exit_value([&] {
      Payload payload = encode_value(worker_.get_heap(), attach_reason_reads());
      if (payload.bytes.size() <= kMaxSmallReasonBytes) return;
      move_encoding_to_blob(payload.bytes, 0, payload.dependencies);
      shared_reason_ = std::move(payload);
    });
  }

  void notify_peer(Value key, const Watch& watch) {
    Signal signal{.sender = process_.get_pid(), .target = watch.peer, .ref = key};
    if (watch.kind == Watch::Kind::kNodeMonitor) {
      if (runtime_.transport != nullptr) runtime_.transport->demonitor_node(key);
    } else if (watch.kind == Watch::Kind::kMonitor) {
      signal.kind = SignalKind::kDemonitor;
      route_signal(runtime_, signal, kFalse, &worker_.get_heap());
    } else {
      signal.kind = watch.kind == Watch::Kind::kLink ? SignalKind::kExit : SignalKind::kDown;
      const OwnerId& owner = process_.owner->get_id();
      if (signal.kind == SignalKind::kExit && get_global_id(watch.peer).node == owner.client)
        signal.tag = make_scope_tag(owner.scope);
      signal.is_task_result = is_result_watch(key);
      if (shared_reason_ && !signal.is_task_result)
        return route_encoded_signal(runtime_, signal, *shared_reason_);
      use_exit_value([&] { route_signal(runtime_, signal, get_reason(key), &worker_.get_heap()); });
    }
  }

  bool is_result_watch(Value key) const {
    return process_.find_extension() != nullptr && process_.find_extension()->result_ref == key;
  }

  Value get_reason(Value watch_key) const {
    if (is_result_watch(watch_key)) {
      const Value fields[] = {
          Value::from_fixnum(static_cast<int>(kind_)), worker_.rooted_value,
          worker_.get_machine().get_process_local(get_process_symbols().cell_access_log)};
      return worker_.get_heap().make_list(fields);
    }
    return kind_ == ExitKind::kReturned ? get_process_symbols().normal : attach_reason_reads();
  }

  Value attach_reason_reads() const {
    if (encoded_reads_.empty() || worker_.rooted_value == get_process_symbols().normal)
      return worker_.rooted_value;
    Heap& heap = worker_.get_heap();
    return make_carrier(heap, heap.make_bytevector(encoded_reads_), worker_.rooted_value);
  }

  /// If the value cannot be sent, the error that says so replaces it.
  template <typename Function>
  void use_exit_value(const Function& send) {
    try {
      worker_.retry_after_collection(send);
    } catch (const SchemeError& error) {
      kind_ = ExitKind::kRaised;
      worker_.rooted_value =
          make_condition(worker_.get_heap(), SchemeError(error.kind, error.message));
      worker_.retry_after_collection(send);
    }
  }

  Worker& worker_;
  Runtime& runtime_;
  Process& process_;
  ExitKind kind_;
  Bytes encoded_reads_;  ///< Those that the reason depends on.
  std::optional<Payload> shared_reason_;
};

void run_exit_handlers(Process& process) {
  ProcessExtension* extension = process.find_extension();
  if (extension == nullptr) return;
  for (const auto& handler : extension->exit_handlers) handler();
  for (const ProcessAction& action : extension->actions) action(nullptr);
  if (extension->on_paused) extension->on_paused(PauseStatus::kNoProcess);
}

bool try_recover_process(Worker& worker, Value reason) {
  Process& process = worker.get_process();
  if (!process.can_recover()) return false;
  ProcessExtension* extension = process.find_extension();
  cancel_request();
  set_critical_section(nullptr);
  OwnerId owner = process.owner->get_id();
  // A fence kills this node's owners in the background, so a linked process may exit first.
  if (process.owner->is_killed() || worker.get_runtime().owners.is_fenced(owner)) {
    const std::lock_guard guard(process.lock);
    constexpr size_t kMaxKilledScopeCount = 32;
    std::vector<WatchTag>& scopes = extension->killed_scopes;
    if (scopes.size() == kMaxKilledScopeCount) scopes.erase(scopes.begin());
    scopes.push_back(make_scope_tag(owner.scope));
  }
  owner.scope = 0;
  process.change_owner(*worker.get_runtime().owners.intern_owner(owner));

  Machine& machine = worker.get_machine();
  const UnlimitedAllocation unlimited(machine.get_heap());
  using enum DynamicRegister;
  for (const DynamicRegister name : {kHandlers, kParameters, kWinders})
    machine.set_dynamic(name, kNull);
  machine.start(extension->recovery_procedure.get_value(),
                machine.get_heap().make_pair(reason, kNull));
  {
    const std::lock_guard guard(process.lock);
    process.flags.must_exit = false;
    extension->exit_kind = ExitKind::kKilled;
    extension->exit_reason.reset();
  }
  if (reason == get_process_symbols().memory_limit) machine.collect(CollectionKind::kMajor);
  return true;
}

void free_process(Worker& worker) {
  Runtime& runtime = worker.get_runtime();
  Process& process = worker.get_process();
  runtime.timers.cancel_timer(process);
  if (process.mailbox.has_incoming()) process.take_incoming_messages();
  worker.get_machine().discard();
  worker.get_meter().charge_memory(process.get_account(),
                                   -static_cast<int64_t>(process.get_charged_bytes()));
  process.owner->remove_process(process);
  if (process.get_pid().is_pid()) runtime.processes.remove_process(process);
  process.reset_state();
  runtime.processes.free_record(process, worker.get_table_cache());
}

/// Whether nothing but the process table and the owner must learn of the exit of `process`.
bool is_unobserved(const Process& process) {
  return process.watches.is_empty() && process.find_extension() == nullptr && !process.request &&
         !process.flags.has_name && !process.flags.has_used_transport &&
         !process.flags.has_used_timer && process.get_send_buffers() == nullptr;
}

}  // namespace

void exit_process(Worker& worker, ExitKind kind, Value value) {
  if (worker.get_heap().registers.tape != nullptr) [[unlikely]]
    value = worker.get_machine().end_gradient(value);
  // A stopping node kills the processes in long calls. Their peers must see only the node's exit.
  if (worker.get_runtime().are_long_calls_cancelled.load(std::memory_order_relaxed) &&
      worker.try_suspend_killed_process())
    return;
  if (kind != ExitKind::kReturned && try_recover_process(worker, remove_carrier(value)))
    return worker.detach_process(worker.get_process(), true);
  Runtime& runtime = worker.get_runtime();
  Process& process = worker.get_process();
  if (kind == ExitKind::kReturned && !process.may_have_watches() &&
      runtime.processes.remove_process_if(process, [&] { return is_unobserved(process); })) {
    worker.get_meter().count_exit();
    return free_process(worker);
  }
  std::unique_lock guard(process.lock);
  process.flags.is_exiting = true;
  process.detach_send_buffers();
  const bool has_name = process.flags.has_name;
  guard.unlock();
  // No other thread can reach the process now.
  if (process.flags.must_exit && (kind == ExitKind::kReturned || kind == ExitKind::kRaised)) {
    kind = process.get_extension().exit_kind;
    value = process.unpack_exit_reason(worker.get_heap());
  }
  worker.get_meter().count_exit();
  if (has_name) runtime.names.unregister_process(process.get_pid());
  if (process.request) cancel_request();
  run_exit_handlers(process);
  worker.rooted_value = value;
  ExitNotifier(worker, kind).notify_all();
  worker.rooted_value = kFalse;
  if (uncharged_shared_bytes > kMaxUnchargedSharedBytes) charge_shared_allocations(worker);
  if (process.flags.has_used_transport && runtime.transport != nullptr) {
    runtime.transport->handle_process_exit(process.get_pid());
  }
  free_process(worker);
}

void discard_migrated_process(Worker& worker) {
  worker.get_meter().count_exit();
  run_exit_handlers(worker.get_process());
  free_process(worker);
}

}  // namespace alate
