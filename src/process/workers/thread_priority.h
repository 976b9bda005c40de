#pragma once

#include <pthread.h>
#include <sys/types.h>

#include <atomic>
#include <utility>

#include "base/time.h"

namespace alate {

/// Sets the calling thread's niceness to -10, which new threads do not inherit, or back to 0. Does
/// nothing in an OS process with another niceness, or without CAP_SYS_NICE or an RLIMIT_NICE of 30.
void set_thread_boosted(bool is_boosted);

/// The OS priority of a worker thread. In the idle scheduling class, any other thread of the
/// machine preempts it at once. That class is used only if the OS process may leave it again, which
/// takes CAP_SYS_NICE or an RLIMIT_NICE of 20.
class ThreadPriority {
 public:
  /// The worker calls this before any other method is used.
  void attach_thread();
  Duration read_cpu_time() const;
  bool is_in_idle_class() const;
  /// Whether the thread is running or waiting for a core.
  bool is_runnable() const;

  /// Only for the worker itself.
  void set_boosted(bool is_boosted) {
    if (std::exchange(is_boosted_, is_boosted) != is_boosted) set_thread_boosted(is_boosted);
  }
  /// Only for the worker itself.
  void set_idle_class(bool is_idle, Instant now);
  /// For another thread, while the worker is stalled.
  void impose_idle_class(Instant now);
  /// For another thread, when the worker has made no progress: other programs use every core, and
  /// the worker may hold a lock that heartbeats need. It then stays in the normal class for a
  /// while.
  void restore_normal_class(Instant now);

 private:
  bool may_enter_idle_class(Instant now) const;

  std::atomic<pid_t> thread_id_ = 0;
  clockid_t cpu_clock_ = 0;
  bool is_boosted_ = false;
  std::atomic<bool> is_idle_ =
      false;  // The class that was last requested, other than by a restoration.
  std::atomic<Instant> normal_until_ = Instant();
};

/// Call for a thread that a worker has just created, and that has inherited the worker's class.
void undo_inherited_idle_class(pthread_t thread);

}  // namespace alate
