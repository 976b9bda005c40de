#pragma once

#include <functional>
#include <span>

#include "process/workers/batch_limiter.h"
#include "process/workers/run_queue.h"
#include "process/workers/worker_status.h"

namespace alate {

/// One of the node's `--threads` run queues, and the workers that serve it.
struct alignas(64) WorkerSlot {
  /// The worker that must serve the queue, or null if all are stalled.
  WorkerStatus* find_server() {
    WorkerStatus* status = &primary;
    while (status != nullptr && status->is_stalled()) status = status->next_spare;
    return status;
  }
  /// Whether every worker before `spare` is stalled.
  bool is_due_to_serve(const WorkerStatus& spare) const {
    const WorkerStatus* status = &primary;
    while (status != &spare && status->is_stalled()) status = status->next_spare;
    return status == &spare;
  }
  /// Keeps idle workers away for the time of `activation_count` short activations.
  void defer_steals(size_t activation_count, Instant now);

  RunQueue queue;
  /// Set while the worker will not reach all queued processes soon. Thieves read only this, which
  /// leaves the queue's cache line to a worker that hands over from one process to the next.
  alignas(64) std::atomic<bool> has_surplus = false;
  /// Set while a thief has undertaken to come back, so that offers need not wake another.
  std::atomic<bool> has_deferred_thief = false;
  std::atomic<uint32_t> pop_count_at_steal = 0;
  std::atomic<Instant> last_steal = Instant();
  std::atomic<Instant> earliest_steal = Instant();
  WorkerStatus primary{false};
};

/// An idle worker's undertaking to try again to steal from `victim`.
struct StealDeferral {
  void cancel_retry() {
    if (victim != nullptr) victim->has_deferred_thief = false;
    *this = {};
  }

  WorkerSlot* victim = nullptr;
  Instant retry_time = Instant::max();
};

/// Coordinates the workers of a node: who sleeps, who steals and who polls. Thread-safe.
///
/// A worker sleeps only if its own queue has nothing that it may run, so progress never depends on
/// stealing. At most one sleeper is woken while another is still searching. Spare workers do not
/// steal, and so count as neither sleeping nor searching.
class WorkerPool {
 public:
  explicit WorkerPool(size_t worker_count) : slots_(worker_count), batch_limiter_(worker_count) {}

  std::span<WorkerSlot> get_slots() { return slots_; }
  BatchLimiter& get_batch_limiter() { return batch_limiter_; }
  void set_poller(EventPoller* poller) { poller_ = poller != nullptr ? poller : &default_poller_; }
  EventPoller& get_poller() { return *poller_; }
  void wake_slot(size_t slot_index) { wake_worker(slots_[slot_index].primary); }

  /// Invites other workers to steal from `slot`.
  void offer_surplus(WorkerSlot& slot) {
    if (!slot.has_surplus.load(std::memory_order_relaxed)) slot.has_surplus = true;
    if (sleeping_count_ > 0 && searching_count_ == 0 && !slot.has_deferred_thief) wake_any_worker();
  }
  /// Queues a process from a thread that is not a worker.
  void push_external(RunQueueNode& node, Account& account, RunClass run_class);
  /// Moves processes of an account that precedes `rank` by `margin` to the queue of `thief`.
  bool steal_work(WorkerSlot& thief, const ServiceRank& rank, Duration margin);
  /// As steal_work with no limit, for an idle worker. Activations that are shorter than the cache
  /// misses of moving them are seldom stolen: the thief must try again by `deferral.retry_time`.
  void steal_idle_work(WorkerSlot& thief, Instant now, StealDeferral& deferral);

  void begin_search(WorkerSlot& slot, WorkerStatus& status);
  void end_search(WorkerSlot& slot, WorkerStatus& status);
  /// Blocks a searching worker until `deadline`, a wake-up, or a change of its queue's size from
  /// `queue_size`. One sleeper also wakes for network events and at `get_timer_deadline()`.
  void sleep_until(WorkerSlot& slot, WorkerStatus& status, size_t queue_size, Instant deadline,
                   const std::function<Instant()>& get_timer_deadline);
  bool wake_worker(WorkerStatus& status);
  /// Makes a worker finish its activation, and reconsider whether it serves its queue.
  void request_safepoint(WorkerStatus& status);
  /// Makes each primary worker call flush_thread_cache when it is next idle.
  void request_arena_trim();
  void wake_any_worker();
  /// Makes the sleeper that serves timers wake by `deadline`.
  void advance_poll_deadline(Instant deadline);

  /// Polls without waiting, unless another thread is polling.
  void poll_once(Instant now);
  /// Whether no thread is polling or has polled within `interval`.
  bool is_poll_overdue(Instant now, Duration interval) const {
    return !is_polling_ && now - last_poll_.load(std::memory_order_relaxed) >= interval;
  }

  /// Whether the machine has idle cores, and few workers are spinning already.
  bool is_spinning_allowed(Instant now);
  size_t get_runnable_count() const;

  void request_stop();
  bool is_stopping() const { return is_stopping_.load(); }

 private:
  /// Calls `try_steal(victim)` on the other slots that have a surplus, until it returns true.
  template <typename Function>
  bool visit_victims(WorkerSlot& thief, const Function& try_steal);
  bool try_begin_poll() { return !is_polling_ && !is_polling_.exchange(true); }
  bool leave_sleep(WorkerStatus& status, WorkerStatus::State state);
  WorkerSlot* find_slot(WorkerStatus::State state);

  std::vector<WorkerSlot> slots_;
  BatchLimiter batch_limiter_;
  Parker default_poller_;
  EventPoller* poller_ = &default_poller_;
  alignas(64) std::atomic<bool> is_stopping_ = false;

  alignas(64) std::atomic<int> sleeping_count_ = 0;
  std::atomic<int> searching_count_ = 0;

  alignas(64) std::atomic<bool> is_polling_ = false;
  std::atomic<Instant> last_poll_ = Instant();
  std::atomic<Instant> poll_deadline_ = Instant::min();  // The minimum unless a sleeper polls.
  std::atomic<size_t> next_slot_index_ = 0;
  std::atomic<Instant> last_load_sample_ = Instant();
  std::atomic<bool> has_idle_cores_ = false;
};

}  // namespace alate
