#include <algorithm>

#include "loops/costs.h"
#include "loops/lowering/schedule.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;

bool is_carried_phi(const Node& node) {
  return node.opcode == kPhi && node.predicate == Graph::kEachIteration;
}

/// Extends `marks` to each node that depends on a marked one.
void mark_users(const Graph& graph, std::vector<bool>& marks, bool follows_predicates) {
  const auto is_marked = [&](NodeId id) { return id != kNoNode && marks[id]; };
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (NodeId id = 0; id < graph.get_node_count(); ++id) {
      const Node& node = graph[id];
      if (marks[id] || node.predicate == Graph::kInvariant) continue;
      marks[id] = std::ranges::any_of(node.get_inputs(), is_marked) ||
                  (follows_predicates && needs_predicate(node) &&
                   marks[graph.get_predicate(node.predicate).mask]);
      has_changed |= marks[id];
    }
  }
}

std::vector<bool> find_varying_nodes(const Graph& graph) {
  std::vector<bool> is_varying(graph.get_node_count());
  for (NodeId id = 0; id < graph.get_node_count(); ++id) {
    is_varying[id] = is_carried_phi(graph[id]) || graph[id].opcode == kIteration ||
                     graph[id].opcode == kLoadPrivate;
  }
  mark_users(graph, is_varying, false);
  return is_varying;
}

/// Whether the recurrence of `phi` should run ahead of the body. That makes all that it needs
/// sequential, whereas the tail does so to all that needs it.
bool fits_head(const Translation& translation, const Schedule& schedule, NodeId phi) {
  const Graph& graph = translation.graph;
  std::vector<bool> is_needed(graph.get_node_count());
  for (std::vector<NodeId> pending = {phi}; !pending.empty();) {
    const NodeId id = pending.back();
    pending.pop_back();
    if (id == kNoNode || is_needed[id] || graph.is_invariant(id)) continue;
    if (needs_predicate(graph[id]) || graph.get_loop(id) != Graph::kEachIteration ||
        std::ranges::count(schedule.sequential_nodes, id) > 0 ||
        std::ranges::count(translation.model.lanes.get_ordered_nodes(), id) > 0) {
      return false;
    }
    is_needed[id] = true;
    std::ranges::copy(graph[id].get_inputs(), std::back_inserter(pending));
  }
  if (graph.is_invariant(graph[phi].operands[1])) return true;
  std::vector<bool> is_dependent(graph.get_node_count());
  is_dependent[phi] = true;
  mark_users(graph, is_dependent, true);
  double surplus = 0.5;
  for (NodeId id = 0; id < graph.get_node_count(); ++id) {
    const double cost = get_scalar_cost(graph[id].opcode);
    if (is_needed[id] && !is_dependent[id]) surplus -= cost;
    if (is_dependent[id] && !is_needed[id])
      surplus += cost * std::max(graph.get_predicate(graph[id].predicate).frequency, 1.0);
  }
  return surplus >= 0;
}

/// Puts `tail_nodes` and their users in the tail. Returns false if one must be in the body.
bool try_assign_stages(const Translation& translation, Schedule& schedule,
                       std::span<const NodeId> tail_nodes) {
  const Graph& graph = translation.graph;
  std::vector<bool> is_sequential(graph.get_node_count());
  for (const NodeId id : tail_nodes) is_sequential[id] = true;
  mark_users(graph, is_sequential, true);
  for (NodeId id = 0; id < graph.get_node_count(); ++id) {
    Stage stage = is_carried_phi(graph[id]) ? Stage::kHead : Stage::kBody;
    if (is_sequential[id]) stage = Stage::kTail;
    schedule.stages.push_back(graph[id].predicate == Graph::kInvariant ? Stage::kSetup : stage);
  }
  return std::ranges::none_of(translation.model.lanes.get_ordered_nodes(),
                              [&](NodeId id) { return is_sequential[id]; });
}

void assign_store_stages(const Translation& translation, Schedule& schedule) {
  const Graph& graph = translation.graph;
  const auto is_in_tail = [&](NodeId id) {
    return schedule.stages[graph.resolve_copies(id)] == Stage::kTail;
  };
  // The body may store only if nothing can fail afterwards.
  const bool can_tail_fail = std::ranges::any_of(graph.roots, is_in_tail);
  std::vector<Stage>& stages = schedule.store_stages;
  for (size_t index = 0; index < stages.size(); ++index) {
    const Access& store = translation.model.accesses[index];
    if (store.is_store() && stages[index] == Stage::kBody &&
        (can_tail_fail || is_in_tail(store.address.object) || is_in_tail(store.address.index) ||
         is_in_tail(store.content.get_node()) ||
         is_in_tail(graph.get_predicate(store.predicate).mask))) {
      stages[index] = Stage::kTail;
    }
  }
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (const auto& [first, second] : schedule.related_stores) {
      has_changed |= stages[first] != stages[second];
      stages[first] = stages[second] = std::max(stages[first], stages[second]);
    }
  }
  for (const size_t store : schedule.observed_stores) {
    if (stages[store] == Stage::kCommit)
      throw Unsupported{"may read objects that an earlier iteration stored"};
  }
}

}  // namespace

void assign_stages(Translation& translation, Schedule& schedule,
                   std::span<const CarriedVariable> results) {
  Graph& graph = translation.graph;
  const std::vector<bool> is_varying = find_varying_nodes(graph);
  for (const Loop& loop : graph.get_loops()) {
    if (loop.end != kNoNode && !is_varying[loop.active])
      graph.replace_node(loop.active, Graph::kTrueNode);
  }
  graph.simplify_nodes();
  schedule.is_varying = find_varying_nodes(graph);

  std::vector<NodeId> tail_nodes = schedule.sequential_nodes;
  std::vector<NodeId> reductions;
  for (NodeId id = 0; id < graph.get_node_count(); ++id) {
    if (!is_carried_phi(graph[id])) continue;
    if (match_reduction(graph, id)) reductions.push_back(id);
    if (!fits_head(translation, schedule, id)) tail_nodes.push_back(id);
  }
  if (!reductions.empty() && schedule.sequential_nodes.empty()) {
    Schedule candidate = schedule;
    reductions.insert(reductions.end(), tail_nodes.begin(), tail_nodes.end());
    if (try_assign_stages(translation, candidate, reductions) &&
        try_replace_tail(translation, candidate, results)) {
      schedule = std::move(candidate);
      return assign_store_stages(translation, schedule);
    }
  }
  if (!try_assign_stages(translation, schedule, tail_nodes))
    throw Unsupported{"changes a new object in a way that depends on the previous iteration"};
  assign_store_stages(translation, schedule);
}

}  // namespace alate::loops
