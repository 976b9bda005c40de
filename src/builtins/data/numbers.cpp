#include <cmath>
#include <functional>

#include "builtins/data/comparison.h"
#include "data/differentiated_arithmetic.h"
#include "data/errors.h"
#include "data/integers.h"
#include "data/number_text.h"
#include "data/powers.h"
#include "math/functions.h"

namespace alate {
namespace {

constexpr Value kOne = Value::from_fixnum(1);

template <auto kOperation>
Value fold_operands(Heap& heap, Value first, RestArguments rest) {
  if (rest.empty()) check_operand(first);
  for (const Value operand : rest) first = kOperation(heap, first, operand);
  return first;
}

template <auto kOperation, int64_t kIdentity>
Value combine_operands(Heap& heap, RestArguments operands) {
  if (operands.empty()) return Value::from_fixnum(kIdentity);
  return fold_operands<kOperation>(heap, operands[0], operands.subspan(1));
}

Value subtract_operands(Heap& heap, Value first, RestArguments rest) {
  if (rest.empty()) return negate_number(heap, first);
  return fold_operands<subtract_numbers>(heap, first, rest);
}

Value divide_operands(Heap& heap, Value first, RestArguments rest) {
  if (rest.empty()) return divide_numbers(heap, kOne, first);
  return fold_operands<divide_numbers>(heap, first, rest);
}

struct NumberKey {
  Value number;

