// The intrinsics for numeric built-in procedures.
#include "loops/derivatives/chain_rule.h"
#include "loops/intrinsics/callbacks.h"
#include "loops/intrinsics/generic_arithmetic.h"
#include "loops/intrinsics/intrinsics.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;

/// A clamped index is usually within its bounds. A nest then runs the other iterations, and the
/// accesses of the batch are consecutive.
std::optional<Term> try_exclude_bound(IntrinsicCall& call, bool is_minimum) {
  Graph& graph = call.graph;
  if (call.arguments.size() != 2 || call.site.count == 0) return std::nullopt;
  const double first_share =
      static_cast<double>(call.site.first_argument_count) / static_cast<double>(call.site.count);
  const Term& usual = call.arguments[first_share < 0.5];
  const Term& rare = call.arguments[first_share >= 0.5];
  if (!usual.is_fixnum() || rare.types != kFixnumType) return std::nullopt;
  const NodeId bound = convert_to_fixnum_node(graph, rare);
  const NodeId is_clamped = is_minimum ? graph.add_node(kLess, bound, usual.get_node())
                                       : graph.add_node(kLess, usual.get_node(), bound);
  if (!graph.is_excluded_boundary(is_clamped, std::min(first_share, 1 - first_share)))
    return std::nullopt;
  graph.add_check(graph.add_not(is_clamped));
  return usual;
}

template <Operation kOperation>
Term fold_arguments(IntrinsicCall& call) {
  const Term one = Term::make_fixnum(call.graph.add_constant(1));
  if (call.arguments.empty()) return kOperation == kFloatAdd ? Term{} : one;
  Term result = call.arguments[0];
  if (call.arguments.size() == 1) {
    if (kOperation == kFloatSubtract) return negate_number(call.graph, result);
    if (kOperation == kFloatDivide) return combine_numbers(call.graph, kOperation, one, result);
  }
  if constexpr (kOperation == kFloatMinimum || kOperation == kFloatMaximum) {
    if (const auto index = try_exclude_bound(call, kOperation == kFloatMinimum)) return *index;
  }
  for (const Term& operand : call.arguments.subspan(1)) {
    result = Accumulations::is_pending(result) || Accumulations::is_pending(operand)
                 ? call.model.accumulations.combine_terms(kOperation, result, operand)
                 : combine_numbers(call.graph, kOperation, result, operand);
  }
  return Accumulations::is_pending(result) ? result : untag_number(call.graph, result);
}

template <Operation kOperation, bool kIsReversed = false>
Term compare_arguments(IntrinsicCall& call) {
  if (call.arguments.size() == 1) untag_number(call.graph, call.arguments[0]);
  NodeId result = Graph::kTrueNode;
  for (size_t index = 0; index + 1 < call.arguments.size(); ++index) {
    result = call.graph.add_and(
        result, compare_numbers(call.graph, kOperation, call.arguments[index + kIsReversed],
                                call.arguments[index + !kIsReversed]));
  }
  return Term::make_boolean(result);
}

template <Operation kOperation, bool kIsReversed = false>
Term compare_with_zero(IntrinsicCall& call) {
  const Term operands[] = {untag_number(call.graph, call.arguments[0]), Term{}};
  return Term::make_boolean(
      compare_numbers(call.graph, kOperation, operands[kIsReversed], operands[!kIsReversed]));
}

/// As compute_logarithm_in_base, which returns an integer whose power is exactly the number.
Term compute_logarithm_in_base(IntrinsicCall& call) {
  Graph& graph = call.graph;
  if (graph.tape_nodes) throw Unsupported{"calls log with a base inside gradient"};
  const NodeId number = convert_to_float_node(graph, call.arguments[0]);
  const NodeId base = convert_to_float_node(graph, call.arguments[1]);
  const NodeId quotient =
      graph.add_node(kFloatDivide, graph.add_node(kLog, number), graph.add_node(kLog, base));
  const NodeId exponent = graph.add_node(kRound, quotient);
  const NodeId power = graph.add_node(kPow, base, exponent);
  const NodeId is_normal = graph.add_and(
      test_magnitude(graph, power, std::numeric_limits<double>::infinity()),
      graph.add_not(test_magnitude(graph, power, std::numeric_limits<double>::min())));
  return Term::make_float(graph.add_select(
      graph.add_and(is_normal, graph.add_node(kFloatEqual, power, number)), exponent, quotient));
}

