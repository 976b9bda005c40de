#include "loops/derivatives/chain_rule.h"

#include <map>

#include "loops/translation/terms.h"
#include "math/derivatives.h"

namespace alate::loops {

using enum simd::Opcode;

/// The `Number` of math/derivatives.h whose operations add nodes.
class ChainRule::Expression {
 public:
  Expression(ChainRule& rule, NodeId node) : rule_(&rule), node_(node) {}

  NodeId get_node() const { return node_; }

  friend Expression operator+(Expression a, Expression b) {
    return a.apply_operation(kFloatAdd, b.node_);
  }
  friend Expression operator*(Expression a, Expression b) {
    return a.apply_operation(kFloatMultiply, b.node_);
  }
  friend Expression operator/(Expression a, Expression b) {
    return a.apply_operation(kFloatDivide, b.node_);
  }
  friend Expression operator+(double a, Expression b) { return b.make_constant(a) + b; }
  friend Expression operator-(double a, Expression b) {
    return b.make_constant(a).apply_operation(kFloatSubtract, b.node_);
  }
  friend Expression operator*(double a, Expression b) { return b * b.make_constant(a); }
  friend Expression operator*(Expression a, double b) { return b * a; }
  friend Expression operator/(double a, Expression b) { return b.make_constant(a) / b; }
  friend Expression operator-(Expression a) { return -1 * a; }
  friend Expression sqrt(Expression a) { return a.apply_operation(kSqrt); }
  friend Expression exp(Expression a) { return a.apply_operation(kExp); }
  friend Expression sin(Expression a) { return a.apply_operation(kSin); }
  friend Expression cos(Expression a) { return a.apply_operation(kCos); }

 private:
  Expression make_constant(double number) const {
    return {*rule_, rule_->graph_.add_float(number)};
  }
  Expression apply_operation(Operation operation, NodeId second = kNoNode) const {
    return {*rule_, rule_->add_node(operation, node_, second)};
  }

  ChainRule* rule_;
  NodeId node_;
};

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
      if (!is_new) entry->second = add_node(kFloatAdd, entry->second, term);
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
      if (position == 0) return adjoint;
      [[fallthrough]];
    case kXor:
      return multiply_derivatives(adjoint, graph_.add_float(-1));
    case kAnd:
      return add_node(kXor, adjoint, add_node(kAnd, a, graph_.add_constant(INT64_MIN)));
    case kFloatMultiply:
      return multiply_derivatives(adjoint, position == 0 ? b : a);
    case kPow:
      return multiply_derivatives(adjoint, differentiate_power(id, position));
    default:
      return multiply_derivatives(adjoint, differentiate_function(id, position).get_node());
  }
}

ChainRule::Expression ChainRule::differentiate_function(NodeId id, size_t position) {
  const Expression x(*this, graph_[id].operands[0]);
  const Expression second(*this, graph_[id].operands[1]);
  const Expression y(*this, id);
  const auto select_partial = [&](const std::pair<Expression, Expression>& partials) {
    return position == 0 ? partials.first : partials.second;
  };
  switch (graph_[id].opcode) {
    case kFloatDivide:
      return select_partial(math::differentiate_quotient(x, second, y));
    case kAtan2:
      return select_partial(math::differentiate_atan2(x, second, y));
    case kSqrt:
      return math::differentiate_sqrt(x, y);
    case kExp:
      return math::differentiate_exp(x, y);
    case kLog:
      return math::differentiate_log(x, y);
    case kSin:
      return math::differentiate_sin(x, y);
    case kCos:
      return math::differentiate_cos(x, y);
    case kTan:
      return math::differentiate_tan(x, y);
    case kAsin:
      return math::differentiate_asin(x, y);
    case kAcos:
      return math::differentiate_acos(x, y);
    case kAtan:
      return math::differentiate_atan(x, y);
    case kNormalCdf:
      return math::differentiate_normal_cdf(x, y);
    case kNormalQuantile:
      return math::differentiate_normal_quantile(x, y);
    default:
      throw Unsupported{"passes a differentiated number to an unsupported operation"};
  }
}

/// As in builtins/gradient/number_rules.cpp, where check_power_domain has passed.
NodeId ChainRule::differentiate_power(NodeId id, size_t position) {
  const auto [base, exponent, unused] = graph_[id].operands;
  if (position == 1) return multiply_derivatives(id, add_node(kLog, base));
  const NodeId one = graph_.add_float(1);
  const NodeId limit_at_zero = add_node(kSelect, add_node(kFloatEqual, exponent, one), one,
                                        add_node(kSelect, add_node(kFloatLess, one, exponent),
                                                 Graph::kFalseNode, graph_.add_float(HUGE_VAL)));
  return multiply_derivatives(
      exponent, add_node(kSelect, add_node(kFloatEqual, base, Graph::kFalseNode), limit_at_zero,
                         add_node(kFloatDivide, id, base)));
}

NodeId ChainRule::add_node(Operation operation, NodeId a, NodeId b, NodeId c) {
  return build_node_(
      {operation, {graph_.resolve_copies(a), graph_.resolve_copies(b), graph_.resolve_copies(c)}});
}

NodeId ChainRule::multiply_derivatives(NodeId a, NodeId b) {
  const NodeId one = graph_.add_float(1);
  if (a == one || b == one) return graph_.resolve_copies(a == one ? b : a);
  const auto is_normal_constant = [&](NodeId id) {
    return std::isnormal(std::bit_cast<double>(graph_.get_constant(id).value_or(0)));
  };
  const NodeId product = add_node(kFloatMultiply, a, b);
  if (is_normal_constant(a) || is_normal_constant(b)) return product;
  return select_adjoint(add_node(kOr, add_node(kFloatEqual, a, Graph::kFalseNode),
                                 add_node(kFloatEqual, b, Graph::kFalseNode)),
                        false, product);
}

NodeId ChainRule::select_adjoint(NodeId condition, bool expected, NodeId adjoint) {
  return add_node(kSelect, condition, expected ? adjoint : Graph::kFalseNode,
                  expected ? Graph::kFalseNode : adjoint);
}

void check_power_domain(Graph& graph, NodeId power, NodeId base, NodeId exponent,
                        bool may_differentiate_exponent) {
  const auto test_normal = [&](NodeId number) {
    return graph.add_and(
        test_magnitude(graph, number, std::numeric_limits<double>::infinity()),
        graph.add_not(test_magnitude(graph, number, std::numeric_limits<double>::min())));
  };
  const NodeId has_limit_at_zero =
      graph.add_and(graph.add_node(kEqual, base, Graph::kFalseNode),
                    graph.add_node(kFloatLessEqual, Graph::kFalseNode, exponent));
  graph.add_check(
      graph.add_or(graph.add_and(test_normal(power), test_normal(base)), has_limit_at_zero));
  if (may_differentiate_exponent)
    graph.add_check(graph.add_node(kFloatLessEqual, Graph::kFalseNode, base));
}

}  // namespace alate::loops
