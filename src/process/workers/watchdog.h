#pragma once

#include "process/accounting/arena_trimmer.h"
#include "process/runtime.h"
#include "process/workers/deadline_timer.h"

namespace alate {

/// A thread that finds workers that are inside a long builtin or collection, marks them as stalled,
/// and makes spare workers serve their run queues, the timers and the network meanwhile.
///
/// Each busy worker keeps a DeadlineTimer ahead of itself, so the thread sleeps until one is late.
/// That takes 5 to 20 ms, or about 1 ms for a *watched* account on the first run queue: one that
/// has lately computed for a millisecond without a safepoint. See journal/long-builtins.md.
class Watchdog {
 public:
  /// A worker that has not reached a safepoint for this long may be marked as stalled.
  static constexpr std::chrono::microseconds kStallTimeout{600};

  explicit Watchdog(Runtime& runtime);

  /// Call before destruction, once the pool is stopping.
  void join_thread();

  /// Returns once the thread has been outside a poll.
  void await_safepoint() { const std::lock_guard guard(poll_mutex_); }

 private:
  /// A reading of a worker's CPU clock, taken while it was late.
  struct Sample {
    Instant last_service;
    Instant time;
    Duration cpu_time{};
    Duration first_cpu_time{};  ///< That of the first sample with this `last_service`.
  };

  void run_until_stopped();
  void wait_for_timers(Duration timeout);
  /// Returns the time until the worker must be checked again.
  Duration check_worker(Worker& worker, Sample& sample, Instant now);
  void adjust_priority(Worker& worker, const Sample& previous, const Sample& current);
  void relieve_worker(Worker& worker);
  void add_spare_worker(WorkerSlot& slot);
  /// Returns whether a poll was overdue.
  bool poll_if_overdue(Instant now);

  Runtime& runtime_;
  DeadlineTimer wake_timer_;
  std::mutex poll_mutex_;
  Instant next_spare_attempt_;
  ArenaTrimmer arena_trimmer_{runtime_};
  std::thread thread_;
};

}  // namespace alate