template <Operation kOperation>
Term apply_float_function(IntrinsicCall& call) {
  Graph& graph = call.graph;
  if (call.arguments.size() == 2) {
    if (kOperation != kAtan) return compute_logarithm_in_base(call);
    return Term::make_float(combine_as_floats(graph, kAtan2, call.arguments[0], call.arguments[1]));
  }
  const NodeId operand = convert_to_float_node(graph, call.arguments[0]);
  if (kOperation == kNormalQuantile) {
    graph.add_check(graph.add_node(kFloatLessEqual, graph.add_float(0), operand));
    graph.add_check(graph.add_node(kFloatLessEqual, operand, graph.add_float(1)));
  }
  return Term::make_float(kOperation == kCopy ? operand : graph.add_node(kOperation, operand));
}

Term compute_absolute_value(IntrinsicCall& call) {
  Term number = untag_number(call.graph, call.arguments[0]);
  if (number.is_fixnum()) {
    return combine_numbers(call.graph, kFloatMaximum, number, negate_number(call.graph, number));
  }
  number.nodes[0] = compute_magnitude(call.graph, number.get_node());
  return number;
}

Term compute_square(IntrinsicCall& call) {
  return combine_numbers(call.graph, kFloatMultiply, call.arguments[0], call.arguments[0]);
}

Term compute_square_root(IntrinsicCall& call) {
  Graph& graph = call.graph;
  const Term number = convert_to_number_term(graph, call.arguments[0]);
  const NodeId root = graph.add_node(kSqrt, convert_to_float_node(graph, number));
  if (number.get_exactness() == Graph::kFalseNode) return Term::make_float(root);
  graph.add_check(graph.add_not(graph.add_and(
      number.get_exactness(), graph.add_node(kFloatLess, number.get_node(), graph.add_float(0)))));
  // A fraction is a square if the product of its numerator and denominator is.
  ExactArithmetic exact{graph, number.get_exactness()};
  const NodeId product_root =
      graph.add_node(kSqrt, exact(kFloatMultiply, number.get_node(), number.get_denominator()));
  exact.exactness = graph.add_and(exact.exactness, test_integral(graph, product_root));
  return exact.make_result(product_root, number.get_denominator(), root);
}

/// Checks that `exponent` is in [0, 61].
NodeId compute_power_of_two(Graph& graph, NodeId exponent) {
  graph.add_check(graph.add_with_constant(kLessUnsigned, exponent, 62));
  const NodeId bits = graph.add_with_constant(
      kAdd, graph.add_with_constant(kShiftLeft, exponent, 52), std::bit_cast<int64_t>(1.0));
  return graph.add_node(kFloatToInteger, bits);
}

/// For a site that has seen only exact results.
Term compute_exact_power(IntrinsicCall& call) {
  Graph& graph = call.graph;
  const Term& base = call.arguments[0];
  if (base == make_constant_term(graph, Value::from_fixnum(-1))) {
    const NodeId parity =
        graph.add_with_constant(kAnd, convert_to_fixnum_node(graph, call.arguments[1]), 1);
    return Term::make_fixnum(
        graph.add_node(kSubtract, graph.add_constant(1), graph.add_node(kAdd, parity, parity)));
  }
  if (call.arguments[1] == make_constant_term(graph, Value::from_fixnum(2)))
    return combine_numbers(graph, kFloatMultiply, base, base);
  if (base == make_constant_term(graph, Value::from_fixnum(2)) && call.site.types == kFixnumType) {
    return Term::make_fixnum(
        compute_power_of_two(graph, convert_to_fixnum_node(graph, call.arguments[1])));
  }
  return call.model.call_builtin(call);
}

