#include "loops/translation/linear_sum.h"

namespace alate::loops {

using enum simd::Opcode;

LinearSum::LinearSum(const Graph& graph, NodeId minuend, NodeId subtrahend) {
  add_node(graph, minuend, 1, 0);
  add_node(graph, subtrahend, -1, 0);
}

void LinearSum::add_node(const Graph& graph, NodeId id, int sign, int depth) {
  constexpr int kMaxDepth = 6;
  const Node& node = graph[id];
  if (node.opcode == kConstant && node.immediate == static_cast<int32_t>(node.immediate)) {
    constant += sign * node.immediate;
  } else if ((node.opcode == kAdd || node.opcode == kSubtract) && depth < kMaxDepth) {
    add_node(graph, node.operands[0], sign, depth + 1);
    add_node(graph, node.operands[1], node.opcode == kAdd ? sign : -sign, depth + 1);
  } else if ((terms[id] += sign) == 0) {
    terms.erase(id);
  }
}

NodeId LinearSum::build_node(Graph& graph) const {
  NodeId sum = Graph::kFalseNode;
  for (const int sign : {1, -1}) {
    for (const auto& [id, factor] : terms) {
      // Doubling wraps, as the sum must, where kMultiply would saturate.
      NodeId multiple = id;
      for (int64_t rest = sign * factor; rest > 0; rest /= 2) {
        if (rest % 2 == 1) sum = graph.add_node(sign > 0 ? kAdd : kSubtract, sum, multiple);
        if (rest > 1) multiple = graph.add_node(kAdd, multiple, multiple);
      }
    }
  }
  return graph.add_with_constant(kAdd, sum, constant);
}

}  // namespace alate::loops
