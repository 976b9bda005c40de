#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace alate {

/// Decides when a process takes a checkpoint: once its uncached reads have cost as much as the
/// copy would. It selects only between paths that give the same answers. The unit of cost is the
/// time to copy one byte.
class SpeculationBudget {
 public:
  static constexpr int64_t kLocalReadCost = 128;
  static constexpr int64_t kMinRemoteReadCost = 16 << 10;

  /// The first checkpoint costs about as much as creating the objects did, so it is paid for.
  explicit SpeculationBudget(int64_t heap_bytes) : credit_(heap_bytes + kMinInitialCredit) {}

  /// A wait counts for less than a copy, which takes about a nanosecond of CPU time per byte.
  static int64_t compute_remote_read_cost(Duration round_trip) {
    constexpr int64_t kMaxRemoteReadCost = 1 << 20;
    return std::clamp<int64_t>(round_trip.count() / 4, kMinRemoteReadCost, kMaxRemoteReadCost);
  }

  /// The size of the largest checkpoint that has been paid for, or 0 if none is worth an attempt.
  int64_t get_max_checkpoint_bytes() const { return credit_ >= required_credit_ ? credit_ : 0; }

  void record_uncached_read(int64_t cost) { credit_ += cost; }
  /// The process is larger than `max_bytes`.
  void record_failed_checkpoint(int64_t max_bytes) {
    credit_ = 0;
    required_credit_ = std::min(2 * std::max(max_bytes, required_credit_), kMaxRequiredCredit);
  }
  /// A checkpoint of `byte_count` has saved reads that would have cost `saved_cost`.
  void record_commit(int64_t byte_count, int64_t saved_cost) {
    required_credit_ = byte_count + kFixedCheckpointCost;
    if (saved_cost < required_credit_) {
      credit_ = std::min(credit_, kCreditAfterWaste) - take_penalty(kMaxWastePenalty);
    } else {
      credit_ = std::min(std::max(credit_, saved_cost), kMaxRequiredCredit);
      penalty_ = std::max(penalty_ / 2, kMinPenalty);
    }
  }
  /// The next read is uncached, so the process makes progress.
  void record_rollback(int64_t byte_count) {
    required_credit_ = byte_count + kFixedCheckpointCost;
    credit_ = -take_penalty(kMaxRollbackPenalty);
  }

 private:
  static constexpr int64_t kMinInitialCredit = 256 << 10;
  static constexpr int64_t kCreditAfterWaste = 64 << 10;
  static constexpr int64_t kFixedCheckpointCost = 2 << 10;
  static constexpr int64_t kMinPenalty = 4 << 10;
  static constexpr int64_t kMaxWastePenalty = 16 * kMinRemoteReadCost;
  static constexpr int64_t kMaxRollbackPenalty = 256 * kMinRemoteReadCost;
  static constexpr int64_t kMaxRequiredCredit = int64_t{1} << 32;

  int64_t take_penalty(int64_t max_penalty) {
    const int64_t penalty = std::min(penalty_, max_penalty);
    penalty_ = std::max(penalty_, std::min(2 * penalty, max_penalty));
    return penalty;
  }

  int64_t credit_;
  int64_t required_credit_ = kFixedCheckpointCost;
  int64_t penalty_ = kMinPenalty;
};

}  // namespace alate
