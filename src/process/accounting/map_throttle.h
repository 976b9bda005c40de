#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "base/time.h"
#include "value/value.h"

namespace alate {

class Process;
class Worker;

/// Admission cannot predict what a task will allocate. So the started tasks of an account's maps at
/// one depth share a throttle, and each waits while those of higher size classes, which will
/// free their memory, can keep every worker busy. The class of a large task is the bit width of its
/// size. A small task has class 0, and also waits while large ones hold half of what was free.
/// Thread-safe.
///
/// Invariants:
/// 1. A task of the highest class never waits, nor does a large one with a new message.
/// 2. No task waits once no large one has ended for 10 s, so tasks may wait for each other.
class MapThrottle {
 public:
  /// The first process of one task. Every call needs the claim on that process.
  class Member {
   public:
    explicit Member(std::shared_ptr<MapThrottle> throttle) : throttle_(std::move(throttle)) {}

    /// Returns true if the worker's process must suspend. It is then woken later.
    bool wait_for_memory(Worker& worker);
    /// Call when the process leaves its worker.
    void record_state(size_t byte_count, bool is_runnable);
    void record_exit();

   private:
    /// Needs the throttle's mutex.
    void update_totals(size_t large_bytes, bool is_runnable);

    std::shared_ptr<MapThrottle> throttle_;
    size_t large_bytes_ = 0;  // Zero while the task is small.
    bool is_large_and_runnable_ = false;
    bool is_waiting_ = false;
  };

 private:
  struct Totals {
    size_t task_count = 0;
    size_t runnable_count = 0;
    size_t byte_count = 0;
  };

  /// Needs `mutex_`.
  Totals sum_totals(size_t min_size_class) const;
  void wake_waiters();

  std::mutex mutex_;
  std::map<size_t, Totals> totals_by_size_class_;  // Of the large tasks.
  Instant deadline_ = Instant::max();  // Set by the first wait since a large task ended.
  std::multimap<size_t, Value, std::greater<>> waiting_pids_;  // By size class.
  std::atomic<bool> has_waiters_ = false;
};

/// Makes the running process, the first of a task of a map, a member of its throttle.
MapThrottle::Member& join_map_throttle(Worker& worker);
/// Null unless `process` has joined. Needs the claim.
MapThrottle::Member* find_throttle_member(const Process& process);

}  // namespace alate
