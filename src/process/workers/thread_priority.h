#pragma once

#include <sys/types.h>

#include <atomic>

#include "base/time.h"

namespace alate {

/// Puts a worker thread in the OS's idle scheduling class while it runs batch work, so that any
/// other thread of the machine preempts it at once. Does nothing unless the OS process may leave
/// that class again, which takes CAP_SYS_NICE or an RLIMIT_NICE of 20.
class ThreadPriority {
 public:
  /// Only for the worker itself.
  void set_idle_class(bool is_idle, Instant now);
  /// For another thread, when the worker has made no progress: other programs use every core, and
  /// the worker may hold a lock that heartbeats need. It then stays in the normal class for a
  /// while.
  void restore_normal_class(Instant now);

 private:
  std::atomic<pid_t> idle_thread_id_ = 0;  // Zero while the worker is in the normal class.
  std::atomic<Instant> normal_until_ = Instant();
};

}  // namespace alate