Term compute_power(IntrinsicCall& call) {
  if (call.site.types != 0 && (call.site.types & kFloatTypes) == 0)
    return compute_exact_power(call);
  Graph& graph = call.graph;
  const Term base = convert_to_number_term(graph, call.arguments[0]);
  const Term exponent = convert_to_number_term(graph, call.arguments[1]);
  graph.add_check(graph.add_not(graph.add_and(base.get_exactness(), exponent.get_exactness())));
  if (convert_to_float_node(graph, exponent) == graph.add_float(2))  // As in math::pow.
    return Term::make_float(combine_as_floats(graph, kFloatMultiply, base, base));
  const NodeId power = combine_as_floats(graph, kPow, base, exponent);
  if (graph.tape_nodes) {
    const NodeId float_exponent = convert_to_float_node(graph, exponent);
    check_power_domain(
        graph, power, convert_to_float_node(graph, base), float_exponent,
        exponent.get_exactness() != Graph::kTrueNode && !graph.get_constant(float_exponent));
  }
  return Term::make_float(power);
}

template <Operation kOperation>
Term round_number(IntrinsicCall& call) {
  Graph& graph = call.graph;
  const Term number = untag_number(graph, call.arguments[0]);
  if (number.is_fixnum()) return number;
  const NodeId rounded = graph.add_node(kOperation, convert_to_float_node(graph, number));
  if (number.is_float()) return Term::make_float(rounded);
  return ExactArithmetic{graph, number.get_exactness()}.make_result(rounded, graph.add_float(1),
                                                                    rounded);
}

Term convert_to_exact(IntrinsicCall& call) {
  Graph& graph = call.graph;
  const Term number = untag_number(graph, call.arguments[0]);
  if (number.is_fixnum()) return number;
  const NodeId operand = convert_to_float_node(graph, number);
  if (graph[operand].opcode < kFloor || graph[operand].opcode > kRound) {
    graph.add_check(test_integral(graph, operand));
  }
  return check_fixnum(graph, graph.add_node(kFloatToInteger, operand));
}

template <Operation kOperation>
Term divide_integers(IntrinsicCall& call) {
  Graph& graph = call.graph;
  const NodeId dividend = convert_to_fixnum_node(graph, call.arguments[0]);
  const NodeId divisor = convert_to_fixnum_node(graph, call.arguments[1]);
  graph.add_check(graph.add_not(graph.add_with_constant(kEqual, divisor, 0)));
  if (kOperation == kRemainder && !graph.get_constant(divisor)) {
    // It often shares the division with a quotient.
    return Term::make_fixnum(graph.add_node(
        kSubtract, dividend,
        graph.add_node(kMultiply, graph.add_node(kQuotient, dividend, divisor), divisor)));
  }
  const NodeId result = graph.add_node(kOperation, dividend, divisor);
  return kOperation == kQuotient ? check_fixnum(graph, result) : Term::make_fixnum(result);
}

Term compute_floored_quotient(IntrinsicCall& call) {
  Graph& graph = call.graph;
  const NodeId is_rounded_up =
      graph.add_not(graph.add_node(kEqual, divide_integers<kModulo>(call).get_node(),
                                   divide_integers<kRemainder>(call).get_node()));
  return Term::make_fixnum(
      graph.add_node(kSubtract, divide_integers<kQuotient>(call).get_node(),
                     graph.add_select(is_rounded_up, graph.add_constant(1), Graph::kFalseNode)));
}

template <auto kComputeQuotient, Operation kRemainderOperation>
Term divide_with_remainder(IntrinsicCall& call) {
  return call.model.make_object(
      call.state, ObjectType::kMultipleValues,
      {kComputeQuotient(call), divide_integers<kRemainderOperation>(call)});
}

