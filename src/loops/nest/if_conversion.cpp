#include "loops/nest/if_conversion.h"

#include <algorithm>

#include "loops/costs.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;

constexpr double kMinSideProbability = 0.1;
/// Of both sides and the phis that join them. Some of these nodes are usually dead.
constexpr size_t kMaxNodeCount = 16;

class IfConverter {
 public:
  explicit IfConverter(FlowGraph& graph) : graph_(graph), nodes_(graph.get_block_count()) {
    for (NodeId id = 0; id < graph.get_node_count(); ++id)
      nodes_[graph[id].predicate].push_back(id);
  }

  void try_convert_branch(PredicateId branch) {
    const std::vector<PredicateId> sides = graph_.get_block(branch).successors;
    if (sides.size() != 2) return;
    std::vector<NodeId> speculated;
    const std::optional<PredicateId> true_end = follow_side(branch, sides[0], speculated);
    const std::optional<PredicateId> false_end = follow_side(branch, sides[1], speculated);
    if (!true_end || !false_end) return;
    const PredicateId join = graph_.get_block(*true_end).successors[0];
    std::vector<NodeId> phis;
    std::ranges::copy_if(nodes_[join], std::back_inserter(phis),
                         [&](NodeId id) { return graph_[id].opcode == kPhi; });
    if (graph_.get_block(*false_end).successors[0] != join ||
        join <= std::max(*true_end, *false_end) || speculated.size() + phis.size() > kMaxNodeCount)
      return;
    // A choice between constants costs next to nothing, and may let the enclosing branch go too.
    if (is_biased(branch) && !(speculated.empty() && std::ranges::all_of(phis, [&](NodeId id) {
                                 return graph_.get_constant(graph_[id].operands[0]) &&
                                        graph_.get_constant(graph_[id].operands[1]);
                               })))
      return;

    const NodeId condition = graph_.get_predicate(sides[0]).condition;
    if (std::ranges::any_of(phis, [&](NodeId id) { return is_running_extreme(id, condition); }))
      return;
    const size_t true_index = graph_.get_block(join).predecessors[0] != *true_end;
    for (const NodeId id : phis) {
      Node& phi = graph_[id];
      phi.opcode = kSelect;
      phi.operands = {condition, phi.operands[true_index], phi.operands[1 - true_index]};
    }
    for (const NodeId id : speculated) graph_[id].predicate = branch;
    nodes_[branch].insert(nodes_[branch].end(), speculated.begin(), speculated.end());
    graph_.bypass_branch(branch, join);
  }

 private:
  bool is_biased(PredicateId branch) const {
    return std::ranges::any_of(graph_.get_block(branch).successors, [&](PredicateId side) {
      return graph_.get_predicate(side).frequency <=
             kMinSideProbability * graph_.get_predicate(branch).frequency;
    });
  }

  /// Whether `phi` keeps or replaces a loop variable that `condition` compares. That is rarely
  /// mispredicted, and a select would make each pass wait for the previous one.
  bool is_running_extreme(NodeId phi, NodeId condition) const {
    const NodeId negated = graph_.get_negated_operand(condition);
    const Node& comparison = graph_[negated == kNoNode ? condition : negated];
    const auto is_compared = [&](NodeId id) {
      return std::ranges::count(comparison.operands, id) > 0;
    };
    const auto [a, b, c] = graph_[phi].operands;
    return is_compared(a) && is_compared(b) &&
           (graph_[a].opcode == kPhi || graph_[b].opcode == kPhi);
  }

  /// Whether `id` may also run on the paths of `branch` that do not reach it.
  bool can_speculate_node(NodeId id, PredicateId branch) const {
    const Node& node = graph_[id];
    if (node.opcode != kCheck)
      return simd::is_arithmetic(node.opcode) && get_scalar_cost(node.opcode) < 1;
    // A needless exit is only slow, because the interpreter continues from before the branch.
    return graph_[node.operands[0]].opcode == kFitsFixnum &&
           graph_.get_exit(id).snapshot_index == graph_.get_block(branch).exit.snapshot_index;
  }

  /// Returns the last block before the join, and appends the nodes up to it.
  std::optional<PredicateId> follow_side(PredicateId branch, PredicateId block,
                                         std::vector<NodeId>& speculated) const {
    const Predicate& parent = graph_.get_predicate(branch);
    for (;; block = graph_.get_block(block).successors[0]) {
      const std::vector<PredicateId>& successors = graph_.get_block(block).successors;
      if (graph_.get_predicate(block).loop != parent.loop || successors.size() != 1 ||
          !std::ranges::all_of(nodes_[block],
                               [&](NodeId id) { return can_speculate_node(id, branch); }))
        return {};
      speculated.insert(speculated.end(), nodes_[block].begin(), nodes_[block].end());
      if (graph_.get_block(successors[0]).predecessors.size() == 2) return block;
    }
  }

  FlowGraph& graph_;
  std::vector<std::vector<NodeId>> nodes_;  ///< By block.
};

}  // namespace

void convert_branches_to_selects(FlowGraph& graph) {
  IfConverter converter(graph);
  // An inner branch has a higher number than the one that encloses it.
  for (auto block = static_cast<PredicateId>(graph.get_block_count()); block-- > 0;)
    converter.try_convert_branch(block);
}

}  // namespace alate::loops
