// The formulas are those of math/derivatives.h and builtins/gradient/number_rules.cpp.
#include "loops/derivatives/chain_rule.h"

#include <map>

#include "math/derivatives.h"

namespace alate::loops {

using enum simd::Opcode;

std::vector<ChainRule::Term> ChainRule::differentiate_expression(
    NodeId root, const std::function<bool(NodeId)>& is_leaf) {
  std::vector<Term> terms;
  // A node follows its operands, so its adjoint is complete when it is the last.
  std::map<NodeId, NodeId, std::greater<>> adjoints = {{root, graph_.add_float(1)}};
  while (!adjoints.empty()) {
    const auto [id, adjoint] = *adjoints.begin();
    adjoints.erase(adjoints.begin());
    if (is_leaf(id) || activity_.find_tape_node(id) != kNoNode) {
      terms.push_back({id, adjoint});
      continue;
    }
    const size_t first_position = graph_[id].opcode == kSelect;
    for (const size_t position : {first_position, first_position + 1}) {
      const NodeId operand = graph_.resolve_copies(graph_[id].operands[position]);
      if (!activity_.is_active(operand)) continue;
      const NodeId term = differentiate_operand(id, position, adjoint);
      const auto [entry, is_new] = adjoints.emplace(operand, term);
      if (!is_new) entry->second = add_node(kFloatAdd, remove_nan(entry->second), remove_nan(term));
    }
  }
  return terms;
}

NodeId ChainRule::differentiate_operand(NodeId id, size_t position, NodeId adjoint) {
  const auto [a, b, c] = graph_[id].operands;
  switch (graph_[id].opcode) {
    case kSelect:
      return select_adjoint(a, position == 1, adjoint);
    case kFloatMinimum:
    case kFloatMaximum:
      return select_adjoint(add_node(kFloatEqual, id, a), position == 0, adjoint);
    case kFloatAdd:
      return adjoint;
    case kFloatSubtract:
      return position == 0 ? adjoint : scale(adjoint, -1);
    case kXor:
      return scale(adjoint, -1);
    case kAnd:
      return add_node(kXor, adjoint, add_node(kAnd, a, graph_.add_constant(INT64_MIN)));
    case kFloatMultiply:
      return multiply(adjoint, position == 0 ? b : a);
    case kFloatDivide:
      return position == 0 ? divide(adjoint, b) : scale(multiply(divide(adjoint, b), id), -1);
    case kSqrt:
      return divide(scale(adjoint, 0.5), id);
    case kLog:
      return divide(adjoint, a);
    default:
      return multiply(adjoint, differentiate_function(id, position));
  }
}

NodeId ChainRule::differentiate_function(NodeId id, size_t position) {
  const auto [x, y, unused] = graph_[id].operands;
  const NodeId one = graph_.add_float(1);
  const auto add_square = [&](NodeId sum, NodeId a) {
    return add_node(kFloatAdd, sum, multiply(a, a));
  };
  switch (const Operation operation = graph_[id].opcode) {
    case kExp:
      return id;
    case kSin:
      return add_node(kCos, x);
    case kCos:
      return scale(add_node(kSin, x), -1);
    case kTan:
      return add_square(one, id);
    case kAsin:
    case kAcos:
      return divide(
          graph_.add_float(operation == kAsin ? 1 : -1),
          add_node(kSqrt, multiply(add_node(kFloatSubtract, one, x), add_node(kFloatAdd, one, x))));
    case kAtan:
      return divide(one, add_square(one, x));
    case kNormalCdf:
      return scale(add_node(kExp, multiply(scale(x, -0.5), x)), 1 / math::kSqrtTwoPi);
    case kNormalQuantile:
      return scale(add_node(kExp, multiply(scale(id, 0.5), id)), math::kSqrtTwoPi);
    case kAtan2:
      return divide(position == 0 ? y : scale(x, -1), add_square(multiply(x, x), y));
    default:
      break;
  }
  if (position == 1) return multiply(id, add_node(kLog, x));
  // x to the power y - 1, without another kPow.
  const NodeId limit_at_zero = add_node(kSelect, add_node(kFloatEqual, y, one), one,
                                        add_node(kSelect, add_node(kFloatLess, one, y),
                                                 Graph::kFalseNode, graph_.add_float(HUGE_VAL)));
  return multiply(y, add_node(kSelect, add_node(kFloatEqual, x, Graph::kFalseNode), limit_at_zero,
                              divide(id, x)));
}

NodeId ChainRule::add_node(Operation operation, NodeId a, NodeId b, NodeId c) {
  return build_node_(
      {operation, {graph_.resolve_copies(a), graph_.resolve_copies(b), graph_.resolve_copies(c)}});
}

NodeId ChainRule::multiply(NodeId a, NodeId b) {
  const NodeId one = graph_.add_float(1);
  return a == one ? graph_.resolve_copies(b) : b == one ? a : add_node(kFloatMultiply, a, b);
}

NodeId ChainRule::divide(NodeId a, NodeId b) {
  return graph_.is_invariant(b) ? multiply(a, add_node(kFloatDivide, graph_.add_float(1), b))
                                : add_node(kFloatDivide, a, b);
}

NodeId ChainRule::select_adjoint(NodeId condition, bool expected, NodeId adjoint) {
  return add_node(kSelect, condition, expected ? adjoint : Graph::kFalseNode,
                  expected ? Graph::kFalseNode : adjoint);
}

/// Whether `id` is evidently no NaN.
bool ChainRule::is_number(NodeId id) const {
  if (const auto bits = graph_.get_constant(id)) return !std::isnan(std::bit_cast<double>(*bits));
  const Node& node = graph_[id];
  if (node.opcode != kSelect) return false;
  const Node& condition = graph_[node.operands[0]];
  const auto is_constant_or_selection = [&](NodeId operand) {
    const auto [unused, b, c] = graph_[operand].operands;
    return (graph_.get_constant(operand) || b == Graph::kFalseNode || c == Graph::kFalseNode) &&
           is_number(operand);
  };
  const bool is_tested =
      condition.opcode == kFloatEqual && condition.operands[0] == node.operands[1];
  return (is_tested || is_constant_or_selection(node.operands[1])) &&
         is_constant_or_selection(node.operands[2]);
}

NodeId ChainRule::remove_nan(NodeId partial) {
  return is_number(partial)
             ? partial
             : select_adjoint(add_node(kFloatEqual, partial, partial), true, partial);
}

}  // namespace alate::loops
