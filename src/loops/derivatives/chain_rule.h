#pragma once

#include <functional>

#include "loops/derivatives/activity.h"

namespace alate::loops {

/// Adds the nodes that compute the partial derivatives of an expression, by reverse mode. The tape
/// then needs one term for each leaf of the expression, instead of an edge for each operand.
///
/// The rules are those of the scalar tiers, and each product is that of multiply_derivatives.
class ChainRule {
 public:
  struct Term {
    NodeId leaf;
    NodeId partial;
  };
  using NodeBuilder = std::function<NodeId(const simd::Instruction&)>;

  ChainRule(Graph& graph, const Activity& activity, NodeBuilder build_node)
      : graph_(graph), activity_(activity), build_node_(std::move(build_node)) {}

  /// The expression of the active `root` ends at imports, and at the nodes that satisfy `is_leaf`,
  /// which must include phis and private loads.
  std::vector<Term> differentiate_expression(NodeId root,
                                             const std::function<bool(NodeId)>& is_leaf);

 private:
  class Expression;

  /// Returns `adjoint` times the partial derivative of `id` with respect to operand `position`.
  NodeId differentiate_operand(NodeId id, size_t position, NodeId adjoint);
  Expression differentiate_function(NodeId id, size_t position);
  NodeId differentiate_power(NodeId id, size_t position);

  NodeId add_node(Operation operation, NodeId a, NodeId b = kNoNode, NodeId c = kNoNode);
  /// As alate::multiply_derivatives.
  NodeId multiply_derivatives(NodeId a, NodeId b);
  NodeId select_adjoint(NodeId condition, bool expected, NodeId adjoint);

  Graph& graph_;
  const Activity& activity_;
  const NodeBuilder build_node_;
};

/// Fails the lanes in which the scalar rule for `expt` raises, or needs more than ChainRule has.
void check_power_domain(Graph& graph, NodeId power, NodeId base, NodeId exponent,
                        bool may_differentiate_exponent);

}  // namespace alate::loops
