#include "loops/nest/store_forwarding.h"

#include <set>

#include "loops/translation/linear_sum.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;

/// Whether `first` and `second` are one value in all passes of `loop`, unless it stores into the
/// objects that they are loaded from.
bool is_same_object(const Graph& graph, LoopId loop, NodeId first, NodeId second) {
  if (first == kNoNode || second == kNoNode || !graph.is_in_loop(first, loop))
    return first == second;
  const Node& left = graph[first];
  const Node& right = graph[second];
  return left.opcode == kLoad && right.opcode == kLoad && left.immediate == right.immediate &&
         is_same_object(graph, loop, left.operands[0], right.operands[0]) &&
         is_same_object(graph, loop, left.operands[1], right.operands[1]);
}

/// What each pass of `loop` adds to `index`, if that is invariant.
std::optional<LinearSum> find_step(const Graph& graph, LoopId loop, NodeId index) {
  LinearSum step({}, 0);
  for (const auto& [id, factor] : LinearSum(graph, index).terms) {
    if (!graph.is_in_loop(id, loop)) continue;
    NodeId counter = id;
    NodeId stride = kNoNode;
    if (graph[id].opcode == kMultiply) {
      counter = graph[id].operands[0];
      stride = graph[id].operands[1];
      if (graph.is_in_loop(stride, loop)) std::swap(counter, stride);
      if (graph.is_in_loop(stride, loop)) return {};
    }
    if (graph[counter].opcode != kPhi || graph[counter].predicate != graph.get_loops()[loop].body)
      return {};
    const LinearSum increment(graph, graph[counter].operands[1], counter);
    if (stride != kNoNode && (!increment.terms.empty() || std::abs(increment.constant) != 1))
      return {};
    const int64_t scale = stride == kNoNode ? factor : factor * increment.constant;
    const LinearSum addend = stride == kNoNode ? increment : LinearSum(graph, stride);
    step.constant += scale * addend.constant;
    for (const auto& [term, multiple] : addend.terms) step.terms[term] += scale * multiple;
  }
  return step;
}

std::set<const Profile::Site*> find_producers(const Graph& graph, const FloatAccess& load,
                                              std::span<const FloatAccess> accesses) {
  std::set<const Profile::Site*> producers;
  const std::optional<LinearSum> step = find_step(graph, load.loop, load.address.index);
  for (const FloatAccess& store : accesses) {
    if (!step || !store.is_store || store.loop != load.loop ||
        store.address.type != load.address.type ||
        !is_same_object(graph, load.loop, load.address.object, store.address.object))
      continue;
    const LinearSum distance(graph, store.address.index, load.address.index);
    if (distance.terms == step->terms && distance.constant == step->constant)
      producers.insert(store.site);
  }
  return producers;
}

}  // namespace

ForwardingSlots assign_forwarding_slots(const FlowGraph& graph,
                                        std::span<const FloatAccess> accesses) {
  // With fewer stores, the CPU would mispredict the comparison.
  constexpr double kMinStoresPerLoad = 0.9;
  ForwardingSlots slots;
  size_t slot_count = 0;
  for (const FloatAccess& load : accesses) {
    if (slot_count == kForwardingSlotCount) break;
    if (load.is_store || load.site->count == 0 || slots.contains(load.site)) continue;
    const std::set<const Profile::Site*> producers = find_producers(graph, load, accesses);
    double store_count = 0;
    for (const Profile::Site* site : producers) store_count += static_cast<double>(site->count);
    if (store_count < kMinStoresPerLoad * static_cast<double>(load.site->count)) continue;
    for (const Profile::Site* site : producers) slots.emplace(site, slot_count);
    slots.emplace(load.site, slot_count++);
  }
  return slots;
}

bool forwards_stores(const FlowGraph& graph, LoopId loop) {
  for (NodeId id = 0; id < graph.get_node_count(); ++id) {
    if (graph[id].opcode == kSelect && graph[id].immediate == kPredictedSelect &&
        graph.get_loop(id) == loop)
      return true;
  }
  return false;
}

}  // namespace alate::loops
