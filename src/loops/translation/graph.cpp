#include "loops/translation/graph.h"
#include "loops/translation/linear_sum.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace alate::loops {
namespace {

using enum simd::Opcode;

constexpr size_t kMaxNodeCount = 60'000;

bool is_commutative(Operation operation) {
  return operation == kAdd || operation == kMultiply || operation == kAnd || operation == kOr ||
         operation == kXor || operation == kEqual || operation == kFloatMultiply;
}

/// Whether `bits` is a double whose reciprocal is exact.
bool is_power_of_two(int64_t bits) {
  const double magnitude = std::abs(std::bit_cast<double>(bits));
  return bits << 12 == 0 && magnitude > 0x1p-100 && magnitude < 0x1p100;
}

}  // namespace

size_t Graph::InstructionHash::operator()(const simd::Instruction& instruction) const {
  size_t hash =
      static_cast<size_t>(instruction.immediate) * 31 + static_cast<size_t>(instruction.opcode);
  for (const NodeId input : instruction.get_inputs()) hash = hash * 1'000'003 + input;
  return hash;
}

Graph::Graph() {
  predicates_ = {{kInvariant, kInvariant, kTrueNode, kTrueNode},
                 {kInvariant, kEachIteration, kTrueNode, kTrueNode}};
  loops_ = {{}, {kInvariant, kEachIteration}};
  constexpr size_t kTypicalNodeCount = 1500;
  nodes_.reserve(kTypicalNodeCount);
  latest_nodes_.reserve(kTypicalNodeCount);
  add_constant(0);
  add_constant(-1);
}

bool Graph::is_in_loop(NodeId id, LoopId loop) const {
  LoopId inner = get_loop(id);
  while (inner > loop) inner = predicates_[loops_[inner].entry].loop;
  return inner == loop;
}

bool Graph::implies(PredicateId predicate, PredicateId ancestor) const {
  while (predicate > ancestor) predicate = predicates_[predicate].parent;
  return predicate == ancestor;
}

NodeId Graph::get_negated_operand(NodeId id) const {
  const Node& node = nodes_[id];
  return node.opcode == kXor && node.operands[1] == kTrueNode ? node.operands[0] : kNoNode;
}

NodeId Graph::fold_instruction(const simd::Instruction& instruction) {
  const auto [a, b, c] = instruction.operands;
  if (instruction.mask == kFalseNode) return kFalseNode;
  if (!simd::is_arithmetic(instruction.opcode)) return kNoNode;
  if (std::ranges::all_of(instruction.operands,
                          [&](NodeId id) { return id == kNoNode || get_constant(id); })) {
    return add_constant(simd::evaluate_arithmetic(
        instruction.opcode, get_constant(a).value_or(0), get_constant(b).value_or(0),
        get_constant(c).value_or(0), instruction.immediate));
  }
  switch (instruction.opcode) {
    case kSelect:
      if (a == kTrueNode || b == c) return b;
      if (a == kFalseNode) return c;
      return b == kTrueNode && c == kFalseNode ? a : kNoNode;
    case kAnd:
    case kOr: {
      const NodeId identity = instruction.opcode == kAnd ? kTrueNode : kFalseNode;
      const NodeId absorbing = instruction.opcode == kAnd ? kFalseNode : kTrueNode;
      if (a == b || b == identity || a == absorbing) return a;
      return a == identity || b == absorbing ? b : kNoNode;
    }
    case kXor:
      return b == kTrueNode ? get_negated_operand(a) : kNoNode;
    case kSubtract:
      if (a == b) return kFalseNode;
      [[fallthrough]];
    case kAdd:
      return b == kFalseNode ? a : kNoNode;
    case kMultiply:
    case kQuotient:
      if (b == kFalseNode) return b;
      return get_constant(b) == 1 ? a : kNoNode;
    case kRemainder:
      return get_constant(b) == 1 || b == kTrueNode ? kFalseNode : kNoNode;
    case kEqual:
      return a == b ? kTrueNode : kNoNode;
    case kFloatMultiply:
    case kFloatDivide:
      return get_constant(b) == std::bit_cast<int64_t>(1.0) ? a : kNoNode;
    default:
      return kNoNode;
  }
}

NodeId Graph::add_node(simd::Instruction instruction) {
  auto& [a, b, c] = instruction.operands;
  for (NodeId& operand : instruction.operands) operand = resolve_copies(operand);
  if (is_commutative(instruction.opcode) && get_constant(a)) std::swap(a, b);
  if (instruction.opcode == kSelect && get_negated_operand(a) != kNoNode) {
    instruction.operands = {get_negated_operand(a), c, b};
  }
  if (const NodeId folded = fold_instruction(instruction); folded != kNoNode) return folded;
  if (instruction.opcode == kSelect && b == kFalseNode && c == kTrueNode) return add_not(a);
  if (instruction.opcode == kQuotient && b == kTrueNode) return add_node(kSubtract, kFalseNode, a);
  if (const int64_t divisor = get_constant(b).value_or(0);
      instruction.opcode == kFloatDivide && is_power_of_two(divisor)) {
    return add_node(kFloatMultiply, a, add_float(1 / std::bit_cast<double>(divisor)));
  }
  return intern_node(instruction, find_hoisted_predicate(instruction.get_inputs()));
}

