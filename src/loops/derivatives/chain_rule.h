#pragma once

#include <functional>

#include "loops/derivatives/activity.h"

namespace alate::loops {

/// Adds the nodes that compute the partial derivatives of an expression, by reverse mode. The tape
/// then needs one term for each leaf of the expression, instead of an edge for each operand.
///
/// A partial that is NaN stands for 0. It arises where a branch that was not taken, or a zero
/// factor, meets a value that is not finite; see multiply_derivatives.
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

  /// Replaces NaN with 0.
  NodeId remove_nan(NodeId partial);

 private:
  /// Returns `adjoint` times the partial derivative of `id` with respect to operand `position`.
  NodeId differentiate_operand(NodeId id, size_t position, NodeId adjoint);
  NodeId differentiate_function(NodeId id, size_t position);

  NodeId add_node(Operation operation, NodeId a, NodeId b = kNoNode, NodeId c = kNoNode);
  NodeId multiply(NodeId a, NodeId b);
  NodeId divide(NodeId a, NodeId b);
  NodeId scale(NodeId a, double factor) { return multiply(a, graph_.add_float(factor)); }
  NodeId select_adjoint(NodeId condition, bool expected, NodeId adjoint);
  bool is_number(NodeId id) const;

  Graph& graph_;
  const Activity& activity_;
  const NodeBuilder build_node_;
};

}  // namespace alate::loops
