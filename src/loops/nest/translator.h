#pragma once

#include "loops/nest/heap_model.h"

namespace alate::loops {

class CompiledLoop;

/// A nest adds this much to its ObjectModel::kPassCount for each estimated nanosecond.
inline constexpr int64_t kTicksPerNanosecond = 16;

/// A loop with its inner loops and callees, in program order.
struct Nest {
  FlowGraph graph;
  HeapModel model{graph};
  std::vector<const CompiledLoop*> batches;  ///< Of its vectorized inner loops.
  double iteration_cost = 0;                 ///< In nanoseconds.
  bool is_slower_than_batches = false;  ///< Than those of its outermost loop, by the cost model.
};

/// Translates the loop at `head` of the profile's first scope. Throws Unsupported.
std::unique_ptr<Nest> translate_nest(const Profile& profile, int head);

}  // namespace alate::loops
