#pragma once

#include "base/block_allocator.h"
#include "process/accounting/usage_meter.h"
#include "process/messaging/flow_control.h"
#include "process/runtime.h"
#include "process/workers/idle_waiter.h"
#include "value/call_limits.h"
#include "vm/machine.h"

namespace alate {

/// One thread that runs the processes that its ProcessSelector chooses. Only that thread uses it,
/// except where noted.
class Worker final : public MachineHost, public CallLimits {
 public:
  Worker(Runtime& runtime, WorkerSlot& slot, WorkerStatus& status);

  /// Null on other threads.
  static Worker* find_current() { return current_worker_; }
  static Worker& get_current() { return *current_worker_; }

  /// The body of the thread. That of a spare worker also ends when it is not needed, and a new
  /// thread may then call this again.
  void run_until_stopped();

  Runtime& get_runtime() { return runtime_; }
  ThreadPriority& get_priority() { return selector_.get_priority(); }
  WorkerSlot& get_slot() { return slot_; }
  /// Call before taking a lock that interactive work needs. Lasts until the next service.
  void boost_priority() { selector_.set_boosted(true); }
  size_t get_slot_index() const { return selector_.get_slot_index(); }
  WorkerStatus& get_status() { return status_; }
  /// Expires when the worker is late for a safepoint. Thread-safe.
  const DeadlineTimer& get_stall_timer() const { return stall_reporter_.get_timer(); }
  Machine& get_machine() { return machine_; }
  Heap& get_heap() { return machine_.get_heap(); }
  uint64_t get_activation_count() const { return activation_count_; }
  SendBuffer& get_send_buffer() { return send_buffer_; }
  UsageMeter& get_meter() { return meter_; }
  ProcessTable::Cache& get_table_cache() { return table_cache_; }

  /// Queues the process that this worker has claimed to run next, if any. Thread-safe.
  void cancel_handoff();

  // The rest concerns the attached process, which this worker has claimed.

  Process& get_process() { return *process_; }
  /// Makes a message end the suspension that the running builtin is about to request.
  void wake_on_message() { wakes_on_message_ = true; }
  /// Likewise for `deadline`.
  void wake_at(Instant deadline);
  /// As wake_at, for a deadline by which the timer is already armed.
  void wake_on_timer() { wakes_on_timer_ = true; }
  /// Brings the account up to date with the size of the process. Returns whether it has grown.
  bool update_memory_charge();
  /// Starts to charge the account of the process, which may have changed.
  void switch_account();
  /// Ends the activation and releases the claim.
  void detach_process(Process& process, bool is_preempted);
  /// If the process must exit, ends the activation and leaves it waiting, without its frames.
  bool try_suspend_killed_process();

  /// ProcessTable::find_likely_record, without the lookup for a reply to the last handoff.
  Process* find_likely_record(Value pid) {
    Process* source = handoff_source_.load(std::memory_order_relaxed);
    return source != nullptr && source->get_pid() == pid
               ? source
               : runtime_.processes.find_likely_record(pid);
  }
  /// The common case of a delivery: the locked `receiver` waits in `recv`, so it has no unexamined
  /// message. Consumes `message` and returns true if it has handed off.
  bool try_hand_off_message(Process& receiver, MessagePtr& message) {
    if (!receiver.flags.wakes_on_message ||
        receiver.mailbox.get_examined_bytes() > kMinBacklogBytes || !try_hand_off(receiver)) {
      return false;
    }
    receiver.mailbox.push_taken(std::move(message));
    return true;
  }
  /// Claims the locked `receiver`, which the running process has woken, to run it next without a
  /// pass through the queue. Returns false if it must be made ready instead.
  bool try_hand_off(Process& receiver) {
    if (!may_hand_off_ || receiver.flags.is_claimed || receiver.flags.is_queued ||
        &receiver.get_account() != meter_.get_account())
      return false;
    may_hand_off_ = false;
    receiver.flags.is_claimed = true;
    receiver.flags.wakes_on_message = false;
    receiver.fiber.prefetch_state();
    handoff_source_.store(process_, std::memory_order_relaxed);
    handoff_.store(&receiver, std::memory_order_release);
    return true;
  }

