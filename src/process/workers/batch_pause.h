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
    const Duration age = now - end_.load(std::memory_order_relaxed);
    if (age < Duration::zero()) return age >= -2 * kDuration;
    return age < kRepetitionWindow &&
           age % kRepetitionPeriod >= kRepetitionPeriod - kRepetitionDuration;
  }

  /// Extends the pause to kDuration from `now`, unless pauses have lately taken a third of the
  /// time.
  void extend_pause(Instant now) {
    const Duration extension =
        is_active(now) ? std::min(now + kDuration - end_.load(), kDuration) : kDuration;
    Instant refill_time = refill_time_;
    if (refill_time < now || refill_time > now + 2 * kBudgetWindow) refill_time = now;
    if (extension < kDuration / 4 || refill_time > now + kBudgetWindow) return;
    refill_time_ = refill_time + kRefillFactor * extension;
    end_ = now + kDuration;
  }

 private:
  // Short pauses follow a requested one, so that the next request does not find the quota used up.
  static constexpr Duration kRepetitionWindow = std::chrono::seconds(2);
  static constexpr Duration kRepetitionPeriod = std::chrono::milliseconds(28);
  static constexpr Duration kRepetitionDuration = std::chrono::milliseconds(1);
  static constexpr int kRefillFactor = 3;
  static constexpr Duration kBudgetWindow = std::chrono::seconds(4);

  std::atomic<Instant> end_;
  std::atomic<Instant> refill_time_;  // When the whole budget for pauses is available again.
};

}  // namespace alate
