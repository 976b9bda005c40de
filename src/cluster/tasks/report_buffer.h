#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "cluster/tasks/relay_frames.h"
#include "cluster/tasks/sum_merger.h"

namespace alate {

/// The reports that a relay has yet to pass on for one TaskFlow.
///
/// Invariants:
/// 1. An attempt's result is in exactly one report.
/// 2. Only attempts with the same number are summed, so no task is twice in a partial sum.
class ReportBuffer {
 public:
  explicit ReportBuffer(bool is_sum) : is_sum_(is_sum) {}

  /// False once parts could not be added. The caller then gets them all, and raises the error.
  bool is_sum() const { return is_sum_; }
  bool is_summable(const AttemptReport& report) const;
  bool is_empty() const { return reports_.empty() && !is_merging_; }
  bool is_merging() const { return is_merging_; }
  /// The size of the values that were added since the last merge or `take_reports`.
  size_t get_added_size() const { return added_size_; }

  void add_report(AttemptReport report);
  /// Starts to replace the summable reports of one attempt number by their sum, and returns false
  /// if they have only one value. `on_done` must keep this object alive.
  bool start_merge(SumMerger& merger, std::function<void()> on_done);
  std::vector<AttemptReport> take_reports();

 private:
  std::vector<AttemptReport> reports_;
  size_t added_size_ = 0;
  bool is_sum_;
  bool is_merging_ = false;
};

}  // namespace alate
