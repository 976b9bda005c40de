#include "loops/intrinsics/generic_arithmetic.h"

#include "loops/translation/linear_sum.h"

namespace alate::loops {

using enum simd::Opcode;

namespace {

/// An operand that the profile never saw is assumed to have the type of the other.
std::pair<Term, Term> untag_operands(Graph& graph, const Term& left, const Term& right) {
  const TypeSet types = left.is_fixnum() || right.is_fixnum() ? kFixnumType : kImmediateFloatType;
  return {untag_number(graph, left, types), untag_number(graph, right, types)};
}

/// A sufficient condition for the double nearest to the kNumber `number` to equal it.
NodeId test_representable(Graph& graph, const Term& number) {
  const NodeId denominator = number.get_denominator();
  const NodeId quotient = convert_to_float_node(graph, number);
  const NodeId is_product_exact = graph.add_and(
      test_integral(graph, graph.add_node(kFloatMultiply, quotient, graph.add_float(0x1p10))),
      test_magnitude(graph, number.get_node(), 0x1p40));
  const NodeId product = graph.add_node(kFloatMultiply, quotient, denominator);
  return graph.add_or(
      graph.add_node(kFloatEqual, denominator, graph.add_float(1)),
      graph.add_and(is_product_exact, graph.add_node(kFloatEqual, product, number.get_node())));
}

Term combine_fractions(Graph& graph, Operation operation, const Term& left, const Term& right) {
  const ExactArithmetic exact{graph, graph.add_and(left.get_exactness(), right.get_exactness())};
  const NodeId inexact = combine_as_floats(graph, operation, left, right);
  const NodeId a = left.get_node();
  const NodeId b = left.get_denominator();
  const NodeId c = right.get_node();
  const NodeId d = right.get_denominator();
  const auto multiply = [&](NodeId x, NodeId y) { return exact(kFloatMultiply, x, y); };
  switch (operation) {
    case kFloatMultiply:
      return exact.make_result(multiply(a, c), multiply(b, d), inexact);
    case kFloatDivide: {
      const NodeId sign = graph.add_with_constant(kAnd, c, INT64_MIN);
      return exact.make_result(multiply(a, graph.add_or(d, sign)),
                               multiply(b, compute_magnitude(graph, c)), inexact);
    }
    case kFloatMinimum:
    case kFloatMaximum: {
      const NodeId is_less = graph.add_node(kFloatLess, multiply(a, d), multiply(c, b));
      const NodeId is_left = operation == kFloatMinimum ? is_less : graph.add_not(is_less);
      return exact.make_result(graph.add_select(is_left, a, c), graph.add_select(is_left, b, d),
                               inexact);
    }
    default:
      if (b == d) return exact.make_result(exact(operation, a, c), b, inexact);
      return exact.make_result(exact(operation, multiply(a, d), multiply(c, b)), multiply(b, d),
                               inexact);
  }
}

Term combine_fixnums(Graph& graph, Operation operation, NodeId left, NodeId right) {
  if (operation == kFloatAdd) return check_fixnum(graph, graph.add_node(kAdd, left, right));
  if (operation == kFloatSubtract)
    return check_fixnum(graph, graph.add_node(kSubtract, left, right));
  if (operation == kFloatMultiply)
    return check_fixnum(graph, graph.add_node(kMultiply, left, right));
  const NodeId is_less = graph.add_node(kLess, left, right);
  if (operation == kFloatMaximum) std::swap(left, right);
  return Term::make_fixnum(graph.add_select(is_less, left, right));
}

}  // namespace

NodeId ExactArithmetic::operator()(Operation operation, NodeId left, NodeId right) const {
  const NodeId result = graph.add_node(operation, left, right);
  if (result != left && result != right) {
    graph.add_check(
        graph.add_or(graph.add_not(exactness), test_magnitude(graph, result, kExactBound)));
  }
  return result;
}

Term ExactArithmetic::make_result(NodeId numerator, NodeId denominator, NodeId inexact) const {
  const NodeId unsigned_zero = graph.add_node(kFloatAdd, numerator, graph.add_float(0));
  return make_number_term(graph, graph.add_select(exactness, unsigned_zero, inexact), exactness,
                          graph.add_select(exactness, denominator, graph.add_float(1)));
}

Term check_fixnum(Graph& graph, NodeId integer) {
  graph.add_check(graph.add_node(kFitsFixnum, integer));
  return Term::make_fixnum(integer);
}

NodeId combine_as_floats(Graph& graph, Operation operation, const Term& left, const Term& right) {
  const NodeId first = convert_to_float_node(graph, left);
  return graph.add_node(operation, first, convert_to_float_node(graph, right));
}

NodeId test_integral(Graph& graph, NodeId number) {
  return graph.add_node(kFloatEqual, graph.add_node(kFloor, number), number);
}

NodeId compare_numbers(Graph& graph, Operation operation, const Term& first, const Term& second) {
  auto [left, right] = untag_operands(graph, first, second);
  if (left.is_fixnum() && right.is_fixnum()) {
    // Without their common terms, the index and the end of a window are the same in all lanes.
    if (const LinearSum difference(graph, left.get_node(), right.get_node());
        difference.terms.size() < LinearSum(graph, left.get_node()).terms.size() +
                                      LinearSum(graph, right.get_node()).terms.size()) {
      left = Term::make_fixnum(difference.build_node(graph));
      right = {};
    }
    if (operation == kFloatLessEqual) {
      return graph.add_not(graph.add_node(kLess, right.get_node(), left.get_node()));
    }
    return graph.add_node(operation == kFloatLess ? kLess : kEqual, left.get_node(),
                          right.get_node());
  }
  left = convert_to_number_term(graph, left);
  right = convert_to_number_term(graph, right);
  if (((left.types | right.types) & kRatioType) == 0) {
    return graph.add_node(operation, left.get_node(), right.get_node());
  }
  // Rounding is monotonic, so a fraction and a float compare as doubles do, unless those are equal.
  const ExactArithmetic exact{graph, graph.add_and(left.get_exactness(), right.get_exactness())};
  graph.add_check(graph.add_or(
      graph.add_or(exact.exactness,
                   graph.add_not(combine_as_floats(graph, kFloatEqual, left, right))),
      graph.add_and(test_representable(graph, left), test_representable(graph, right))));
  return graph.add_select(
      exact.exactness,
      graph.add_node(operation, exact(kFloatMultiply, left.get_node(), right.get_denominator()),
                     exact(kFloatMultiply, right.get_node(), left.get_denominator())),
      combine_as_floats(graph, operation, left, right));
}

Term negate_number(Graph& graph, const Term& operand) {
  const Term number = untag_number(graph, operand);
  if (number.is_fixnum()) return combine_numbers(graph, kFloatSubtract, Term{}, number);
  const NodeId negated = graph.add_with_constant(kXor, number.get_node(), INT64_MIN);
  if (number.is_float()) return Term::make_float(negated);
  return ExactArithmetic{graph, number.get_exactness()}.make_result(
      negated, number.get_denominator(), negated);
}

Term combine_numbers(Graph& graph, Operation operation, const Term& first, const Term& second) {
  const auto [left, right] = untag_operands(graph, first, second);
  if (operation == kFloatDivide && !right.is_float()) {
    const Term divisor = convert_to_number_term(graph, right);
    graph.add_check(graph.add_not(
        graph.add_and(divisor.get_exactness(),
                      graph.add_node(kFloatEqual, divisor.get_node(), graph.add_float(0)))));
  }
  if (left.is_float() || right.is_float()) {
    return Term::make_float(combine_as_floats(graph, operation, left, right));
  }
  if (left.is_fixnum() && right.is_fixnum() && operation != kFloatDivide) {
    return combine_fixnums(graph, operation, left.get_node(), right.get_node());
  }
  return combine_fractions(graph, operation, convert_to_number_term(graph, left),
                           convert_to_number_term(graph, right));
}

}  // namespace alate::loops
