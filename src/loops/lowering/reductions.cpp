// The tail adds a column after the body has computed it, so the latency of the additions follows
// the time of the body. In the body, the two overlap, and the batch needs no column.
#include <algorithm>
#include <set>
#include <vector>

#include "loops/lowering/lowering.h"
#include "loops/lowering/schedule.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;

/// Finds out whether anything but the last values of the reductions needs the tail.
class TailUseFinder {
 public:
  TailUseFinder(const Translation& translation, const Schedule& schedule)
      : translation_(translation), graph_(translation.graph), schedule_(schedule) {}

  bool is_in_tail(NodeId id) const {
    return id != kNoNode && schedule_.stages[graph_.resolve_copies(id)] == Stage::kTail;
  }

  bool needs_tail(const Term& term) {
    if (!term.is_virtual())
      return term.has_nodes() &&
             std::ranges::any_of(term.nodes, [&](NodeId id) { return is_in_tail(id); });
    const auto& fields = translation_.final_state.fields;
    if (!visited_objects_.insert(term.index).second) return false;
    return term.index >= std::ssize(fields) || fields[term.index] == nullptr ||
           std::ranges::any_of(*fields[term.index],
                               [&](const Term& field) { return needs_tail(field); });
  }

  bool needs_tail(const Reduction& reduction) const {
    return is_in_tail(reduction.term) || std::ranges::any_of(reduction.conditions, [&](auto test) {
             return is_in_tail(test.first);
           });
  }

  bool has_effect_in_tail() {
    const ObjectModel& model = translation_.model;
    for (size_t index = 0; index < model.accesses.size(); ++index) {
      const Access& store = model.accesses[index];
      if (store.is_store() &&
          (schedule_.store_stages[index] == Stage::kTail || is_in_tail(store.address.object) ||
           is_in_tail(store.address.index) ||
           is_in_tail(graph_.get_predicate(store.predicate).mask) || needs_tail(store.content)))
        return true;
    }
    return std::ranges::any_of(graph_.roots, [&](NodeId id) { return is_in_tail(id); }) ||
           is_in_tail(translation_.pass_count) ||
           needs_tail(model.get_iteration_field(translation_.final_state, ObjectModel::kLogLength));
  }

 private:
  const Translation& translation_;
  const Graph& graph_;
  const Schedule& schedule_;
  std::set<int> visited_objects_;
};

}  // namespace

std::optional<Reduction> match_reduction(const Graph& graph, NodeId phi) {
  Reduction reduction{.total = kNoNode};
  NodeId next = graph[phi].operands[1];
  while (graph[next].opcode == kSelect) {
    const auto [condition, if_true, if_false] = graph[next].operands;
    if (if_true != phi && if_false != phi) return std::nullopt;
    reduction.conditions.emplace_back(condition, if_false == phi);
    next = if_false == phi ? if_true : if_false;
  }
  auto [left, right, unused] = graph[next].operands;
  reduction.update = next;
  reduction.reducer = graph[next].opcode;
  if (reduction.reducer != kAdd &&
      (reduction.reducer < kFloatAdd || reduction.reducer > kFloatMultiply))
    return std::nullopt;
  if (right == phi && reduction.reducer != kFloatSubtract) std::swap(left, right);
  reduction.term = right;
  return left == phi ? std::optional(reduction) : std::nullopt;
}

void bound_integer_sums(Graph& graph, Schedule& schedule) {
  // No sum of a batch then leaves the fixnum range.
  constexpr int64_t kMaxTerm = int64_t{1} << 44;
  constexpr int64_t kMaxInitialSum = int64_t{1} << 61;
  static_assert(kMaxTerm * kMaxBatchIterationCount < kMaxInitialSum);
  const auto test_bound = [&](NodeId integer, int64_t bound) {
    return graph.add_with_constant(kLessUnsigned, graph.add_with_constant(kAdd, integer, bound),
                                   2 * bound);
  };
  for (const NodeId root : std::vector(graph.roots)) {
    if (graph[root].opcode != kCheck || graph.get_loop(root) != Graph::kEachIteration) continue;
    const NodeId condition = graph[root].operands[0];
    if (graph[condition].opcode != kFitsFixnum) continue;
    const NodeId sum = graph[condition].operands[0];
    if (graph[sum].opcode != kAdd) continue;
    for (const NodeId phi : {graph[sum].operands[0], graph[sum].operands[1]}) {
      if (graph[phi].opcode != kPhi || graph[phi].predicate != Graph::kEachIteration) continue;
      const std::optional<Reduction> reduction = match_reduction(graph, phi);
      if (!reduction || reduction->update != sum) continue;
      graph.current = Graph::kEachIteration;
      const NodeId is_small = test_bound(reduction->term, kMaxTerm);
      if (is_small == Graph::kFalseNode) break;
      graph.add_check(is_small);
      lower_limit(graph, schedule,
                  graph.add_and(schedule.iteration_limit,
                                test_bound(graph[phi].operands[0], kMaxInitialSum)));
      graph.replace_node(condition, Graph::kTrueNode);
      break;
    }
  }
}

bool try_replace_tail(Translation& translation, Schedule& schedule,
                      std::span<const CarriedVariable> results) {
  Graph& graph = translation.graph;
  TailUseFinder finder(translation, schedule);
  if (finder.has_effect_in_tail()) return false;
  std::map<NodeId, NodeId> phis;  // By their next values.
  for (NodeId id = 0; id < graph.get_node_count(); ++id) {
    if (graph[id].opcode != kPhi || graph[id].predicate != Graph::kEachIteration) continue;
    const std::optional<Reduction> reduction = match_reduction(graph, id);
    if (reduction && !finder.needs_tail(*reduction)) phis[graph[id].operands[1]] = id;
  }
  std::set<NodeId> used_values;
  for (const auto variables : {std::span<const CarriedVariable>(translation.variables), results}) {
    for (const CarriedVariable& variable : variables) {
      const NodeId next = graph.resolve_copies(variable.next.get_node());
      if (!variable.is_opaque && (variable.next.is_float() || variable.next.is_fixnum()) &&
          phis.contains(next)) {
        used_values.insert(next);
      } else if (finder.needs_tail(variable.next)) {
        return false;
      }
    }
  }
  graph.current = Graph::kInvariant;
  for (const NodeId next : used_values) {
    Reduction& reduction = schedule.reductions[next] = *match_reduction(graph, phis[next]);
    reduction.total =
        graph.add_pinned_node({kAdd, {graph[phis[next]].operands[0], Graph::kFalseNode, kNoNode}});
    schedule.stages.push_back(Stage::kSetup);
    schedule.is_varying.push_back(false);
  }
  return true;
}

}  // namespace alate::loops
