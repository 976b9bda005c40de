#include "data/arithmetic.h"

#include <cfenv>
#include <cmath>
#include <functional>

#include "data/bignum.h"
#include "data/differentiated_arithmetic.h"
#include "data/fraction.h"
#include "value/error.h"

namespace alate {
namespace {

/// `denominator` must not be zero.
Value make_fraction(Heap& heap, int64_t numerator, int64_t denominator) {
  const Fraction reduced = denominator < 0 ? reduce_fraction(-numerator, -denominator)
                                           : reduce_fraction(numerator, denominator);
  const Value reduced_numerator = make_integer(heap, reduced.numerator);
  if (reduced.denominator == 1) return reduced_numerator;
  return heap.make_object(ObjectType::kRatio,
                          {reduced_numerator, make_integer(heap, reduced.denominator)});
}

bool is_fixnum_exact_in_double(Value number) {
  return number.is_fixnum() && std::abs(number.get_fixnum()) <= int64_t{1} << 53;
}

/// Returns false unless the operands and their product are fixnums.
bool multiply_fixnums(Value left, Value right, int64_t& product) {
  return left.is_fixnum() && right.is_fixnum() &&
         !__builtin_mul_overflow(left.get_fixnum(), right.get_fixnum(), &product) &&
         Value::fits_fixnum(product);
}

/// Returns (`a` / `b`) * (`c` / `d`) if fixnum arithmetic suffices, else kAbsent.
Value multiply_small_fractions(Heap& heap, Value a, Value b, Value c, Value d) {
  int64_t numerator = 0;
  int64_t denominator = 0;
  if (!multiply_fixnums(a, c, numerator) || !multiply_fixnums(b, d, denominator)) return kAbsent;
  return make_fraction(heap, numerator, denominator);
}

/// Two exact numbers over one denominator.
struct CommonFractions {
  int64_t left_numerator = 0;
  int64_t right_numerator = 0;
  int64_t denominator = 0;