template <Operation kOperation>
Term combine_bits(IntrinsicCall& call) {
  NodeId result = kOperation == kAnd ? Graph::kTrueNode : Graph::kFalseNode;
  for (const Term& operand : call.arguments) {
    result = call.graph.add_node(kOperation, result, convert_to_fixnum_node(call.graph, operand));
  }
  return Term::make_fixnum(result);
}

Term complement_bits(IntrinsicCall& call) {
  return Term::make_fixnum(call.graph.add_with_constant(
      kXor, convert_to_fixnum_node(call.graph, call.arguments[0]), -1));
}

/// The IR shifts only by constants, so this multiplies or divides by a power of two.
Term shift_by_variable(Graph& graph, NodeId integer, NodeId count) {
  const NodeId is_right = graph.add_with_constant(kLess, count, 0);
  const NodeId factor = compute_power_of_two(
      graph,
      graph.add_select(is_right, graph.add_node(kSubtract, Graph::kFalseNode, count), count));
  // The floor of n / d is the complement of that of ~n / d.
  const NodeId sign = graph.add_with_constant(kShiftRightArithmetic, integer, 63);
  const NodeId quotient = graph.add_node(
      kXor, graph.add_node(kQuotient, graph.add_node(kXor, integer, sign), factor), sign);
  return check_fixnum(
      graph, graph.add_select(is_right, quotient, graph.add_node(kMultiply, integer, factor)));
}

Term shift_integer(IntrinsicCall& call) {
  Graph& graph = call.graph;
  const NodeId integer = convert_to_fixnum_node(graph, call.arguments[0]);
  const NodeId count_node = convert_to_fixnum_node(graph, call.arguments[1]);
  const std::optional<int64_t> count = graph.get_constant(count_node);
  if (!count) return shift_by_variable(graph, integer, count_node);
  if (std::abs(*count) > 61) throw Unsupported{"shifts by a large count"};
  if (*count < 0)
    return Term::make_fixnum(graph.add_with_constant(kShiftRightArithmetic, integer, -*count));
  return check_fixnum(graph, graph.add_with_constant(kMultiply, integer, int64_t{1} << *count));
}

template <int kLowestBit>
Term test_parity(IntrinsicCall& call) {
  return Term::make_boolean(
      test_tag(call.graph, convert_to_fixnum_node(call.graph, call.arguments[0]), kLowestBit, 1));
}

template <bool kIsExact>
Term test_exactness(IntrinsicCall& call) {
  const NodeId is_exact = convert_to_number_term(call.graph, call.arguments[0]).get_exactness();
  return Term::make_boolean(kIsExact ? is_exact : call.graph.add_not(is_exact));
}

Term test_nan(IntrinsicCall& call) {
  return Term::make_boolean(call.graph.add_not(
      combine_as_floats(call.graph, kFloatEqual, call.arguments[0], call.arguments[0])));
}

Term test_finite(IntrinsicCall& call) {
  return Term::make_boolean(test_magnitude(call.graph,
                                           convert_to_float_node(call.graph, call.arguments[0]),
                                           std::numeric_limits<double>::infinity()));
}

Term test_infinite(IntrinsicCall& call) {
  Graph& graph = call.graph;
  return Term::make_boolean(graph.add_node(
      kFloatEqual, compute_magnitude(graph, convert_to_float_node(graph, call.arguments[0])),
      graph.add_float(std::numeric_limits<double>::infinity())));
}

/// The result of a predicate that holds only for numbers, unless its argument is known to be one.
std::optional<Term> test_possible_non_number(IntrinsicCall& call) {
  const Term& term = call.arguments[0];
  require_single_value(call, term);
  if ((term.types & kOtherType) == 0) return std::nullopt;
  return term.is_tagged()
             ? add_builtin_callback(call, callbacks::kCallUnaryBuiltin, /*reads_pairs=*/false)
             : make_constant_term(call.graph, kFalse);
}

