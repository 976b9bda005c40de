#pragma once

#include <gmp.h>

#include "data/arithmetic.h"

// The bridge between exact numbers and GMP, for the numeric files of this directory.

namespace alate {

/// A read-only GMP view of an exact integer. Throws a type error for any other value.
class IntegerView {
 public:
  explicit IntegerView(Value integer);
  IntegerView(const IntegerView&) = delete;
  IntegerView& operator=(const IntegerView&) = delete;

  operator mpz_srcptr() const { return integer_; }
  size_t get_bit_count() const { return mpz_sizeinbase(integer_, 2); }

 private:
  mp_limb_t fixnum_magnitude_ = 0;
  mpz_t integer_;
};

/// A read-only GMP view of an exact number.
class RationalView {
 public:
  explicit RationalView(Value number);
  operator mpq_srcptr() const { return rational_; }

 private:
  IntegerView numerator_;
  IntegerView denominator_;
  mpq_t rational_;
};

/// A GMP integer that receives a result. Its initial value is unspecified, because each thread
/// reuses the storage of the last one.
class ScratchInteger {
 public:
  ScratchInteger();
  ScratchInteger(const ScratchInteger&) = delete;
  ScratchInteger& operator=(const ScratchInteger&) = delete;
  ~ScratchInteger();

  operator mpz_ptr() { return integer_; }

 private:
  mpz_t integer_;
};

class ScratchRational {
 public:
  ScratchRational() { mpq_init(rational_); }
  ScratchRational(const ScratchRational&) = delete;
  ScratchRational& operator=(const ScratchRational&) = delete;
  ~ScratchRational() { mpq_clear(rational_); }

  operator mpq_ptr() { return rational_; }

 private:
  mpq_t rational_;
};

/// Each returns the canonical Value. `rational` must be in lowest terms.
Value import_integer(Heap& heap, mpz_srcptr integer);
Value import_rational(Heap& heap, mpq_srcptr rational);

/// Integers of up to two limbs bypass GMP, whose fixed cost is several times the arithmetic. Hash
/// functions and random number generators produce them at every step.
using WideInteger = __int128;
using WideMagnitude = unsigned __int128;

/// Returns false unless `value` is an exact integer whose magnitude is below 2^126.
inline bool load_wide_integer(Value value, WideInteger& result) {
  result = value.get_fixnum();
  if (value.is_fixnum()) return true;
  if (!is_bignum(value) || get_header(value).get_length() > sizeof(result)) return false;
  const bool has_two_limbs = get_header(value).get_length() == sizeof(result);
  const uint64_t high_limb = has_two_limbs ? load_slot(value, 1).get_bits() : 0;
  if (high_limb >> 62 != 0) return false;
  result = WideInteger{high_limb} << 64 | load_slot(value, 0).get_bits();
  if (get_header(value).has_flag(Header::kNegativeFlag)) result = -result;
  return true;
}

inline WideMagnitude get_magnitude(WideInteger number) { return number < 0 ? -number : number; }

inline Value make_wide_integer(Heap& heap, WideMagnitude magnitude, bool is_negative) {
  const auto low_limb = static_cast<uint64_t>(magnitude);
  const auto high_limb = static_cast<uint64_t>(magnitude >> 64);
  if (magnitude <= uint64_t{Value::kMaxFixnum} + is_negative) {
    return Value::from_fixnum(static_cast<int64_t>(is_negative ? -low_limb : low_limb));
  }
  const Value bignum =
      heap.allocate_object(ObjectType::kBignum, (high_limb == 0 ? 1 : 2) * sizeof(mp_limb_t));
  initialize_slot(bignum, 0, Value::from_bits(low_limb));
  if (high_limb != 0) initialize_slot(bignum, 1, Value::from_bits(high_limb));
  if (is_negative) *bignum.get_address() = get_header(bignum).add_flags(Header::kNegativeFlag);
  return bignum;
}

inline Value make_wide_integer(Heap& heap, WideInteger number) {
  return make_wide_integer(heap, get_magnitude(number), number < 0);
}

/// Throws a limit error if `bit_count` exceeds kMaxIntegerBits.
void check_integer_size(double bit_count);

/// Throws a limit error if both integers have more than kMaxGcdBits.
void check_gcd_size(mpz_srcptr left, mpz_srcptr right);

/// Charges fuel for a multiplication, division or conversion of `integer`.
inline void charge_for_integer(Heap& heap, mpz_srcptr integer) {
  heap.charge_fuel(8 * mpz_size(integer));
}

/// Rounds to nearest, with ties to even.
double round_rational_to_double(mpq_srcptr rational);

}  // namespace alate