  /// For a ProcessAction: abandons any request, and raises where the process has stopped.
  void inject_error(ErrorKind kind, std::string message, std::vector<Value> irritants = {});

  /// Calls `function` again, after a collection, while it throws CollectionRequest.
  template <typename Function>
  void retry_after_collection(Function&& function) {
    for (;;) {
      try {
        return function();
      } catch (const CollectionRequest& request) {
        if (request.has_shared_cells) machine_.record_cell_sharing();
        machine_.collect(CollectionKind::kMajor);
      } catch (const CopyOnWriteRequest& request) {
        machine_.make_segment_writable(*request.segment);
      }
    }
  }

  /// A collector root for the value that retry_after_collection copies.
  Value rooted_value = kFalse;
  /// See RemoteTransport::flush_signals.
  bool has_buffered_signals = false;

 private:
  bool should_yield() override;
  void prepare_cached_reads() override;
  void scan_roots(Collector& collector) override;
  void check_overdue_call() override;
  size_t get_temporary_limit() override;

  /// Returns the next process to run, claimed, or null.
  Process* claim_next_process();
  void run_process(Process& process);
  /// Machine::run, which never returns a result or an error that depends on an unconfirmed read.
  RunStatus run_machine(Process& process);
  /// Needs the lock of `handoff_source_`.
  Process* take_handoff() {
    Process* process = handoff_.load(std::memory_order_relaxed);
    handoff_.store(nullptr, std::memory_order_relaxed);
    return process;
  }
  void requeue_process(Process* claimed);
  void start_process(Process& process);
  /// Returns whether the process is still attached and may run.
  bool handle_interrupts(Process& process);
  /// Returns whether it has detached the process until a memory review ends.
  bool suspend_for_review(Process& process);
  void update_allocation_limit();
  void check_quotas();
  void reclaim_detached_process(Process& process);

  bool is_preemption_due(Instant now);
  /// The periodic work of a busy worker: accounting, timers, the network and load balancing.
  void serve_node(Instant now);
  void serve_network(Instant now);
  void change_metered_account(Account* account, Instant now);
  /// Returns the current time.
  Instant begin_idle_period();
  void end_idle_period(Instant now);
  void wait_for_work();
  /// `service_time` is as in WorkerStatus::get_last_service.
  void report_progress(Instant service_time, Instant now);
  /// Returns false if the thread must end.
  bool pass_safepoint();

  static inline thread_local constinit Worker* current_worker_ = nullptr;

  Runtime& runtime_;
  WorkerSlot& slot_;
  WorkerStatus& status_;
  Machine machine_;
  Process* process_ = nullptr;
  bool wakes_on_message_ = false;
  bool wakes_on_timer_ = false;
  bool may_hand_off_ = false;
  bool is_reclaim_due_ = false;  // enforce_memory_quota has interrupted the attached process.
  // The lock of the source, which its activation takes at the end anyway, guards the removal of
  // `handoff_`. So the watchdog can take it back, and the worker needs no atomic exchange.
  std::atomic<Process*> handoff_source_ = nullptr;
  std::atomic<Process*> handoff_ = nullptr;
  Process* next_process_ = nullptr;  // The handoff, after its source has been detached.
  UsageMeter meter_;
  BlockAllocator block_allocator_;
  ProcessTable::Cache table_cache_;
  ProcessSelector selector_;
  StallReporter stall_reporter_;
  IdleWaiter idle_waiter_;

  int64_t unclocked_fuel_ = 0;
  uint64_t activation_count_ = 0;
  uint64_t served_activation_ = 0;    // `activation_count_` at the last serve_node.
  uint64_t extended_activation_ = 0;  // Likewise, when a critical section last deferred a yield.
  Instant next_service_;
  SendBuffer send_buffer_;
};

}  // namespace alate
