// The derivative rules for functions of numbers, and for comparisons. Arithmetic has its own; see
// data/differentiated_arithmetic.h.
#include <cmath>

#include "builtins/gradient/rules.h"
#include "data/equality.h"
#include "data/errors.h"
#include "data/lists.h"
#include "math/derivatives.h"

namespace alate {
namespace {

/// For a predicate or a step function.
Value ignore_derivatives(const RuleCall& call) { return call.call_on_values(); }

Value return_argument(const RuleCall& call) {
  call.call_on_values();
  return call.arguments[0];
}

template <math::Derivative kDerivative>
Value differentiate_function(const RuleCall& call) {
  const double result = get_float(call.call_on_values());
  const TapeNumber x = convert_to_tape_number(call.arguments[0]);
  return call.make_number(result, call.tape.add_operation(x.node, kDerivative(x.value, result)));
}

/// `get_partials` takes the two arguments and the result.
Value differentiate_binary_function(const RuleCall& call, auto get_partials) {
  const double result = get_float(call.call_on_values());
  const TapeNumber x = convert_to_tape_number(call.arguments[0]);
  const TapeNumber y = convert_to_tape_number(call.arguments[1]);
  const auto [x_partial, y_partial] = get_partials(x.value, y.value, result);
  return call.make_number(result, call.tape.add_operation(x.node, x_partial, y.node, y_partial));
}

Value differentiate_logarithm(const RuleCall& call) {
  if (call.arguments.size() == 1) return differentiate_function<math::differentiate_log>(call);
  return differentiate_binary_function(call, [](double x, double base, double result) {
    const double scale = 1 / math::log(base);
    return std::pair(scale / x, -result * scale / base);
  });
}

Value differentiate_arctangent(const RuleCall& call) {
  if (call.arguments.size() == 1) return differentiate_function<math::differentiate_atan>(call);
  return differentiate_binary_function(call, math::differentiate_atan2<double>);
}

Value differentiate_power(const RuleCall& call) {
  const bool has_variable_exponent = is_differentiated_float(call.arguments[1]);
  return differentiate_binary_function(call, [&](double base, double exponent, double power) {
    if (has_variable_exponent && base < 0)
      throw_error("the negative base {} has no derivative with respect to the exponent", base);
    const double lower_power =
        std::isnormal(power) && std::isnormal(base) ? power / base : math::pow(base, exponent - 1);
    return std::pair(multiply_derivatives(exponent, lower_power),
                     has_variable_exponent ? multiply_derivatives(power, math::log(base)) : 0);
  });
}

Value check_equal_operands(const RuleCall& call) {
  // Whatever its value is, a float differs from a symbol or the like.
  const auto may_have_float = [](Value value) {
    return value.is_immediate_float() || (value.is_pointer() && !is_node_object(value));
  };
  if (std::ranges::all_of(call.arguments, may_have_float) &&
      std::ranges::any_of(call.arguments, contains_differentiated))
    throw_differentiated_comparison_error();
  return kNotDifferentiated;
}

/// The procedure itself compares an immediate key by identity.
template <bool kIsEqv, bool kIsAssociation>
Value search_for_float(const RuleCall& call) {
  const Value key = call.arguments[0];
  if (!is_float(key) && !is_differentiated_float(key)) return kNotDifferentiated;
  Value tail = call.arguments[1];
  for (const Value element : ListElements(call.arguments[1])) {
    const Value other = kIsAssociation ? convert_argument<PairRef>(element).get_car() : element;
    call.heap.charge_fuel(1);
    if (!kIsEqv && key == other && is_differentiated(key)) throw_differentiated_comparison_error();
    if (kIsEqv ? is_eqv(remove_derivative(call.heap, key), remove_derivative(call.heap, other))
               : is_equal(key, other))
      return kIsAssociation ? element : tail;
    tail = get_cdr(tail);
  }
  return kFalse;
}

template <math::Derivative kDerivative>
constexpr auto invoke_function_rule = invoke_direct_rule<differentiate_function<kDerivative>>;

constexpr DerivativeRule kRules[] = {
    {"= < > <= >= eqv? number? complex? real? rational? integer? exact? inexact? nan? infinite? "
     "finite? zero? positive? negative? floor ceiling truncate round frozen?",
     invoke_direct_rule<ignore_derivatives>},
    {"inexact exact->inexact", invoke_direct_rule<return_argument>},
    {"abs", invoke_function_rule<math::differentiate_abs>},
    {"square", invoke_function_rule<math::differentiate_square>},
    {"sqrt", invoke_function_rule<math::differentiate_sqrt>},
    {"exp", invoke_function_rule<math::differentiate_exp>},
    {"sin", invoke_function_rule<math::differentiate_sin>},
    {"cos", invoke_function_rule<math::differentiate_cos>},
    {"tan", invoke_function_rule<math::differentiate_tan>},
    {"asin", invoke_function_rule<math::differentiate_asin>},
    {"acos", invoke_function_rule<math::differentiate_acos>},
    {"normal-cdf", invoke_function_rule<math::differentiate_normal_cdf>},
    {"normal-quantile", invoke_function_rule<math::differentiate_normal_quantile>},
    {"log", invoke_direct_rule<differentiate_logarithm>},
    {"atan", invoke_direct_rule<differentiate_arctangent>},
    {"expt", invoke_direct_rule<differentiate_power>},
    {"equal?", invoke_rule<check_equal_operands>},
    {"memv", invoke_rule<search_for_float<true, false>>},
    {"assv", invoke_rule<search_for_float<true, true>>},
    {"%member", invoke_rule<search_for_float<false, false>>},
    {"%assoc", invoke_rule<search_for_float<false, true>>},
};

}  // namespace

std::span<const DerivativeRule> get_number_rules() { return kRules; }

}  // namespace alate
