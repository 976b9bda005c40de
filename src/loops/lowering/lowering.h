#pragma once

#include "loops/costs.h"
#include "loops/lowering/commit.h"

namespace alate::loops {

inline constexpr size_t kProgramCount = static_cast<size_t>(Stage::kCommit);
inline constexpr int kMinLaneCount = 32;
inline constexpr int64_t kMaxBatchIterationCount = 1 << 14;
/// An inner loop charges this much for each nanosecond that a pass takes per lane.
inline constexpr int kFuelPerNanosecond = 32;

struct LoweredLoop {
  static constexpr double kMinLongFrequency = 64;

  std::array<simd::Program, kProgramCount> programs;  ///< By Stage. Empty for one without work.
  Location iteration_limit;
  CommitPlan commit;
  std::shared_ptr<const struct DerivativePlan> derivatives;  ///< Null unless a result has one.
  std::vector<Location> draw_counts;                         ///< See Schedule::draw_counts.
  std::optional<Location> private_word_count;
  Location pass_count;  ///< See Translation, as for the next.
  double profiled_pass_count = 0;
  size_t workspace_size = 0;
  bool has_columns = false;
  bool has_inner_loops = false;
  bool has_only_body = false;  ///< It has no head, tail, commit, inner loop or private memory.
  bool uses_lane_heap = false;
  bool has_claims = false;
  bool updates_tables = false;
  bool has_memory_recurrence = false;  ///< The tail may load what it has just stored.
  bool prefers_inner_loops = false;    ///< See LaneHeap::are_claims_profitable.
  /// Per iteration, of the stores into new objects that run kMinLongFrequency times or more, so
  /// that their own loops could be vectorized. The commit's copies of private arrays count too.
  double owned_store_count = 0;
  std::string fallback_reason;  ///< FallbackSites::get_first_reason.
  Costs costs;
};

/// Runs all passes on the loop at `head` of the profile's first scope. Throws Unsupported.
LoweredLoop lower_loop(const Profile& profile, int head, int vector_width);

std::string print_stages(const LoweredLoop& loop);
/// The estimated costs, and the programs.
std::string describe_loop(const LoweredLoop& loop);

}  // namespace alate::loops
