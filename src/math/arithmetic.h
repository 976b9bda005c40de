#pragma once

#include <bit>

#include "math/table_lookup.h"

// Error-free transformations and polynomial evaluation for the kernels. None of them uses FMA.
//
// A kernel is a struct with two templates over Real. `accepts` tests whether the arguments are in
// the function's common domain, and `evaluate` requires that they are, in every lane.
// If it has one table lookup, `evaluate` takes the kind of lookup as a last argument.
namespace alate::math {

/// The unevaluated sum `high + low`.
template <typename Real>
struct Extended {
  Real high;
  Real low;
};
using DoubleDouble = Extended<double>;

/// Adding this constant to |x| < 2^51 rounds x to an integer, held in the low bits of the sum.
inline constexpr double kRoundingShift = 0x1.8p52;

template <typename Real>
ALATE_KERNEL Extended<Real> select_extended(auto condition, Extended<Real> if_true,
                                            Extended<Real> if_false) {
  return {select_lanes(condition, if_true.high, if_false.high),
          select_lanes(condition, if_true.low, if_false.low)};
}

/// Splits `x` exactly into its leading 26 significant bits and the remainder.
template <typename Real>
ALATE_KERNEL Extended<Real> split_significand(Real x) {
  const Real high = from_bits(to_bits(x) & (~uint64_t{0} << 27));
  return {high, x - high};
}

/// Exact sum, provided that `larger` is a multiple of the unit in the last place of `smaller`.
template <typename Real>
ALATE_KERNEL Extended<Real> add_ordered(Real larger, Real smaller) {
  const Real sum = larger + smaller;
  return {sum, (larger - sum) + smaller};
}

/// Product with a relative error below 2^-100, barring overflow and underflow.
template <typename Real>
ALATE_KERNEL Extended<Real> multiply_extended(Real left, Real right) {
  const Extended<Real> a = split_significand(left);
  const Extended<Real> b = split_significand(right);
  const Real product = left * right;
  return {product, ((a.high * b.high - product) + a.high * b.low + a.low * b.high) + a.low * b.low};
}

/// Evaluates `Count` coefficients by Estrin's scheme. The constant term is at index `First`.
template <size_t Count, size_t First = 0, typename Real>
ALATE_KERNEL auto evaluate_polynomial(const auto& coefficients, Real x) {
  if constexpr (Count == 1) {
    return coefficients[First];
  } else {
    constexpr size_t kHalf = std::bit_floor(Count - 1);
    Real power = x;
#pragma GCC unroll 4
    for (size_t degree = 1; degree < kHalf; degree *= 2) power = power * power;
    return evaluate_polynomial<kHalf, First>(coefficients, x) +
           power * evaluate_polynomial<Count - kHalf, First + kHalf>(coefficients, x);
  }
}

/// Adds the constant term last, so that only one rounding error has the magnitude of the result.
template <size_t Count, typename Real>
ALATE_KERNEL Real evaluate_series(const auto& coefficients, Real x) {
  return coefficients[0] + x * evaluate_polynomial<Count - 1, 1>(coefficients, x);
}

}  // namespace alate::math
