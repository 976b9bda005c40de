#pragma once

#include <pthread.h>
#include <sys/types.h>

#include <atomic>

#include "base/time.h"

namespace alate {

/// Puts a worker thread in the OS's idle scheduling class while it runs batch work, so that any
/// other thread of the machine preempts it at once. Does nothing unless the OS process may leave
/// that class again, which takes CAP_SYS_NICE or an RLIMIT_NICE of 20.
class ThreadPriority {
 public:
  /// The worker calls this before any other method is used.
  void attach_thread();
  Duration read_cpu_time() const;
  bool is_in_idle_class() const;
  /// Whether the thread is running or waiting for a core.
  bool is_runnable() const;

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
  std::atomic<bool> is_idle_ =
      false;  // The class that was last requested, other than by a restoration.
  std::atomic<Instant> normal_until_ = Instant();
};

/// Call for a thread that a worker has just created, and that has inherited the worker's class.
void undo_inherited_idle_class(pthread_t thread);

}  // namespace alate