  std::partial_ordering operator<=>(NumberKey other) const {
    return compare_numbers(number, other.number);
  }
  bool operator==(NumberKey other) const { return std::is_eq(*this <=> other); }
};

NumberKey get_number_key(Value value) {
  check_number(value);
  return {value};
}

template <typename Relation>
constexpr auto compare_operands = compare_arguments<get_number_key, Relation>;

bool is_inexact(Value number) { return is_float(get_number_key(number).number); }
bool is_exact(Value number) { return !is_inexact(number); }
bool is_nan(Value number) { return is_inexact(number) && std::isnan(get_float(number)); }
bool is_infinite(Value number) { return is_inexact(number) && std::isinf(get_float(number)); }
bool is_finite(Value number) { return is_exact(number) || std::isfinite(get_float(number)); }
bool is_rational(Value value) { return is_number(value) && is_finite(value); }

Value compute_magnitude(Heap& heap, Value number) {
  if (is_float(number)) return heap.make_float(std::abs(get_float(number)));
  return is_negative(number) ? negate_number(heap, number) : number;
}

Value compute_square(Heap& heap, Value number) { return multiply_numbers(heap, number, number); }

template <Rounding kRounding>
Value round_operand(Heap& heap, Value number) {
  return round_number(heap, number, kRounding);
}

template <auto kGetPart>
Value get_rational_part(Heap& heap, Value number) {
  const Value part = kGetPart(convert_to_exact(heap, number));
  return is_float(number) ? heap.make_float(convert_to_double(part)) : part;
}

template <auto kFunction>
double apply_float_function(Value number) {
  return kFunction(convert_to_double(number));
}

double compute_logarithm_in_base(Value number, std::optional<Value> base) {
  if (!base) return compute_logarithm(number);
  // The quotient alone gives 2.9999999999999996 for 1000 in base 10.
  const double quotient = compute_logarithm(number) / compute_logarithm(*base);
  const double exponent = std::nearbyint(quotient);
  const double power = math::pow(convert_to_double(*base), exponent);
  return std::isnormal(power) && power == convert_to_double(number) ? exponent : quotient;
}

double compute_arctangent(Heap& heap, Value y, std::optional<Value> x) {
  return x ? compute_angle(heap, y, *x) : math::atan(convert_to_double(y));
}

int check_radix(std::optional<int64_t> radix) {
  if (radix && (*radix < 2 || *radix > 36)) throw_error("radix {} is outside [2, 36]", *radix);
  return static_cast<int>(radix.value_or(10));
}

std::string convert_number_to_string(Heap& heap, Value number, std::optional<int64_t> radix) {
  std::string text = format_number(number, check_radix(radix));
  heap.charge_fuel(text.size());
  return text;
}

Value convert_string_to_number(Heap& heap, const std::string& text, std::optional<int64_t> radix) {
  return parse_number(heap, text, check_radix(radix)).value_or(kFalse);
}

constexpr Builtin kNumberBuiltins[] = {
    {.signature = "(+ number ...)",
     .summary = "Returns the sum of the numbers.",
     .entry = invoke_builtin<combine_operands<add_numbers, 0>>},
    {.signature = "(* number ...)",
     .summary = "Returns the product of the numbers.",
     .entry = invoke_builtin<combine_operands<multiply_numbers, 1>>},
    {.signature = "(- number subtrahend ...)",
     .summary = "Subtracts each `subtrahend` from `number`. With none, negates `number`.",
     .entry = invoke_builtin<subtract_operands>},
    {.signature = "(/ number divisor ...)",
     .summary = "Divides `number` by each `divisor`. With none, returns the reciprocal. Exact "
                "operands give an exact ratio, and an exact zero divisor raises.",
     .entry = invoke_builtin<divide_operands>},
    {.signature = "(= number ...)",
     .summary = "Returns #t if the numbers are equal.",
     .entry = invoke_builtin<compare_operands<std::equal_to<>>>},
    {.signature = "(< number ...)",
     .summary = "Returns #t if the numbers increase strictly.",
     .entry = invoke_builtin<compare_operands<std::less<>>>},
    {.signature = "(> number ...)",
     .summary = "Returns #t if the numbers decrease strictly.",
     .entry = invoke_builtin<compare_operands<std::greater<>>>},
    {.signature = "(<= number ...)",
     .summary = "Returns #t if the numbers never decrease.",
     .entry = invoke_builtin<compare_operands<std::less_equal<>>>},
    {.signature = "(>= number ...)",
     .summary = "Returns #t if the numbers never increase.",
     .entry = invoke_builtin<compare_operands<std::greater_equal<>>>},
    {.signature = "(min number ...)",
     .summary = "Returns the least number, which is inexact if any is, and NaN if any is.",
     .entry = invoke_builtin<fold_operands<select_minimum>>},
    {.signature = "(max number ...)",
     .summary = "Returns the greatest number, which is inexact if any is, and NaN if any is.",
     .entry = invoke_builtin<fold_operands<select_maximum>>},
    {.signature = "(number? value)",
     .summary = "Returns #t if `value` is a number.",
     .entry = invoke_builtin<is_number>},
    {.signature = "(complex? value)",
     .summary = "The same as `number?`: every number is real.",
     .entry = invoke_builtin<is_number>},
    {.signature = "(real? value)",
     .summary = "The same as `number?`.",
     .entry = invoke_builtin<is_number>},
    {.signature = "(rational? value)",
     .summary = "Returns #t if `value` is a finite number.",
     .entry = invoke_builtin<is_rational>},
    {.signature = "(integer? value)",
     .summary = "Returns #t if `value` is an exact or inexact integer.",
     .entry = invoke_builtin<is_integer>},
    {.signature = "(exact-integer? value)",
     .summary = "Returns #t if `value` is an exact integer.",
     .entry = invoke_builtin<is_exact_integer>},
    {.signature = "(exact? number)",
     .summary = "Returns #t if `number` is an exact integer or ratio.",
     .entry = invoke_builtin<is_exact>},
    {.signature = "(inexact? number)",
     .summary = "Returns #t if `number` is a float.",
     .entry = invoke_builtin<is_inexact>},
    {.signature = "(nan? number)",
     .summary = "Returns #t if `number` is NaN.",
     .entry = invoke_builtin<is_nan>},
    {.signature = "(infinite? number)",
     .summary = "Returns #t if `number` is +inf.0 or -inf.0.",
     .entry = invoke_builtin<is_infinite>},
    {.signature = "(finite? number)",
     .summary = "Returns #t unless `number` is infinite or NaN.",
     .entry = invoke_builtin<is_finite>},
    {.signature = "(zero? number)",
     .summary = "Returns #t if `number` is zero.",
     .entry = invoke_builtin<is_zero>},
    {.signature = "(positive? number)",
     .summary = "Returns #t if `number` is greater than zero.",
     .entry = invoke_builtin<is_positive>},
    {.signature = "(negative? number)",
     .summary = "Returns #t if `number` is less than zero.",
     .entry = invoke_builtin<is_negative>},
    {.signature = "(abs number)",
     .summary = "Returns the absolute value of `number`.",
     .entry = invoke_builtin<compute_magnitude>},
    {.signature = "(square number)",
     .summary = "Returns `number` times itself.",
     .entry = invoke_builtin<compute_square>},
    {.signature = "(floor number)",
     .summary = "Rounds `number` down to an integer.",
     .entry = invoke_builtin<round_operand<Rounding::kFloor>>},
    {.signature = "(ceiling number)",
     .summary = "Rounds `number` up to an integer.",
     .entry = invoke_builtin<round_operand<Rounding::kCeiling>>},
    {.signature = "(truncate number)",
     .summary = "Rounds `number` toward zero to an integer.",
     .entry = invoke_builtin<round_operand<Rounding::kTruncate>>},
    {.signature = "(round number)",
     .summary = "Rounds `number` to the nearest integer, and to the even one on a tie.",
     .entry = invoke_builtin<round_operand<Rounding::kNearestEven>>},
    {.signature = "(numerator number)",
     .summary = "Returns the numerator of `number` in lowest terms.",
     .entry = invoke_builtin<get_rational_part<get_numerator>>},
    {.signature = "(denominator number)",
     .summary = "Returns the positive denominator of `number` in lowest terms.",
     .entry = invoke_builtin<get_rational_part<get_denominator>>},
    {.signature = "(exact number)",
     .summary = "Returns the exact number that equals `number`.",
     .entry = invoke_builtin<convert_to_exact>},
    {.signature = "(inexact number)",
     .summary = "Returns the float that is nearest to `number`.",
     .entry = invoke_builtin<convert_to_double>},
    {.signature = "(inexact->exact number)",
     .summary = "The same as `exact`.",
     .entry = invoke_builtin<convert_to_exact>},
    {.signature = "(exact->inexact number)",
     .summary = "The same as `inexact`.",
     .entry = invoke_builtin<convert_to_double>},
    {.signature = "(sqrt number)",
     .summary = "Returns the square root, which is exact for an exact square. A negative `number` "
                "raises if it is exact, and gives NaN otherwise.",
     .entry = invoke_builtin<compute_square_root>},
    {.signature = "(expt base exponent)",
     .summary = "Returns `base` to the power `exponent`; exact for an exact `base` and an exact "
                "integer `exponent`.",
     .entry = invoke_builtin<compute_power>},
    {.signature = "(exp number)",
     .summary = "Returns e to the power `number`.",
     .entry = invoke_builtin<apply_float_function<math::exp>>},
    {.signature = "(log number [base])",
     .summary = "Returns the logarithm of `number`. `base` defaults to e.",
     .entry = invoke_builtin<compute_logarithm_in_base>},
    {.signature = "(sin radians)",
     .summary = "Returns the sine.",
     .entry = invoke_builtin<apply_float_function<math::sin>>},
    {.signature = "(cos radians)",
     .summary = "Returns the cosine.",
     .entry = invoke_builtin<apply_float_function<math::cos>>},
    {.signature = "(tan radians)",
     .summary = "Returns the tangent.",
     .entry = invoke_builtin<apply_float_function<math::tan>>},
    {.signature = "(asin number)",
     .summary = "Returns the arcsine in radians.",
     .entry = invoke_builtin<apply_float_function<math::asin>>},
    {.signature = "(acos number)",
     .summary = "Returns the arccosine in radians.",
     .entry = invoke_builtin<apply_float_function<math::acos>>},
    {.signature = "(atan y [x])",
     .summary = "Returns the arctangent of `y`, or the angle of the point (`x`, `y`), in radians.",
     .entry = invoke_builtin<compute_arctangent>},
    {.signature = "(number->string number [radix])",
     .summary = "Returns the shortest text that reads back as `number`. A float needs radix 10.",
     .entry = invoke_builtin<convert_number_to_string>},
    {.signature = "(string->number string [radix])",
     .summary = "Returns the number that `string` denotes, or #f.",
     .entry = invoke_builtin<convert_string_to_number>},
};

const BuiltinTopic kTopic("Numbers", kNumberBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
