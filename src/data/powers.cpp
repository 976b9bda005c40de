#include "data/powers.h"

#include <cmath>
#include <numbers>

#include "data/bignum.h"
#include "data/integers.h"
#include "math/functions.h"
#include "value/error.h"

namespace alate {
namespace {

constexpr Value kOne = Value::from_fixnum(1);

/// `exponent` must be positive.
Value compute_integer_power(Heap& heap, Value base, Value exponent) {
  if (base.is_fixnum() && std::abs(base.get_fixnum()) <= 1) {
    return base.get_fixnum() < 0 && !is_odd(exponent) ? kOne : base;
  }
  const IntegerView view(base);
  const double count = convert_to_double(exponent);
  if (view.get_bit_count() * count <= 62) {
    int64_t product = 1;
    for (int64_t step = 0; step < exponent.get_fixnum(); ++step) product *= base.get_fixnum();
    return Value::from_fixnum(product);
  }
  check_integer_size((view.get_bit_count() - 1) * count);
  ScratchInteger result;
  mpz_pow_ui(result, view, exponent.get_fixnum());
  charge_for_integer(heap, result);
  return import_integer(heap, result);
}

Value compute_exact_power(Heap& heap, Value base, Value exponent) {
  if (is_zero(exponent)) return kOne;
  if (is_negative(exponent)) {
    base = divide_numbers(heap, kOne, base);
    exponent = negate_number(heap, exponent);
  }
  const Value numerator = compute_integer_power(heap, get_numerator(base), exponent);
  if (!is_ratio(base)) return numerator;
  const Value denominator = compute_integer_power(heap, get_denominator(base), exponent);
  return heap.make_object(ObjectType::kRatio, {numerator, denominator});
}

/// A positive number as `fraction` times 2 to the `exponent`, which cannot overflow.
struct ScaledDouble {
  double fraction;
  long exponent;
};

ScaledDouble scale_exact_number(Value number) {
  long numerator_exponent = 0;
  long denominator_exponent = 0;
  const double fraction =
      mpz_get_d_2exp(&numerator_exponent, IntegerView(get_numerator(number))) /
      mpz_get_d_2exp(&denominator_exponent, IntegerView(get_denominator(number)));
  return {fraction, numerator_exponent - denominator_exponent};
}

/// For a `base` outside the range of a double. The binary exponent is multiplied exactly.
double compute_scaled_power(Heap& heap, Value base, Value exponent) {
  const auto [fraction, base_scale] = scale_exact_number(base);
  const Value scale =
      multiply_numbers(heap, Value::from_fixnum(base_scale), convert_to_exact(heap, exponent));
  const Value whole_scale = round_number(heap, scale, Rounding::kNearestEven);
  const double factor = math::pow(2, convert_to_double(subtract_numbers(heap, scale, whole_scale)));
  return std::scalbln(math::pow(fraction, convert_to_double(exponent)) * factor,
                      whole_scale.get_fixnum());
}

/// As convert_to_double, but an exact number stays finite and nonzero.
double convert_with_saturation(Value number) {
  const double approximation = convert_to_double(number);
  if (!exceeds_double_range(number)) return approximation;
  using Limits = std::numeric_limits<double>;
  return std::clamp(std::abs(approximation), Limits::denorm_min(), Limits::max()) *
         (is_negative(number) ? -1 : 1);
}

bool is_perfect_square(Value integer) { return mpz_perfect_square_p(IntegerView(integer)) != 0; }

}  // namespace

Value compute_power(Heap& heap, Value base, Value exponent) {
  if (is_exact_number(base) && is_exact_integer(exponent)) {
    return compute_exact_power(heap, base, exponent);
  }
  const double power = convert_with_saturation(exponent);
  if (exceeds_double_range(base) && std::abs(power) < 2)
    return heap.make_float(compute_scaled_power(heap, base, exponent));
  const double base_number = convert_with_saturation(base);
  const double result = math::pow(base_number, power);
  // Rounding a large exponent loses its parity.
  const bool keeps_sign =
      std::signbit(base_number) && is_exact_integer(exponent) && is_odd(exponent);
  return heap.make_float(keeps_sign ? -std::abs(result) : result);
}

double compute_angle(Heap& heap, Value y, Value x) {
  const double y_number = convert_with_saturation(y);
  const double x_number = convert_with_saturation(x);
  const auto is_ordinary = [](double number) { return std::isfinite(number) && number != 0; };
  if (!(exceeds_double_range(y) || exceeds_double_range(x)) || !is_ordinary(y_number) ||
      !is_ordinary(x_number)) {
    return math::atan2(y_number, x_number);
  }
  const double slope = convert_to_double(divide_numbers(heap, y, x));
  return math::atan2(std::copysign(slope, y_number), std::copysign(1.0, x_number));
}

Value compute_square_root(Heap& heap, Value number) {
  const double approximation = convert_to_double(number);
  const double root = std::sqrt(approximation);
  if (is_float(number)) return heap.make_float(root);
  if (is_negative(number)) throw_type_error("a non-negative number", number);
  if (number.is_fixnum()) {
    const int64_t nearest = std::llround(root);
    const bool is_square = nearest * nearest == number.get_fixnum();
    return is_square ? Value::from_fixnum(nearest) : heap.make_float(root);
  }
  if (is_perfect_square(get_numerator(number)) && is_perfect_square(get_denominator(number))) {
    return divide_numbers(heap, compute_integer_square_root(heap, get_numerator(number)).first,
                          compute_integer_square_root(heap, get_denominator(number)).first);
  }
  if (std::isnormal(approximation)) return heap.make_float(root);
  const auto [fraction, exponent] = scale_exact_number(number);
  return heap.make_float(std::scalbln(std::sqrt(fraction * (1 + (exponent & 1))), exponent >> 1));
}

std::pair<Value, Value> compute_integer_square_root(Heap& heap, Value integer) {
  const IntegerView view(integer);
  if (is_negative(integer)) throw_type_error("a non-negative exact integer", integer);
  ScratchInteger root;
  ScratchInteger remainder;
  mpz_sqrtrem(root, remainder, view);
  charge_for_integer(heap, view);
  return {import_integer(heap, root), import_integer(heap, remainder)};
}

double compute_logarithm(Value number) {
  const double approximation = convert_to_double(number);
  if (std::isnormal(approximation) || is_float(number) || !is_positive(number)) {
    return math::log(approximation);
  }
  const auto [fraction, exponent] = scale_exact_number(number);
  return math::log(fraction) + static_cast<double>(exponent) * std::numbers::ln2;
}

}  // namespace alate
