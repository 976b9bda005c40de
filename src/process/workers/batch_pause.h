#pragma once

#include <algorithm>
#include <atomic>

#include "base/time.h"

namespace alate {

/// Stops batch work on a few cores of a machine while interactive work runs there. With no idle
/// CPU, the OS leaves woken threads on the CPU of the interactive work, and a hypervisor that
/// enforces a quota stops the whole machine. See journal/fleet-load.md.
///
/// It lives in memory that the machine's nodes share, and any content is a valid state.
/// Thread-safe; a race only miscounts one extension.
class BatchPause {
 public:
  static constexpr Duration kDuration = std::chrono::microseconds(1500);

  bool is_active(Instant now) const {
    const Instant end = end_.load(std::memory_order_relaxed);
    return now < end && end <= now + 2 * kDuration;
  }

  /// Extends the pause to kDuration from `now`, unless pauses have lately taken a third of the
  /// time.
  void extend_pause(Instant now) {
    const Duration extension = is_active(now) ? now + kDuration - end_.load() : kDuration;
    Instant refill_time = refill_time_;
    if (refill_time < now || refill_time > now + 2 * kBudgetWindow) refill_time = now;
    if (extension < kDuration / 4 || refill_time > now + kBudgetWindow) return;
    refill_time_ = refill_time + kRefillFactor * extension;
    end_ = now + kDuration;
  }

 private:
  static constexpr int kRefillFactor = 3;
  static constexpr Duration kBudgetWindow = std::chrono::seconds(4);

  std::atomic<Instant> end_;
  std::atomic<Instant> refill_time_;  // When the whole budget for pauses is available again.
};

}  // namespace alate
