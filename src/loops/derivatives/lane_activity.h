#pragma once

#include <vector>

#include "loops/derivatives/batch_log.h"

namespace alate::loops {

/// Runs a BatchLog forward, to find the results that depend on a node of the tape. The others are
/// plain floats, as they are in the scalar tiers. A thread may have one at a time.
class LaneActivity {
 public:
  explicit LaneActivity(const BatchLog& log);

  bool is_active(size_t register_index, size_t lane) const {
    return (get_masks(register_index)[lane / kMaskWidth] >> lane % kMaskWidth & 1) != 0;
  }

 private:
  static constexpr size_t kMaskWidth = 64;

  uint64_t* get_masks(size_t register_index) const { return masks_ + register_index * mask_count_; }
  void set_lane(size_t register_index, size_t lane, bool is_set) const;
  /// A bit for each lane of mask `index` that has an iteration.
  uint64_t get_used_lanes(size_t index) const;
  /// A bit for each lane of mask `index` in which `lanes` is neither zero nor NaN.
  uint64_t find_nonzero_lanes(BatchLog::Lanes lanes, size_t index) const;
  void run_operations(std::span<const RowOperation> operations, BatchLog::Offsets record) const;
  void run_private_access(const RowOperation& operation, BatchLog::Offsets record) const;
  bool has_nonzero_partials(const RowOperation& operation) const;
  /// Whether the whole tail is active in each iteration that starts with all recurrences active.
  bool stays_active() const;
  void fill_lanes(size_t register_index, size_t first_lane) const;
  void run_recurrences() const;

  const BatchLog& log_;
  const size_t mask_count_;  ///< Per register.
  uint64_t* masks_;
};

}  // namespace alate::loops
