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

/// Throws a limit error if `bit_count` exceeds kMaxIntegerBits.
void check_integer_size(double bit_count);

/// Charges fuel for a multiplication, division or conversion of `integer`.
inline void charge_for_integer(Heap& heap, mpz_srcptr integer) {
  heap.charge_fuel(8 * mpz_size(integer));
}

/// Rounds to nearest, with ties to even.
double round_rational_to_double(mpq_srcptr rational);

}  // namespace alate
