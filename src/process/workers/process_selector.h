#pragma once

#include "process/runtime.h"
#include "process/workers/thread_priority.h"

namespace alate {

/// Applies the policy of attained_service.h for one worker: in its run queue, against the node's
/// other queues by stealing, and against the machine's other nodes by a core token. Only that
/// worker uses it, except where noted.
class ProcessSelector {
 public:
  ProcessSelector(Runtime& runtime, WorkerSlot& slot, const WorkerStatus& status)
      : pool_(runtime.pool), slot_(slot), status_(status), core_lease_(runtime.core_tokens) {}

  size_t get_slot_index() const { return &slot_ - pool_.get_slots().data(); }
  /// See ThreadPriority for what other threads may call.
  ThreadPriority& get_priority() { return priority_; }

  /// Removes the next process to run from the queue, or returns null.
  RunQueueNode* pop_process() {
    RunQueueNode* node = slot_.queue.pop_node(policy_);
    policy_.max_backlog_for_start = kMaxBacklogForStart;
    return node;
  }
  /// Applies until the next advance_slice.
  void prefer_class(RunClass run_class) { policy_.preferred_class = run_class; }

  /// Call at each service of a busy worker.
  void advance_slice(Instant now);
  /// Steals processes that precede this worker's own, and renews its core token. `running` is the
  /// account of the attached process, or null.
  void rebalance_work(const Account* running, Instant now);
  /// Call after those two.
  bool is_preemption_due(const Account& running);
  /// Whether a process of `running` waits in a long queue to be killed or inspected.
  bool is_interrupt_delayed(Account& running) const;

  /// An executor's worker precedes the machine's other nodes unless it runs batch work. This
  /// applies until the next rebalance_work.
  void set_boosted(bool is_boosted);

  void begin_idle_period(Instant now);
  void end_idle_period(Instant now);
  /// For an idle worker whose queue is not empty. Returns false if every queued process waits for a
  /// core token or is excluded.
  bool acquire_queued_work(Instant now);
  /// Makes a spare worker avoid the shares that have stalled the workers before it.
  void update_excluded_shares(Instant now);

 private:
  /// With a longer backlog, a time slice starts only one task. Under overload, later tasks then
  /// wait in order, instead of adding their children to the backlog.
  static constexpr size_t kMaxBacklogForStart = 16;

  /// Whether the BatchLimiter lets this worker run the account with `rank`.
  bool admit_account(const ServiceRank& rank, Instant now);
  ServiceRank get_first_rank(const Account* running);

  WorkerPool& pool_;
  WorkerSlot& slot_;
  const WorkerStatus& status_;
  RunQueue::Policy policy_;
  CoreLease core_lease_;
  ThreadPriority priority_;
  Instant slice_end_;
  uint64_t slice_count_ = 0;
  bool has_slice_ended_ = false;
};

}  // namespace alate
