#include "data/bignum.h"

#include <cmath>
#include <cstring>
#include <limits>

#include "data/errors.h"
#include "value/call_limits.h"

namespace alate {
namespace {

constexpr int kMaxRetainedLimbCount = 4096;

struct SpareInteger {
  SpareInteger() { mpz_init(integer); }
  ~SpareInteger() { mpz_clear(integer); }
  mpz_t integer;
};

thread_local SpareInteger spare;

}  // namespace

IntegerView::IntegerView(Value integer) {
  if (integer.is_fixnum()) {
    fixnum_magnitude_ = std::abs(integer.get_fixnum());
    mpz_roinit_n(integer_, &fixnum_magnitude_, integer.get_fixnum() < 0 ? -1 : 1);
    return;
  }
  if (!is_bignum(integer)) throw_type_error("an exact integer", integer);
  check_cancellation();  // One GMP call is bounded by kMaxIntegerBits, but a builtin may make many.
  const Header header = get_header(integer);
  const auto limb_count = static_cast<mp_size_t>(header.get_length() / sizeof(mp_limb_t));
  mpz_roinit_n(integer_, reinterpret_cast<const mp_limb_t*>(integer.get_address() + 1),
               header.has_flag(Header::kNegativeFlag) ? -limb_count : limb_count);
}

RationalView::RationalView(Value number)
    : numerator_(get_numerator(number)), denominator_(get_denominator(number)) {
  *mpq_numref(rational_) = *static_cast<mpz_srcptr>(numerator_);
  *mpq_denref(rational_) = *static_cast<mpz_srcptr>(denominator_);
}

ScratchInteger::ScratchInteger() {
  mpz_init(integer_);
  std::swap(*integer_, *spare.integer);
}

ScratchInteger::~ScratchInteger() {
  if (integer_->_mp_alloc <= kMaxRetainedLimbCount) std::swap(*integer_, *spare.integer);
  mpz_clear(integer_);
}

void check_integer_size(double bit_count) {
  if (bit_count <= kMaxIntegerBits) return;
  throw SchemeError(ErrorKind::kLimit,
                    fmt::format("an exact result of {:.4g} bits exceeds the limit of {} bits",
                                bit_count, kMaxIntegerBits));
}

void check_gcd_size(mpz_srcptr left, mpz_srcptr right) {
  const size_t bit_count = std::min(mpz_size(left), mpz_size(right)) * GMP_NUMB_BITS;
  if (bit_count <= kMaxGcdBits) return;
  throw SchemeError(
      ErrorKind::kLimit,
      fmt::format("a ratio or common divisor of {}-bit integers exceeds the limit of {} bits",
                  bit_count, kMaxGcdBits));
}

Value import_integer(Heap& heap, mpz_srcptr integer) {
  const size_t limb_count = mpz_size(integer);
  if (limb_count <= 1 && mpz_fits_slong_p(integer) && Value::fits_fixnum(mpz_get_si(integer))) {
    return Value::from_fixnum(mpz_get_si(integer));
  }
  check_integer_size(limb_count * GMP_NUMB_BITS);
  const Value bignum = heap.allocate_object(ObjectType::kBignum, limb_count * sizeof(mp_limb_t));
  Value* words = bignum.get_address();
  std::memcpy(static_cast<void*>(words + 1), mpz_limbs_read(integer),
              limb_count * sizeof(mp_limb_t));
  if (mpz_sgn(integer) < 0) words[0] = get_header(bignum).add_flags(Header::kNegativeFlag);
  heap.charge_fuel(limb_count);
  return bignum;
}

Value import_rational(Heap& heap, mpq_srcptr rational) {
  const Value numerator = import_integer(heap, mpq_numref(rational));
  if (mpz_cmp_ui(mpq_denref(rational), 1) == 0) return numerator;
  charge_for_integer(heap, mpq_denref(rational));
  return heap.make_object(ObjectType::kRatio,
                          {numerator, import_integer(heap, mpq_denref(rational))});
}

double round_rational_to_double(mpq_srcptr rational) {
  using Limits = std::numeric_limits<double>;
  constexpr int kMinUnitExponent = Limits::min_exponent - Limits::digits;
  if (mpq_sgn(rational) == 0) return 0;

  // Scales the quotient to 56 or 57 bits, with any remainder folded into the lowest one.
  const int scale = 56 + static_cast<int>(mpz_sizeinbase(mpq_denref(rational), 2)) -
                    static_cast<int>(mpz_sizeinbase(mpq_numref(rational), 2));
  ScratchInteger dividend;
  ScratchInteger divisor;
  mpz_mul_2exp(dividend, mpq_numref(rational), std::max(scale, 0));
  mpz_mul_2exp(divisor, mpq_denref(rational), std::max(-scale, 0));
  mpz_tdiv_qr(dividend, divisor, dividend, divisor);
  const uint64_t quotient = mpz_get_ui(dividend) | (mpz_size(divisor) != 0);

  const int bit_count = static_cast<int>(std::bit_width(quotient));
  const int excess_bits =
      std::min(std::max(bit_count - Limits::digits, kMinUnitExponent + scale), 60);
  const uint64_t half = uint64_t{1} << (excess_bits - 1);
  const uint64_t significand = (quotient + half - 1 + (quotient >> excess_bits & 1)) >> excess_bits;
  return mpq_sgn(rational) * std::ldexp(static_cast<double>(significand), excess_bits - scale);
}

}  // namespace alate