Term test_plain_float(IntrinsicCall& call) {
  if (call.graph.tape_nodes) throw Unsupported{"calls find-root inside gradient"};
  return test_exactness<false>(call);
}

Term test_number(IntrinsicCall& call) {
  Graph& graph = call.graph;
  if (const Term& term = call.arguments[0];
      term.is_tagged() && (term.types & kOtherType) != 0 && !graph.tape_nodes) {
    const NodeId value = term.get_node();
    graph.add_check(
        graph.add_not(test_object_type(graph, value, ObjectType::kDifferentiatedFloat)));
    NodeId result =
        graph.add_or(test_tag(graph, value, 0, 1), test_tag(graph, value, kFloatTag, kFloatTag));
    for (const ObjectType type : {ObjectType::kFloat, ObjectType::kBignum, ObjectType::kRatio})
      result = graph.add_or(result, test_object_type(graph, value, type));
    return Term::make_boolean(result);
  }
  if (const std::optional<Term> result = test_possible_non_number(call)) return *result;
  untag_number(call.graph, call.arguments[0]);
  return make_constant_term(call.graph, kTrue);
}

Term test_integer(IntrinsicCall& call) {
  if (const std::optional<Term> result = test_possible_non_number(call)) return *result;
  return Term::make_boolean(call.graph.add_and(
      test_finite(call).get_node(),
      test_integral(call.graph, convert_to_float_node(call.graph, call.arguments[0]))));
}

Term test_exact_integer(IntrinsicCall& call) {
  if (const std::optional<Term> result = test_possible_non_number(call)) return *result;
  if (untag_number(call.graph, call.arguments[0]).is_fixnum()) {
    return Term::make_boolean(Graph::kTrueNode);
  }
  return Term::make_boolean(
      call.graph.add_and(test_exactness<true>(call).get_node(), test_integer(call).get_node()));
}

Term make_generator(IntrinsicCall& call) {
  State::Fields fields(3);
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    if (call.arguments[index].types == kOtherType) {
      throw Unsupported{"seeds a generator with a value other than an integer"};
    }
    fields[index] = Term::make_fixnum(convert_to_fixnum_node(call.graph, call.arguments[index]));
  }
  return call.model.make_object(call.state, ObjectType::kRng, std::move(fields));
}

/// As math::RandomGenerator::draw_uniform.
Term draw_uniform(IntrinsicCall& call) {
  Graph& graph = call.graph;
  const NodeId word = call.model.draw_word(call.state, call.arguments[0]);
  const NodeId odd =
      graph.add_with_constant(kOr, graph.add_with_constant(kShiftRight, word, 11), 1);
  return Term::make_float(graph.add_node(kFloatMultiply, graph.add_node(kIntegerToFloat, odd),
                                         graph.add_float(0x1p-53)));
}

Term draw_normal(IntrinsicCall& call) {
  return Term::make_float(call.graph.add_node(kNormalQuantile, draw_uniform(call).get_node()));
}

/// As math::RandomGenerator::draw_integer, which may reject a word only if the product's low half
/// is below the bound.
Term draw_integer(IntrinsicCall& call) {
  constexpr int64_t kHalfMask = 0xFFFF'FFFF;
  Graph& graph = call.graph;
  const NodeId bound = convert_to_fixnum_node(graph, call.arguments[1]);
  graph.add_check(graph.add_with_constant(
      kLessUnsigned, graph.add_with_constant(kSubtract, bound, 1), kHalfMask / 2));
  const NodeId word = call.model.draw_word(call.state, call.arguments[0]);
  const auto get_high_half = [&](NodeId id) {
    return graph.add_with_constant(kShiftRight, id, 32);
  };
  const NodeId carry = get_high_half(
      graph.add_node(kMultiply, graph.add_with_constant(kAnd, word, kHalfMask), bound));
  const NodeId product =
      graph.add_node(kAdd, graph.add_node(kMultiply, get_high_half(word), bound), carry);
  graph.add_check(graph.add_not(test_tag(graph, product, 0, kHalfMask)));
  return Term::make_fixnum(get_high_half(product));
}

