#include "data/integers.h"

#include <cmath>
#include <functional>
#include <numeric>

#include "data/bignum.h"
#include "value/error.h"

namespace alate {
namespace {

using IntegerOperation = void (*)(mpz_ptr, mpz_srcptr, mpz_srcptr);

bool are_fixnums(Value left, Value right) { return left.is_fixnum() && right.is_fixnum(); }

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

Value divide_integers(Heap& heap, auto divide_fixnums, IntegerOperation divide_bignums,
                      Value dividend, Value divisor) {
  if (are_fixnums(dividend, divisor) && divisor.get_fixnum() != 0) {
    return make_integer(heap, divide_fixnums(dividend.get_fixnum(), divisor.get_fixnum()));
  }
  if (is_zero(divisor)) throw_division_by_zero();
  return combine_integers(heap, divide_bignums, dividend, divisor);
}

int64_t compute_fixnum_modulo(int64_t dividend, int64_t divisor) {
  const int64_t remainder = dividend % divisor;
  return remainder != 0 && (remainder ^ divisor) < 0 ? remainder + divisor : remainder;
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

Value remove_sign_bits(Heap& heap, Value integer) {
  return is_negative(integer) ? complement_bits(heap, integer) : integer;
}

}  // namespace

Value round_number(Heap& heap, Value number, Rounding rounding) {
  if (is_exact_integer(number)) return number;
  if (!is_ratio(number)) return heap.make_float(round_float(convert_to_double(number), rounding));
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
  const auto divide_fixnums = [](int64_t left, int64_t right) {
    return (left - compute_fixnum_modulo(left, right)) / right;
  };
  return divide_integers(heap, divide_fixnums, mpz_fdiv_q, dividend, divisor);
}

Value compute_floored_remainder(Heap& heap, Value dividend, Value divisor) {
  return divide_integers(heap, compute_fixnum_modulo, mpz_fdiv_r, dividend, divisor);
}

Value compute_gcd(Heap& heap, Value left, Value right) {
  if (!are_fixnums(left, right)) return combine_integers(heap, mpz_gcd, left, right);
  return make_integer(heap, std::gcd(left.get_fixnum(), right.get_fixnum()));
}

Value compute_lcm(Heap& heap, Value left, Value right) {
  return combine_integers(heap, mpz_lcm, left, right);
}

Value compute_bitwise_and(Heap& heap, Value left, Value right) {
  if (are_fixnums(left, right)) return Value::from_bits(left.get_bits() & right.get_bits());
  return combine_exact_integers(heap, mpz_and, left, right);
}

Value compute_bitwise_or(Heap& heap, Value left, Value right) {
  if (are_fixnums(left, right)) return Value::from_bits(left.get_bits() | right.get_bits());
  return combine_exact_integers(heap, mpz_ior, left, right);
}

Value compute_bitwise_xor(Heap& heap, Value left, Value right) {
  if (are_fixnums(left, right)) return Value::from_bits(left.get_bits() ^ right.get_bits());
  return combine_exact_integers(heap, mpz_xor, left, right);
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
