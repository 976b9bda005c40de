#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <chrono>
#include <utility>

#include "cluster/tasks/attempt_set.h"

namespace alate {

/// A set of attempts of one caller, which keeps each for at least kRetention. It takes about one
/// bit per attempt if their serials are consecutive.
class RecentAttempts {
 public:
  /// A running node repeats its join of an undecided attempt for at most kAbandonmentTimeout.
  static constexpr std::chrono::hours kRetention{1};

  void add_attempt(const AttemptId& id, Instant now) {
    if (now >= rotation_time_) {
      previous_masks_ = std::exchange(current_masks_, {});
      rotation_time_ = now + kRetention;
    }
    const AttemptSet::Block block = AttemptSet::make_block(id.task.serial);
    current_masks_[{block.index, id.number}] |= block.mask;
  }

  bool has_attempt(const AttemptId& id) const {
    const AttemptSet::Block block = AttemptSet::make_block(id.task.serial);
    const auto has_bit = [&](const Masks& masks) {
      const auto entry = masks.find({block.index, id.number});
      return entry != masks.end() && (entry->second & block.mask) != 0;
    };
    return has_bit(current_masks_) || has_bit(previous_masks_);
  }

 private:
  /// By block index and attempt number.
  using Masks = boost::unordered_flat_map<std::pair<uint64_t, uint32_t>, uint64_t>;

  Masks current_masks_;
  Masks previous_masks_;
  Instant rotation_time_;
};

}  // namespace alate
