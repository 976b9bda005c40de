#pragma once

#include <algorithm>
#include <cstddef>

#include "cluster/tasks/task_host.h"

namespace alate {

/// Limits the hedges that one node places to a quarter of its other attempts and 128 per second,
/// apart from one burst.
class HedgeBudget {
 public:
  void record_attempt(size_t count = 1) { credit_ = std::min(credit_ + count, kMaxCredit); }
  void advance_time(Instant now) {
    const auto count = static_cast<size_t>((now - refill_time_) / kRefillInterval);
    record_attempt(count * kHedgeCost);
    refill_time_ += count * kRefillInterval;
  }
  /// Half of the burst is reserved for silent nodes.
  bool admit_hedge(HedgeReason reason) {
    if (credit_ < (reason == HedgeReason::kStraggler ? kMaxCredit / 2 : kHedgeCost))
      return !is_enabled(Safeguard::kHedgeBudget);
    credit_ -= kHedgeCost;
    return true;
  }

 private:
  static constexpr size_t kHedgeCost = 4;
  /// An analyst runs too few tasks to pay for one hedge of a whole map.
  static constexpr Duration kRefillInterval = Duration(std::chrono::seconds(1)) / 128;
  /// Enough for a full window at a silent entry.
  static constexpr size_t kMaxCredit = 2048 * kHedgeCost;

  size_t credit_ = kMaxCredit;
  Instant refill_time_;
};

}  // namespace alate