  /// Returns false unless fixnum arithmetic suffices.
  bool load_numbers(Value left, Value right) {
    return multiply_fixnums(get_numerator(left), get_denominator(right), left_numerator) &&
           multiply_fixnums(get_numerator(right), get_denominator(left), right_numerator) &&
           multiply_fixnums(get_denominator(left), get_denominator(right), denominator);
  }
};

mpz_srcptr get_longer_part(mpq_srcptr rational) {
  return mpz_size(mpq_numref(rational)) > mpz_size(mpq_denref(rational)) ? mpq_numref(rational)
                                                                         : mpq_denref(rational);
}

template <auto kRationalOperation>
[[gnu::noinline]] Value combine_rationals(Heap& heap, Value left, Value right) {
  check_number(left);
  check_number(right);
  const RationalView left_view(left);
  const RationalView right_view(right);
  check_gcd_size(get_longer_part(left_view), get_longer_part(right_view));
  ScratchRational result;
  kRationalOperation(result, left_view, right_view);
  return import_rational(heap, result);
}

template <auto kIntegerOperation, auto kRationalOperation>
[[gnu::noinline]] Value combine_with_gmp(Heap& heap, Value left, Value right) {
  if (!is_exact_integer(left) || !is_exact_integer(right)) {
    return combine_rationals<kRationalOperation>(heap, left, right);
  }
  ScratchInteger result;
  kIntegerOperation(result, IntegerView(left), IntegerView(right));
  return import_integer(heap, result);
}

/// Returns the sign of an exact `number`, and a float unchanged.
double convert_to_sign_if_exact(Value number) {
  if (is_float(number)) return get_float(number);
  return is_negative(number) ? -1 : 1;
}

/// At least one operand is a float. An exact one is rounded first, unless that would lose it.
template <typename Operation, auto kExactOperation>
Value combine_inexactly(Heap& heap, Value left, Value right) {
  const double left_number = convert_to_double(left);
  const double right_number = convert_to_double(right);
  const bool is_left_exact = !is_float(left);
  if (std::isnormal(is_left_exact ? left_number : right_number) ||
      !exceeds_double_range(is_left_exact ? left : right)) {
    return heap.make_float(Operation()(left_number, right_number));
  }
  const double inexact = is_left_exact ? right_number : left_number;
  constexpr bool kIsMultiplicative = Operation()(1.0, 1.0) == 1;
  if (!std::isfinite(inexact) || (kIsMultiplicative && inexact == 0)) {
    return heap.make_float(
        Operation()(convert_to_sign_if_exact(left), convert_to_sign_if_exact(right)));
  }
  return heap.make_float(convert_to_double(combine_rationals<kExactOperation>(
      heap, convert_to_exact(heap, left), convert_to_exact(heap, right))));
}

template <typename Operation, auto kIntegerOperation, auto kRationalOperation>
Value add_or_subtract(Heap& heap, Value left, Value right) {
  constexpr Operation kCombine;
  WideInteger wide_left = 0;
  WideInteger wide_right = 0;
  if (load_wide_integer(left, wide_left) && load_wide_integer(right, wide_right)) {
    return make_wide_integer(heap, kCombine(wide_left, wide_right));
  }
  if (is_float(left) || is_float(right)) {
    return combine_inexactly<Operation, kRationalOperation>(heap, left, right);
  }
  if (CommonFractions common; common.load_numbers(left, right)) {
    return make_fraction(heap, kCombine(common.left_numerator, common.right_numerator),
                         common.denominator);
  }
  return combine_with_gmp<kIntegerOperation, kRationalOperation>(heap, left, right);
}

/// Unlike `<=>`, sets the invalid-operation flag for a NaN. Sorting depends on the flag.
std::partial_ordering compare_floats(double left, double right) {
  if (std::isunordered(left, right)) std::feraiseexcept(FE_INVALID);
  return left <=> right;
}

std::partial_ordering compare_float_with_exact(double left, Value right) {
  if (is_fixnum_exact_in_double(right)) {
    return compare_floats(left, static_cast<double>(right.get_fixnum()));
  }
  if (!std::isfinite(left)) return compare_floats(left, 0.0);
  ScratchRational exact_left;
  mpq_set_d(exact_left, left);
  return mpq_cmp(exact_left, RationalView(right)) <=> 0;
}

}  // namespace

bool is_integer(Value value) {
  if (!is_float(value)) return is_exact_integer(value);
  const double number = get_float(value);
  return std::isfinite(number) && std::trunc(number) == number;
}

Value make_integer(Heap& heap, int64_t number) {
  return Value::fits_fixnum(number) ? Value::from_fixnum(number) : make_wide_integer(heap, number);
}

Value make_unsigned_integer(Heap& heap, uint64_t number) { return make_wide_integer(heap, number); }

std::optional<int64_t> convert_to_int64(Value value) {
  if (value.is_fixnum()) return value.get_fixnum();
  if (!is_bignum(value) || !mpz_fits_slong_p(IntegerView(value))) return std::nullopt;
  return mpz_get_si(IntegerView(value));
}

std::optional<uint64_t> convert_to_uint64(Value value) {
  if (value.is_fixnum() && value.get_fixnum() >= 0) return value.get_fixnum();
  if (!is_bignum(value) || !mpz_fits_ulong_p(IntegerView(value))) return std::nullopt;
  return mpz_get_ui(IntegerView(value));
}

double convert_object_to_double(Value number) {
  check_number(number);
  if (is_float(number)) return get_float(number);
  const Value numerator = get_numerator(number);
  const Value denominator = get_denominator(number);
  if (is_fixnum_exact_in_double(numerator) && is_fixnum_exact_in_double(denominator)) {
    return static_cast<double>(numerator.get_fixnum()) /
           static_cast<double>(denominator.get_fixnum());
  }
  return round_rational_to_double(RationalView(number));
}

double convert_to_probability(Value number) {
  const double probability = convert_to_double(number);
  if (probability >= 0 && probability <= 1) return probability;
  throw_type_error("a probability in [0, 1]", number);
}

Value convert_to_exact(Heap& heap, Value number) {
  check_number(number);
  if (!is_float(number)) return number;
  const double value = get_float(number);
  if (!std::isfinite(value)) throw_type_error("a finite number", number);
  if (std::abs(value) < 0x1p62 && static_cast<double>(static_cast<int64_t>(value)) == value) {
    return Value::from_fixnum(static_cast<int64_t>(value));
  }
  ScratchRational result;
  mpq_set_d(result, value);
  return import_rational(heap, result);
}

Value add_numbers(Heap& heap, Value left, Value right) {
  if (needs_derivative(heap, left, right)) return add_differentiated(heap, left, right);
  return add_or_subtract<std::plus<>, mpz_add, mpq_add>(heap, left, right);
}

Value subtract_numbers(Heap& heap, Value left, Value right) {
  if (needs_derivative(heap, left, right)) return subtract_differentiated(heap, left, right);
  return add_or_subtract<std::minus<>, mpz_sub, mpq_sub>(heap, left, right);
}

Value multiply_numbers(Heap& heap, Value left, Value right) {
  if (needs_derivative(heap, left, right)) return multiply_differentiated(heap, left, right);
  if (is_float(left) || is_float(right)) {
    return combine_inexactly<std::multiplies<>, mpq_mul>(heap, left, right);
  }
  WideInteger wide_left = 0;
  WideInteger wide_right = 0;
  if (load_wide_integer(left, wide_left) && load_wide_integer(right, wide_right) &&
      (get_magnitude(wide_left) | get_magnitude(wide_right)) >> 64 == 0) {
    return make_wide_integer(heap, get_magnitude(wide_left) * get_magnitude(wide_right),
                             (wide_left < 0) != (wide_right < 0));
  }
  const Value product = multiply_small_fractions(heap, get_numerator(left), get_denominator(left),
                                                 get_numerator(right), get_denominator(right));
  if (product != kAbsent) return product;
  if (is_bignum(left) && is_bignum(right)) {
    check_integer_size(IntegerView(left).get_bit_count() + IntegerView(right).get_bit_count() - 1);
    charge_for_integer(heap, IntegerView(left));
  }
  return combine_with_gmp<mpz_mul, mpq_mul>(heap, left, right);
}

Value divide_numbers(Heap& heap, Value left, Value right) {
  if (right == Value::from_fixnum(0)) throw_division_by_zero();
  if (needs_derivative(heap, left, right)) return divide_differentiated(heap, left, right);
  if (is_float(left) || is_float(right)) {
    return combine_inexactly<std::divides<>, mpq_div>(heap, left, right);
  }
  const Value quotient = multiply_small_fractions(heap, get_numerator(left), get_denominator(left),
                                                  get_denominator(right), get_numerator(right));
  return quotient != kAbsent ? quotient : combine_rationals<mpq_div>(heap, left, right);
}

Value negate_number(Heap& heap, Value number) {
  if (is_float(number)) return heap.make_float(-get_float(number));
  if (needs_derivative(heap, number, number)) return negate_differentiated(heap, number);
  return subtract_numbers(heap, Value::from_fixnum(0), number);
}

Value select_minimum(Heap& heap, Value left, Value right) {
  if (needs_derivative(heap, left, right))
    return select_differentiated(heap, select_minimum, left, right);
  if (!is_float(left) && !is_float(right)) {
    return std::is_lt(compare_numbers(right, left)) ? right : left;
  }
  const double second = convert_to_double(right);
  const double minimum = std::min(convert_to_double(left), second);
  return heap.make_float(std::isnan(second) ? second : minimum);
}

Value select_maximum(Heap& heap, Value left, Value right) {
  if (needs_derivative(heap, left, right))
    return select_differentiated(heap, select_maximum, left, right);
  if (!is_float(left) && !is_float(right)) {
    return std::is_gt(compare_numbers(right, left)) ? right : left;
  }
  const double second = convert_to_double(right);
  const double maximum = std::max(convert_to_double(left), second);
  return heap.make_float(std::isnan(second) ? second : maximum);
}

std::partial_ordering compare_numbers(Value left, Value right) {
  if (left.is_fixnum() && right.is_fixnum()) return left.get_fixnum() <=> right.get_fixnum();
  if (is_float(left) && is_float(right)) return compare_floats(get_float(left), get_float(right));
  check_number(left);
  check_number(right);
  if (is_float(left)) return compare_float_with_exact(get_float(left), right);
  // NOLINTNEXTLINE(modernize-use-nullptr): `0 <=> order` reverses the order.
  if (is_float(right)) return 0 <=> compare_float_with_exact(get_float(right), left);
  if (CommonFractions common; common.load_numbers(left, right)) {
    return common.left_numerator <=> common.right_numerator;
  }
  return mpq_cmp(RationalView(left), RationalView(right)) <=> 0;
}

void throw_division_by_zero() { throw SchemeError("division by zero"); }

}  // namespace alate
