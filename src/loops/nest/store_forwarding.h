#pragma once

#include <map>

#include "loops/nest/flow_graph.h"

// A recurrence through memory, such as x[i] = f(x[i - 1]), waits for each store to reach the next
// load, and in a vector or record also for the float to be encoded and decoded. A nest keeps the
// stored float in a *slot* and continues with that, once a branch has found the loaded float equal
// to it. The CPU predicts the branch, and a wrong pairing costs only time.
namespace alate::loops {

inline constexpr size_t kForwardingSlotCount = 8;
/// The immediate of a kSelect that is emitted as a branch, and almost always selects operand b.
inline constexpr int64_t kPredictedSelect = 1;

/// A load or store of a float.
struct FloatAccess {
  const Profile::Site* site;
  Address address;
  LoopId loop;
  bool is_store;
};

/// The slots of the sites that load or store. A site that loads has one at most.
using ForwardingSlots = std::multimap<const Profile::Site*, size_t>;

/// Pairs each load with the stores that most likely wrote its word in the previous pass.
ForwardingSlots assign_forwarding_slots(const FlowGraph& graph,
                                        std::span<const FloatAccess> accesses);

/// Whether a load directly in `loop` uses its slot.
bool forwards_stores(const FlowGraph& graph, LoopId loop);

}  // namespace alate::loops
