#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace alate {

/// A time that never decreases and follows the wall clock, so that the readings of different nodes
/// can be compared. It jumps after a suspend or a forward step. After a backward step it runs a
/// tenth slower until the wall clock has caught up. Thread-safe.
class MonotonicWallClock {
 public:
  /// Returns the time. Read `wall_time` first, so that a preemption cannot advance the result.
  int64_t update_time(int64_t wall_time, int64_t monotonic_time) {
    const int64_t slowed_time = monotonic_time - monotonic_time / 10;
    const int64_t wall_offset = wall_time - slowed_time;
    int64_t offset = max_offset_;
    while (offset < wall_offset && !max_offset_.compare_exchange_weak(offset, wall_offset)) {
    }
    return slowed_time + std::max(offset, wall_offset);
  }

 private:
  std::atomic<int64_t> max_offset_ = INT64_MIN;
};

}  // namespace alate