constexpr Intrinsic kNumberIntrinsics[] = {
    {"+", fold_arguments<kFloatAdd>},
    {"-", fold_arguments<kFloatSubtract>},
    {"*", fold_arguments<kFloatMultiply>},
    {"/", fold_arguments<kFloatDivide>},
    {"min", fold_arguments<kFloatMinimum>},
    {"max", fold_arguments<kFloatMaximum>},
    {"=", compare_arguments<kFloatEqual>},
    {"<", compare_arguments<kFloatLess>},
    {">", compare_arguments<kFloatLess, true>},
    {"<=", compare_arguments<kFloatLessEqual>},
    {">=", compare_arguments<kFloatLessEqual, true>},
    {"zero?", compare_with_zero<kFloatEqual>},
    {"negative?", compare_with_zero<kFloatLess>},
    {"positive?", compare_with_zero<kFloatLess, true>},
    {"abs", compute_absolute_value},
    {"square", compute_square},
    {"sqrt", compute_square_root},
    {"expt", compute_power},
    {"exp", apply_float_function<kExp>},
    {"log", apply_float_function<kLog>},
    {"sin", apply_float_function<kSin>},
    {"cos", apply_float_function<kCos>},
    {"tan", apply_float_function<kTan>},
    {"asin", apply_float_function<kAsin>},
    {"acos", apply_float_function<kAcos>},
    {"atan", apply_float_function<kAtan>},
    {"normal-cdf", apply_float_function<kNormalCdf>},
    {"normal-quantile", apply_float_function<kNormalQuantile>},
    {"inexact", apply_float_function<kCopy>},
    {"exact->inexact", apply_float_function<kCopy>},
    {"exact", convert_to_exact},
    {"inexact->exact", convert_to_exact},
    {"floor", round_number<kFloor>},
    {"ceiling", round_number<kCeiling>},
    {"truncate", round_number<kTruncate>},
    {"round", round_number<kRound>},
    {"quotient", divide_integers<kQuotient>},
    {"truncate-quotient", divide_integers<kQuotient>},
    {"remainder", divide_integers<kRemainder>},
    {"truncate-remainder", divide_integers<kRemainder>},
    {"floor-quotient", compute_floored_quotient},
    {"floor/", divide_with_remainder<compute_floored_quotient, kModulo>},
    {"truncate/", divide_with_remainder<divide_integers<kQuotient>, kRemainder>},
    {"modulo", divide_integers<kModulo>},
    {"floor-remainder", divide_integers<kModulo>},
    {"bitwise-and", combine_bits<kAnd>},
    {"bitwise-ior", combine_bits<kOr>},
    {"bitwise-xor", combine_bits<kXor>},
    {"bitwise-not", complement_bits},
    {"arithmetic-shift", shift_integer},
    {"even?", test_parity<0>},
    {"odd?", test_parity<1>},
    {"exact?", test_exactness<true>},
    {"inexact?", test_exactness<false>},
    {"%plain-float?", test_plain_float},
    {"nan?", test_nan},
    {"finite?", test_finite},
    {"infinite?", test_infinite},
    {"number?", test_number},
    {"complex?", test_number},
    {"real?", test_number},
    {"integer?", test_integer},
    {"exact-integer?", test_exact_integer},
    {"make-rng", make_generator},
    {"rng-uniform!", draw_uniform},
    {"rng-normal!", draw_normal},
    {"%rng-fixnum!", draw_integer},
};

}  // namespace

std::span<const Intrinsic> get_number_intrinsics() { return kNumberIntrinsics; }

}  // namespace alate::loops