PredicateId Graph::find_hoisted_predicate(const std::array<NodeId, 4>& inputs) const {
  PredicateId predicate = current;
  const auto is_local = [&](NodeId input) {
    return input != kNoNode && is_in_loop(input, predicates_[predicate].loop);
  };
  while (predicate != kInvariant && std::ranges::none_of(inputs, is_local)) {
    predicate = loops_[predicates_[predicate].loop].entry;
  }
  return predicate;
}

NodeId Graph::intern_node(const simd::Instruction& instruction, PredicateId predicate) {
  NodeId& latest = latest_nodes_.try_emplace(instruction, kNoNode).first->second;
  for (NodeId id = latest; id != kNoNode; id = nodes_[id].previous_equal) {
    if (implies(predicate, nodes_[id].predicate)) return id;
  }
  const NodeId id = append_node(instruction, predicate);
  nodes_[id].previous_equal = std::exchange(latest, id);
  return id;
}

NodeId Graph::append_node(const simd::Instruction& instruction, PredicateId predicate) {
  if (nodes_.size() == kMaxNodeCount) throw std::length_error("is too large after inlining");
  nodes_.push_back({instruction, predicate});
  return get_node_count() - 1;
}

NodeId Graph::add_pinned_node(const simd::Instruction& instruction) {
  const NodeId id = append_node(instruction, current);
  if (!simd::has_result(instruction.opcode)) roots.push_back(id);
  return id;
}

NodeId Graph::add_float(double number) { return add_constant(std::bit_cast<int64_t>(number)); }

NodeId Graph::add_with_constant(Operation operation, NodeId a, int64_t constant) {
  if (operation < kShiftLeft || operation > kRotateLeft) {
    return add_node(operation, a, add_constant(constant));
  }
  return add_node({.opcode = operation, .operands = {a, kNoNode, kNoNode}, .immediate = constant});
}

bool Graph::is_profiled_path() const {
  // The passes of an unrolled loop share their counts. If a branch is invariant, as at the end of
  // an existing list, a pass always takes one side, and the counts do not say which.
  for (PredicateId id = current; id >= first_unrolled_predicate; id = predicates_[id].parent) {
    if (is_invariant(predicates_[id].condition)) return false;
  }
  return predicates_[current].frequency > 0;
}

void Graph::add_check(NodeId condition) {
  if (condition == kTrueNode) return;
  if (condition == kFalseNode)
    throw Unsupported{.reason = "has an operand of an unsupported type", .is_error = true};
  if (const Node node = nodes_[condition]; node.opcode == kAnd) {
    add_check(node.operands[0]);
    return add_check(node.operands[1]);
  }
  // An invariant condition on a path that the profile took has held, so it is checked only once.
  const bool is_hoisted = is_invariant(condition) && is_profiled_path();
  roots.push_back(intern_node({.opcode = kCheck, .operands = {condition, kNoNode, kNoNode}},
                              is_hoisted ? kInvariant : current));
}

bool Graph::is_known(NodeId condition) const {
  for (PredicateId id = current; id > kEachIteration; id = predicates_[id].parent) {
    if (predicates_[id].condition == condition) return true;
  }
  const auto latest = latest_nodes_.find({kCheck, {condition, kNoNode, kNoNode}});
  return latest != latest_nodes_.end() && implies(current, nodes_[latest->second].predicate);
}

bool Graph::is_excluded_boundary(NodeId condition, double frequency) const {
  constexpr double kMaxFrequency = 1.0 / 16;
  if (!excludes_boundaries || current != kEachIteration || frequency > kMaxFrequency) return false;
  const NodeId negated = get_negated_operand(condition);
  const Node& test = nodes_[negated == kNoNode ? condition : negated];
  const auto is_index = [&](const auto& term) {
    return is_invariant(term.first) || nodes_[term.first].opcode == kPhi;
  };
  return (test.opcode == kEqual || test.opcode == kLess) &&
         std::ranges::all_of(LinearSum(*this, test.operands[0], test.operands[1]).terms, is_index);
}

void Graph::replace_node(NodeId id, NodeId replacement) {
  static_cast<simd::Instruction&>(nodes_[id]) = {kCopy, {replacement, kNoNode, kNoNode}};
}

void Graph::simplify_nodes() {
  for (NodeId id = 0; id < get_node_count(); ++id) {
    if (nodes_[id].opcode == kCopy) continue;
    for (NodeId& operand : nodes_[id].operands) operand = resolve_copies(operand);
    nodes_[id].mask = resolve_copies(nodes_[id].mask);
    const NodeId folded = fold_instruction(simd::Instruction(nodes_[id]));
    if (folded != kNoNode) replace_node(id, folded);
  }
  for (Node& node : nodes_) node.operands[1] = resolve_copies(node.operands[1]);
  for (Predicate& predicate : predicates_) predicate.mask = resolve_copies(predicate.mask);
  std::erase_if(roots, [&](NodeId id) {
    return nodes_[id].opcode == kCheck && nodes_[id].operands[0] == kTrueNode;
  });
}

