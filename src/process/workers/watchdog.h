#pragma once

#include "process/runtime.h"
#include "process/workers/deadline_timer.h"

namespace alate {

/// A thread that finds workers that are inside a long builtin or collection, marks them as stalled,
/// and makes spare workers serve their run queues, the timers and the network meanwhile.
///
/// It samples every 10 ms while the node is busy. An account that has been found in a stall is
/// *watched* for a while: its worker keeps a DeadlineTimer ahead of itself, so that the next stall
/// is found within about a millisecond. See journal/long-builtins.md.
class Watchdog {
 public:
  /// A worker that has not reached a safepoint for this long may be marked as stalled.
  static constexpr std::chrono::microseconds kStallTimeout{600};

  explicit Watchdog(Runtime& runtime);

  /// Call before destruction, once the pool is stopping.
  void join_thread();

  /// A worker calls this, no longer counted as sleeping, before it runs a process.
  void end_dormancy() {
    if (is_dormant_ && is_dormant_.exchange(false)) wake_timer_.set_deadline(Clock::now());
  }

  /// Returns once the thread has been outside a poll.
  void await_safepoint() { const std::lock_guard guard(poll_mutex_); }

 private:
  /// A reading of a worker's CPU clock, taken while it was late.
  struct Sample {
    Instant last_service;
    Instant time;
    Duration cpu_time{};
  };

  void run_until_stopped();
  /// Returns the descriptors of the timers that have expired.
  std::vector<int> wait_for_timers(Duration timeout);
  /// Returns true if the worker must be checked again soon.
  bool check_worker(Worker& worker, Sample& sample, bool has_timer_expired, Instant now);
  void adjust_priority(Worker& worker, const Sample& previous, const Sample& current);
  void relieve_worker(Worker& worker);
  void add_spare_worker(WorkerSlot& slot);
  void poll_if_overdue(Instant now);

  Runtime& runtime_;
  DeadlineTimer wake_timer_;
  std::atomic<bool> is_dormant_ = false;
  std::mutex poll_mutex_;
  Instant next_spare_attempt_;
  std::thread thread_;
};

}  // namespace alate
