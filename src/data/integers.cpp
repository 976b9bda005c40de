#include "data/integers.h"

#include <cmath>
#include <functional>
#include <numeric>

#include "data/bignum.h"
#include "value/error.h"

namespace alate {
namespace {

using IntegerOperation = void (*)(mpz_ptr, mpz_srcptr, mpz_srcptr);

void check_integer(Value value) {
  if (!is_integer(value)) throw_type_error("an integer", value);
}

[[gnu::noinline]] Value combine_exact_integers(Heap& heap, IntegerOperation operation, Value left,
                                               Value right) {
  const IntegerView left_view(left);
  ScratchInteger result;
  operation(result, left_view, IntegerView(right));
  charge_for_integer(heap, left_view);
  return import_integer(heap, result);
}

Value combine_integers(Heap& heap, IntegerOperation operation, Value left, Value right) {
  check_integer(left);
  check_integer(right);
  const Value result = combine_exact_integers(heap, operation, convert_to_exact(heap, left),
                                              convert_to_exact(heap, right));
  return is_float(left) || is_float(right) ? heap.make_float(convert_to_double(result)) : result;
}

/// The value of a fixnum or an integral float, if a double represents it and each smaller integer.
std::optional<int64_t> read_small_integer(Value value) {
  if (!value.is_fixnum() && !is_float(value)) return std::nullopt;
  const double number = convert_to_double(value);
  if (!(std::abs(number) < 0x1p53)) return std::nullopt;
  const auto integer = static_cast<int64_t>(number);
  return static_cast<double>(integer) == number ? std::optional(integer) : std::nullopt;
}

Value divide_integers(Heap& heap, auto divide, IntegerOperation divide_bignums, Value dividend,
                      Value divisor) {
  if (divisor == Value::from_fixnum(0)) throw_division_by_zero();
  if (are_fixnums(dividend, divisor)) {
    return make_integer(heap, divide(dividend.get_fixnum(), divisor.get_fixnum()));
  }
  WideInteger wide_dividend = 0;
  WideInteger wide_divisor = 0;
  if (load_wide_integer(dividend, wide_dividend) && load_wide_integer(divisor, wide_divisor)) {
    return make_wide_integer(heap, divide(wide_dividend, wide_divisor));
  }
  if (is_zero(divisor)) throw_division_by_zero();
  const std::optional<int64_t> left = read_small_integer(dividend);
  const std::optional<int64_t> right = read_small_integer(divisor);
  if (left && right) return heap.make_float(static_cast<double>(divide(*left, *right)));
  return combine_integers(heap, divide_bignums, dividend, divisor);
}

constexpr auto kComputeModulo = [](auto dividend, auto divisor) {
  const auto remainder = dividend % divisor;
  return remainder != 0 && (remainder ^ divisor) < 0 ? remainder + divisor : remainder;
};

Value combine_bits(Heap& heap, auto combine, IntegerOperation combine_bignums, Value left,
                   Value right) {
  if (are_fixnums(left, right)) return Value::from_bits(combine(left.get_bits(), right.get_bits()));
  WideInteger wide_left = 0;
  WideInteger wide_right = 0;
  if (load_wide_integer(left, wide_left) && load_wide_integer(right, wide_right)) {
    return make_wide_integer(heap, combine(wide_left, wide_right));
  }
  return combine_exact_integers(heap, combine_bignums, left, right);
}

template <IntegerOperation kOperation>
void apply_within_gcd_limit(mpz_ptr result, mpz_srcptr left, mpz_srcptr right) {
  check_gcd_size(left, right);
  kOperation(result, left, right);
}

double round_float(double number, Rounding rounding) {
  if (rounding == Rounding::kFloor) return std::floor(number);
  if (rounding == Rounding::kCeiling) return std::ceil(number);
  return rounding == Rounding::kTruncate ? std::trunc(number) : std::nearbyint(number);
}

void divide_to_nearest_even(mpz_ptr quotient, mpz_srcptr dividend, mpz_srcptr divisor) {
  ScratchInteger remainder;
  mpz_fdiv_qr(quotient, remainder, dividend, divisor);
  mpz_mul_2exp(remainder, remainder, 1);
  const int order = mpz_cmp(remainder, divisor);
  if (order > 0 || (order == 0 && mpz_odd_p(quotient))) mpz_add_ui(quotient, quotient, 1);
}

/// For a ratio, whose `denominator` is at least 2 and does not divide `numerator`.
int64_t round_fraction(int64_t numerator, int64_t denominator, Rounding rounding) {
  const int64_t remainder = kComputeModulo(numerator, denominator);
  const int64_t floor = (numerator - remainder) / denominator;
  if (rounding == Rounding::kFloor) return floor;
  if (rounding == Rounding::kCeiling) return floor + 1;
  if (rounding == Rounding::kTruncate) return floor + (numerator < 0);
  return floor + (2 * remainder + (floor & 1) > denominator);
}

Value remove_sign_bits(Heap& heap, Value integer) {
  return is_negative(integer) ? complement_bits(heap, integer) : integer;
}

}  // namespace

Value round_number(Heap& heap, Value number, Rounding rounding) {
  if (is_exact_integer(number)) return number;
  if (!is_ratio(number)) return heap.make_float(round_float(convert_to_double(number), rounding));
  if (are_fixnums(get_numerator(number), get_denominator(number))) {
    return Value::from_fixnum(round_fraction(get_numerator(number).get_fixnum(),
                                             get_denominator(number).get_fixnum(), rounding));
  }
  constexpr IntegerOperation kDivisions[] = {mpz_fdiv_q, mpz_cdiv_q, mpz_tdiv_q,
                                             divide_to_nearest_even};
  return combine_exact_integers(heap, kDivisions[static_cast<int>(rounding)], get_numerator(number),
                                get_denominator(number));
}

bool is_odd(Value integer) {
  if (integer.is_fixnum()) return integer.get_fixnum() % 2 != 0;
  check_integer(integer);
  if (is_float(integer)) return std::fmod(get_float(integer), 2) != 0;
  return mpz_tstbit(IntegerView(integer), 0) != 0;
}

Value compute_truncated_quotient(Heap& heap, Value dividend, Value divisor) {
  return divide_integers(heap, std::divides{}, mpz_tdiv_q, dividend, divisor);
}

Value compute_truncated_remainder(Heap& heap, Value dividend, Value divisor) {
  return divide_integers(heap, std::modulus{}, mpz_tdiv_r, dividend, divisor);
}

Value compute_floored_quotient(Heap& heap, Value dividend, Value divisor) {
  const auto divide = [](auto left, auto right) {
    return (left - kComputeModulo(left, right)) / right;
  };
  return divide_integers(heap, divide, mpz_fdiv_q, dividend, divisor);
}

Value compute_floored_remainder(Heap& heap, Value dividend, Value divisor) {
  return divide_integers(heap, kComputeModulo, mpz_fdiv_r, dividend, divisor);
}

Value compute_gcd(Heap& heap, Value left, Value right) {
  if (!are_fixnums(left, right))
    return combine_integers(heap, apply_within_gcd_limit<mpz_gcd>, left, right);
  return make_integer(heap, std::gcd(left.get_fixnum(), right.get_fixnum()));
}

Value compute_lcm(Heap& heap, Value left, Value right) {
  return combine_integers(heap, apply_within_gcd_limit<mpz_lcm>, left, right);
}

Value compute_bitwise_and(Heap& heap, Value left, Value right) {
  return combine_bits(heap, std::bit_and{}, mpz_and, left, right);
}

Value compute_bitwise_or(Heap& heap, Value left, Value right) {
  return combine_bits(heap, std::bit_or{}, mpz_ior, left, right);
}

Value compute_bitwise_xor(Heap& heap, Value left, Value right) {
  return combine_bits(heap, std::bit_xor{}, mpz_xor, left, right);
}

Value complement_bits(Heap& heap, Value integer) {
  return compute_bitwise_xor(heap, integer, Value::from_fixnum(-1));
}

Value shift_bits(Heap& heap, Value integer, int64_t count) {
  if (integer.is_fixnum()) {
    const int64_t number = integer.get_fixnum();
    if (count <= 0) return Value::from_fixnum(number >> std::min<int64_t>(-count, 63));
    if (number == 0) return integer;
    if (count < 63 && number << count >> count == number) {
      return make_integer(heap, number << count);
    }
  }
  if (WideInteger wide = 0; count <= 0 && load_wide_integer(integer, wide)) {
    return make_wide_integer(heap, wide >> std::min<int64_t>(-count, 127));
  }
  const IntegerView view(integer);
  check_integer_size(static_cast<double>(view.get_bit_count()) + static_cast<double>(count));
  ScratchInteger result;
  (count < 0 ? mpz_fdiv_q_2exp : mpz_mul_2exp)(result, view, std::abs(count));
  return import_integer(heap, result);
}

size_t count_one_bits(Heap& heap, Value integer) {
  return mpz_popcount(IntegerView(remove_sign_bits(heap, integer)));
}

size_t count_significant_bits(Heap& heap, Value integer) {
  const IntegerView magnitude(remove_sign_bits(heap, integer));
  return mpz_size(magnitude) == 0 ? 0 : magnitude.get_bit_count();
}

}  // namespace alate
