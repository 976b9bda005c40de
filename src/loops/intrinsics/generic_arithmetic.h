#pragma once

#include "loops/translation/terms.h"

// Scheme's generic arithmetic on terms. src/data/arithmetic.cpp is the specification.

namespace alate::loops {

/// Arithmetic on the integer parts of fractions, which must be exact in the lanes of `exactness`.
struct ExactArithmetic {
  NodeId operator()(Operation operation, NodeId left, NodeId right) const;
  /// The fraction in the exact lanes, and `inexact` in the others.
  Term make_result(NodeId numerator, NodeId denominator, NodeId inexact) const;

  Graph& graph;
  NodeId exactness;
};

/// Generic +, -, *, /, min or max. `operation` is the one that applies to floats.
Term combine_numbers(Graph& graph, Operation operation, const Term& first, const Term& second);
/// Applies `operation` after converting both operands to floats.
NodeId combine_as_floats(Graph& graph, Operation operation, const Term& left, const Term& right);
Term negate_number(Graph& graph, const Term& operand);
/// `operation` is kFloatEqual, kFloatLess or kFloatLessEqual.
NodeId compare_numbers(Graph& graph, Operation operation, const Term& first, const Term& second);

/// Adds a check that `integer` is in the range of fixnums, and returns it as a term.
Term check_fixnum(Graph& graph, NodeId integer);
/// Whether the float `number` equals its floor.
NodeId test_integral(Graph& graph, NodeId number);

}  // namespace alate::loops
