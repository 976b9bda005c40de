#include "loops/nest/flow_graph.h"

#include <algorithm>

#include "loops/costs.h"

namespace alate::loops {

using enum simd::Opcode;

bool FlowGraph::is_proven(NodeId condition, PredicateId block, NodeId end) const {
  if (condition == kTrueNode) return true;
  const Node& node = nodes_[condition];
  if (node.opcode == kAnd)
    return is_proven(node.operands[0], block, end) && is_proven(node.operands[1], block, end);
  const auto dominates = [&](const Check& check) {
    const PredicateId owner = nodes_[check.id].predicate;
    return check.root_index < roots.size() && roots[check.root_index] == check.id &&
           implies(block, owner) && (owner != block || check.id < end);
  };
  const auto entry = checks_.find(condition);
  if (entry != checks_.end() && std::ranges::any_of(entry->second, dominates)) return true;
  for (; block > node.predicate; block = predicates_[block].parent) {
    if (predicates_[block].condition == condition) return true;
  }
  return false;
}

void FlowGraph::append_check(NodeId condition, PredicateId block, ExitKind kind) {
  const NodeId id = append_node({kCheck, {condition, kNoNode, kNoNode}}, block);
  checks_[condition].push_back({id, roots.size()});
  roots.push_back(id);
  exits_[id] = {blocks_[block].exit.snapshot_index, kind, block == current ? std::nullopt : origin};
}

void FlowGraph::add_check(NodeId condition) {
  if (condition == kFalseNode || nodes_[condition].opcode == kAnd)
    return Graph::add_check(condition);
  if (is_proven(condition, current)) return;
  PredicateId block = current;
  if (origin && predicates_[current].frequency > 0)
    block = find_hoisted_predicate({condition, kNoNode, kNoNode, kNoNode});
  append_check(condition, block, ExitKind::kFailed);
}

NodeId FlowGraph::add_call(simd::Callback callback, double cost, NodeId a, NodeId b, NodeId c) {
  blocks_[current].call_cost += cost - get_scalar_cost(kCall);
  return roots.emplace_back(
      add_pinned_node({kCall, {a, b, c}, kNoNode, reinterpret_cast<int64_t>(callback)}));
}

void FlowGraph::add_output(size_t index, NodeId word) {
  add_pinned_node({kReduce, {word, kNoNode, kNoNode}, kNoNode, static_cast<int64_t>(index)});
}

void FlowGraph::set_snapshot(Snapshot snapshot) {
  blocks_[current].exit.snapshot_index = static_cast<int>(snapshots.size());
  snapshots.push_back(std::move(snapshot));
}

PredicateId FlowGraph::add_block(PredicateId dominator, LoopId loop, Branch branch) {
  predicates_.push_back({dominator, loop, branch.condition, kNoNode, branch.frequency});
  blocks_.push_back({.exit = blocks_[dominator].exit});
  return static_cast<PredicateId>(blocks_.size() - 1);
}

void FlowGraph::link_blocks(PredicateId source, PredicateId target) {
  blocks_[source].successors = {target};
  blocks_[target].predecessors.push_back(source);
}

PredicateId FlowGraph::add_jump(LoopId loop, double frequency) {
  const PredicateId target = add_block(current, loop, {kNoNode, frequency});
  link_blocks(current, target);
  return current = target;
}

PredicateId FlowGraph::add_branch(NodeId condition, double probability) {
  const double frequency = predicates_[current].frequency;
  const Branch branches[] = {{condition, frequency * probability},
                             {add_not(condition), frequency * (1 - probability)}};
  return split_predicate(branches);
}

PredicateId FlowGraph::split_predicate(std::span<const Branch> branches) {
  const double total = predicates_[current].frequency;
  const double minimum = std::min({branches[0].frequency, branches[1].frequency, total / 2});
  for (Branch branch : branches) {
    // The count of a target includes its other predecessors.
    branch.frequency = std::min(branch.frequency, total - minimum);
    const PredicateId target = add_block(current, predicates_[current].loop, branch);
    blocks_[current].successors.push_back(target);
    blocks_[target].predecessors = {current};
  }
  return blocks_[current].successors[0];
}

PredicateId FlowGraph::unite_predicates(std::vector<PredicateId> predicates) {
  const PredicateId first = predicates.front();
  const PredicateId second = predicates.back();
  if (first == second) return first;
  const PredicateId target =
      add_block(find_common_ancestor(predicates), predicates_[first].loop,
                {kNoNode, predicates_[first].frequency + predicates_[second].frequency});
  const int snapshot_index = blocks_[first].exit.snapshot_index;
  blocks_[target].exit = {snapshot_index == blocks_[second].exit.snapshot_index ? snapshot_index
                                                                                : kNoSnapshot};
  for (const PredicateId source : predicates) link_blocks(source, target);
  return target;
}

NodeId FlowGraph::add_merge(NodeId /*condition*/, NodeId a, NodeId b) {
  return a == b ? a : add_pinned_node({kPhi, {a, b, kNoNode}});
}

LoopId FlowGraph::begin_loop(double frequency) {
  const auto loop = static_cast<LoopId>(loops_.size());
  loops_.push_back({current, add_jump(loop, frequency)});
  return loop;
}

double FlowGraph::estimate_cost(LoopId loop) const {
  // A comparison and its check fuse, and a core runs several cheap instructions at once.
  constexpr double kCheapFactor = 0.3;
  double total = 0;
  for (const Node& node : nodes_) {
    if (node.predicate < loops_[loop].body) continue;
    const double cost = get_scalar_cost(node.opcode);
    total += predicates_[node.predicate].frequency * (cost < 1 ? kCheapFactor * cost : cost);
  }
  for (size_t block = loops_[loop].body; block < blocks_.size(); ++block)
    total += predicates_[block].frequency * blocks_[block].call_cost;
  return total;
}

void FlowGraph::scale_frequencies(LoopId loop, double factor) {
  for (Predicate& predicate : std::span(predicates_).subspan(loops_[loop].body))
    predicate.frequency *= factor;
}

}  // namespace alate::loops