PredicateId Graph::add_predicate(Branch branch) {
  const NodeId mask = add_and(predicates_[current].mask, branch.condition);
  predicates_.push_back(
      {current, predicates_[current].loop, branch.condition, mask, branch.frequency});
  return static_cast<PredicateId>(predicates_.size() - 1);
}

PredicateId Graph::split_predicate(std::span<const Branch> branches) {
  const auto first = static_cast<PredicateId>(predicates_.size());
  for (Branch branch : branches) {
    branch.frequency = std::min(branch.frequency, predicates_[current].frequency);
    const PredicateId id = add_predicate(branch);
    predicates_[id].first_sibling = first;
    predicates_[id].sibling_count = static_cast<int>(branches.size());
  }
  return first;
}

PredicateId Graph::find_common_ancestor(std::span<const PredicateId> predicates) const {
  PredicateId ancestor = predicates[0];
  for (const PredicateId predicate : predicates) {
    while (!implies(predicate, ancestor)) ancestor = predicates_[ancestor].parent;
  }
  return ancestor;
}

NodeId Graph::add_relative_condition(PredicateId predicate, PredicateId ancestor) {
  if (predicate == ancestor) return kTrueNode;
  return add_and(add_relative_condition(predicates_[predicate].parent, ancestor),
                 predicates_[predicate].condition);
}

PredicateId Graph::unite_predicates(std::vector<PredicateId> predicates) {
  constexpr size_t kMaxPathCount = 512;  // The time below is cubic in it.
  if (predicates.size() > kMaxPathCount) throw std::length_error("has too many branches");
  const auto is_covered = [&](PredicateId id) {
    return predicates_[id].has_failed || std::ranges::count(predicates, id) > 0;
  };
  // Replaces each complete set of siblings with its parent, and each union with its parts.
  for (size_t index = 0; index < predicates.size();) {
    const Predicate& predicate = predicates_[predicates[index]];
    const PredicateId end = predicate.first_sibling + predicate.sibling_count;
    PredicateId sibling = predicate.first_sibling;
    while (sibling < end && is_covered(sibling)) ++sibling;
    if (predicate.sibling_count > 0 && sibling == end) {
      std::erase_if(predicates, [&](auto id) { return id >= predicate.first_sibling && id < end; });
      predicates.push_back(predicate.parent);
      index = 0;
    } else if (!predicate.parts.empty() && predicates.size() > 1) {
      predicates.erase(predicates.begin() + index);
      predicates.insert(predicates.end(), predicate.parts.begin(), predicate.parts.end());
    } else {
      ++index;
    }
  }
  if (predicates.size() == 1) return predicates[0];
  current = find_common_ancestor(predicates);
  Branch branch{kFalseNode, 0};
  for (const PredicateId part : predicates) {
    branch.condition = add_or(branch.condition, add_relative_condition(part, current));
    branch.frequency += predicates_[part].frequency;
  }
  const PredicateId result = add_predicate(branch);
  predicates_[result].parts = std::move(predicates);
  return result;
}

void Graph::fail_predicate(PredicateId predicate) {
  roots.push_back(append_node({kCheck, {kFalseNode, kNoNode, kNoNode}}, predicate));
  predicates_[predicate].has_failed = true;
}

LoopId Graph::begin_loop(double frequency) {
  const auto loop = static_cast<LoopId>(loops_.size());
  const auto body = static_cast<PredicateId>(predicates_.size());
  const PredicateId entry = std::exchange(current, body);
  predicates_.push_back({.parent = entry, .loop = loop, .frequency = frequency});
  loops_.push_back({entry, body, add_phi(kTrueNode)});
  predicates_[body].condition = loops_[loop].active;
  predicates_[body].mask = add_and(predicates_[entry].mask, loops_[loop].active);
  return loop;
}

NodeId Graph::add_final_value(LoopId loop, NodeId id) {
  current = loops_[loop].body;
  if (!is_in_loop(id, loop)) return id;
  const NodeId previous = add_phi(kFalseNode);
  const NodeId result = add_select(loops_[loop].active, id, previous);
  return nodes_[previous].operands[1] = result;
}

void Graph::end_loop(LoopId loop, NodeId repeat_condition) {
  Loop& info = loops_[loop];
  current = info.body;
  const NodeId next_active = add_and(info.active, repeat_condition);
  nodes_[info.active].operands[1] = next_active;
  const NodeId mask = add_and(predicates_[info.entry].mask, next_active);
  info.end = add_pinned_node({kEndLoop, {mask, kNoNode, kNoNode}});
  current = info.entry;
}

}  // namespace alate::loops
