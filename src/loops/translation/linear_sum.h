#pragma once

#include <map>

#include "loops/translation/graph.h"

namespace alate::loops {

/// An integer as a sum of multiples of nodes, modulo 2^64. Equal terms cancel.
struct LinearSum {
  using Terms = std::map<NodeId, int64_t>;  ///< No factor is 0.

  /// `minuend` - `subtrahend`, split at additions and subtractions.
  LinearSum(const Graph& graph, NodeId minuend, NodeId subtrahend = Graph::kFalseNode);
  LinearSum(Terms sum_terms, int64_t sum_constant)
      : terms(std::move(sum_terms)), constant(sum_constant) {}

  NodeId build_node(Graph& graph) const;

  Terms terms;
  int64_t constant = 0;  ///< Below 2^40 in magnitude; a large constant is a term.

 private:
  void add_node(const Graph& graph, NodeId id, int sign, int depth);
};

}  // namespace alate::loops
