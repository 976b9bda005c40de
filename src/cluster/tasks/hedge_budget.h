#pragma once

#include <algorithm>
#include <cstddef>

#include "cluster/tasks/task_host.h"

namespace alate {

/// Limits the hedges that one node places to a quarter of its other attempts, apart from one burst.
class HedgeBudget {
 public:
  void record_attempt(size_t count = 1) { credit_ = std::min(credit_ + count, kMaxCredit); }
  /// Half of the burst is reserved for silent nodes.
  bool admit_hedge(HedgeReason reason) {
    if (credit_ < (reason == HedgeReason::kStraggler ? kMaxCredit / 2 : kHedgeCost))
      return !is_enabled(Safeguard::kHedgeBudget);
    credit_ -= kHedgeCost;
    return true;
  }

 private:
  static constexpr size_t kHedgeCost = 4;
  /// Enough for a full window at a silent entry.
  static constexpr size_t kMaxCredit = 2048 * kHedgeCost;

  size_t credit_ = kMaxCredit;
};

}  // namespace alate
