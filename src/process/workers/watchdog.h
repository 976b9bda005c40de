#pragma once

#include "process/runtime.h"

namespace alate {

/// A thread that stands in for workers that are inside a long builtin or collection: it polls the
/// network, so that heartbeats continue, and offers their queued processes to the other workers.
class Watchdog {
 public:
  explicit Watchdog(Runtime& runtime);

  /// Call before destruction, once the pool is stopping.
  void join_thread();

  /// A worker calls this, no longer counted as sleeping, before it runs a process.
  void end_dormancy() {
    if (is_dormant_ && is_dormant_.exchange(false)) parker_.interrupt_poll();
  }

  /// Returns once the thread has been outside a poll.
  void await_safepoint() { const std::lock_guard guard(check_mutex_); }

 private:
  void run_until_stopped();
  void check_workers(Instant now);

  Runtime& runtime_;
  Parker parker_;
  std::atomic<bool> is_dormant_ = false;
  std::mutex check_mutex_;
  std::thread thread_;
};

}  // namespace alate
