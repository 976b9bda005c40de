#pragma once

#include <cfloat>

#include "math/arithmetic.h"
#include "math/tables.h"

namespace alate::math {

// kLn2High has 32 significant bits, so its products with exponents and table indexes are exact.
inline constexpr double kLn2High = 0x1.62e42feep-1;
inline constexpr double kLn2Low = 0x1.a39ef35793c76p-33;
inline constexpr double kInverseLn2 = 0x1.71547652b82fep0;

/// exp(x) = from_bits(scale_bits) * (1 + excess). The exponent field of the scale may have wrapped.
template <typename Real>
struct ScaledExponential {
  WordOf<Real> scale_bits;
  Real excess;

  /// Returns the value multiplied by 2^exponent_offset.
  ALATE_KERNEL Real evaluate(int64_t exponent_offset) const {
    const Real scale = from_bits(scale_bits + (static_cast<uint64_t>(exponent_offset) << 52));
    return scale + scale * excess;
  }
};

template <bool HasLow, typename Real, typename Lookup = DirectLookup>
ALATE_KERNEL ScaledExponential<Real> reduce_exponential(Real high, Real low, Lookup lookup = {}) {
  const Real shifted = high * (512 * kInverseLn2) + kRoundingShift;
  const auto step_bits = to_bits(shifted);
  const Real steps = shifted - kRoundingShift;
  Real r = add_exact_product(steps, -kLn2High / 512, high) - steps * (kLn2Low / 512);
  if constexpr (HasLow) r = r + low;
  const auto row = lookup.load_row(kExpTable, step_bits % 512);
  const Real power = row[0];
  const Real relative_error = row[1];
  const Real square = r * r;
  return {to_bits(power) + (step_bits >> 9 << 52),
          (relative_error + r) + square * ((0.5 + r * (1.0 / 6)) + square * (1.0 / 24))};
}

struct ExpKernel {
  ALATE_KERNEL static auto accepts(auto x) { return get_magnitude(x) < 650; }

  template <typename Real, typename Lookup = DirectLookup>
  ALATE_KERNEL static Real evaluate(Real x, Lookup lookup = {}) {
    return reduce_exponential<false>(x, Real{}, lookup).evaluate(0);
  }
};

/// exp(high + low).
struct ExtendedExpKernel {
  ALATE_KERNEL static auto accepts(auto high, auto /*low*/) { return ExpKernel::accepts(high); }

  template <typename Real>
  ALATE_KERNEL static Real evaluate(Real high, Real low) {
    return reduce_exponential<true>(high, low).evaluate(0);
  }
};

/// log(x) = leading + trailing + log(1 + r), where r is exact and |r| <= 2^-8.
template <typename Real>
struct ReducedLogarithm {
  Real leading;
  Real trailing;
  Real r;
};

/// Reads only the bits of `x`, whose exponent field may have wrapped.
template <typename Real>
ALATE_KERNEL ReducedLogarithm<Real> reduce_logarithm(Real x, auto lookup) {
  constexpr uint64_t kExponentMask = uint64_t{0xfff} << 52;
  const auto offset = to_bits(x) - to_bits(0.6875);
  const auto row = lookup.load_row(kLogTable, (offset >> 44) % 256);
  const Real inverse = row[0];
  const Extended<Real> logarithm = {row[1], row[2]};
  const Real exponent = extract_exponent(offset);
  const Extended<Real> z = split_significand(from_bits(to_bits(x) - (offset & kExponentMask)));
  return {add_exact_product(exponent, kLn2High, logarithm.high), exponent * kLn2Low + logarithm.low,
          add_exact_product(z.low, inverse, add_exact_product(z.high, inverse, -1.0))};
}

/// Taylor coefficients of log(1 + r), from r^2.
inline constexpr double kLogSeries[] = {-1.0 / 2, 1.0 / 3, -1.0 / 4, 1.0 / 5,
                                        -1.0 / 6, 1.0 / 7, -1.0 / 8};

struct LogKernel {
  ALATE_KERNEL static auto accepts(auto x) {
    return to_bits(x) - to_bits(DBL_MIN) <= to_bits(DBL_MAX) - to_bits(DBL_MIN);
  }

  template <typename Real, typename Lookup = DirectLookup>
  ALATE_KERNEL static Real evaluate(Real x, Lookup lookup = {}) {
    const auto [leading, trailing, r] = reduce_logarithm(x, lookup);
    const Extended<Real> sum = add_ordered(leading, r);
    return sum.high + ((sum.low + trailing) + r * r * evaluate_polynomial<6>(kLogSeries, r));
  }
};

/// exponent * log(base), whose exponential is the power. A square is not accepted, because it is
/// computed by one multiplication.
struct PowerLogarithmKernel {
  ALATE_KERNEL static auto accepts(auto base, auto exponent) {
    return exponent != 2 && LogKernel::accepts(base) && get_magnitude(exponent) < 0x1p64;
  }

  template <typename Real, typename Lookup = DirectLookup>
  ALATE_KERNEL static Extended<Real> evaluate(Real base, Real exponent, Lookup lookup = {}) {
    const auto [leading, trailing, r] = reduce_logarithm(base, lookup);
    const Extended<Real> parts = split_significand(r);
    const Extended<Real> linear = add_ordered(leading, r);
    const Extended<Real> quadratic = add_ordered(linear.high, -0.5 * parts.high * parts.high);
    const Real remainder = (trailing + linear.low) +
                           (quadratic.low - 0.5 * parts.low * (r + parts.high)) +
                           r * r * r * evaluate_polynomial<6, 1>(kLogSeries, r);
    const Real log_high = split_significand(quadratic.high + remainder).high;
    const Real log_low = (quadratic.high - log_high) + remainder;
    const Extended<Real> y = split_significand(exponent);
    return {y.high * log_high, y.low * log_high + exponent * log_low};
  }
};

}  // namespace alate::math
