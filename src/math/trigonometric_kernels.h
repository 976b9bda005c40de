#pragma once

#include <iterator>

#include "math/arithmetic.h"
#include "math/tables.h"

namespace alate::math {

inline constexpr DoubleDouble kPi = {0x1.921fb54442d18p1, 0x1.1a62633145c07p-53};
inline constexpr DoubleDouble kHalfPi = {kPi.high / 2, kPi.low / 2};
// Below this magnitude, sin(x) and tan(x) round to x.
inline constexpr double kTinyAngle = 0x1p-27;

/// The angle index * pi / 128 + high + low, modulo 2 pi, with |high| <= pi / 256.
template <typename Real>
struct ReducedAngle {
  WordOf<Real> index;
  Real high;
  Real low;
};

struct SmallAngleDomain {
  ALATE_KERNEL static auto accepts(auto x) { return get_magnitude(x) < 0x1p13; }
};

/// Cody-Waite reduction, in SmallAngleDomain. The first two parts of pi have 33 significant bits.
template <typename Real>
ALATE_KERNEL ReducedAngle<Real> reduce_small_angle(Real x) {
  const Real shifted = x * (128 / kPi.high) + kRoundingShift;
  const Real steps = shifted - kRoundingShift;
  const Extended<Real> r = add_ordered(x - steps * 0x1.921fb544p-6, steps * -0x1.0b4611a6p-40);
  return {to_bits(shifted), r.high, r.low - steps * 0x1.3198a2e037073p-75};
}

/// Returns the sine of `angle` plus `quarter_turns` * pi / 2.
template <typename Real, typename Lookup = DirectLookup>
ALATE_KERNEL Extended<Real> compute_sine(const ReducedAngle<Real>& angle, uint64_t quarter_turns,
                                         Lookup lookup = {}) {
  static constexpr double kSineSeries[] = {-1.0 / 6, 1.0 / 120, -1.0 / 5040};
  static constexpr double kCosineSeries[] = {-1.0 / 2, 1.0 / 24, -1.0 / 720};
  const auto row = lookup.load_row(kSineTable, (angle.index + 64 * quarter_turns) % 256);
  const Extended<Real> sine = {row[0], row[1]};
  const Extended<Real> cosine_parts = {row[2], row[3]};
  const Real r = angle.high;
  const Real square = r * r;
  const Real cosine = cosine_parts.high + cosine_parts.low;
  const Extended<Real> leading = add_ordered(sine.high, cosine_parts.high * r);
  const Real linear = cosine_parts.low * r + (cosine * angle.low + sine.low);
  const Real curvature = cosine * r * evaluate_polynomial<3>(kSineSeries, square) +
                         sine.high * evaluate_polynomial<3>(kCosineSeries, square);
  return add_ordered(leading.high, (leading.low + linear) + square * curvature);
}

template <typename Real>
ALATE_KERNEL Real compute_tangent(const ReducedAngle<Real>& angle) {
  const Extended<Real> sine = compute_sine(angle, 0);
  const Extended<Real> cosine = compute_sine(angle, 1);
  const Real inverse = 1 / cosine.high;
  const Real quotient = split_significand(sine.high * inverse).high;
  const Extended<Real> divisor = split_significand(cosine.high);
  const Real residual =
      (sine.high - quotient * divisor.high) + (sine.low - quotient * (divisor.low + cosine.low));
  return quotient + residual * inverse;
}

struct SinKernel : SmallAngleDomain {
  template <typename Real, typename Lookup = DirectLookup>
  ALATE_KERNEL static Real evaluate(Real x, Lookup lookup = {}) {
    const Real sine = compute_sine(reduce_small_angle(x), 0, lookup).high;
    return select_lanes(get_magnitude(x) < kTinyAngle, x, sine);
  }
};

struct CosKernel : SmallAngleDomain {
  template <typename Real, typename Lookup = DirectLookup>
  ALATE_KERNEL static Real evaluate(Real x, Lookup lookup = {}) {
    return compute_sine(reduce_small_angle(x), 1, lookup).high;
  }
};

struct TanKernel : SmallAngleDomain {
  template <typename Real>
  ALATE_KERNEL static Real evaluate(Real x) {
    const Real tangent = compute_tangent(reduce_small_angle(x));
    return select_lanes(get_magnitude(x) < kTinyAngle, x, tangent);
  }
};

template <typename Real>
ALATE_KERNEL Extended<Real> subtract_angles(DoubleDouble larger, Extended<Real> smaller) {
  const Extended<Real> difference = add_ordered(broadcast_lanes<Real>(larger.high), -smaller.high);
  return {difference.high, difference.low + (larger.low - smaller.low)};
}

template <typename Real>
ALATE_KERNEL Real round_angle(Extended<Real> angle) {
  return angle.high + angle.low;
}

/// Returns atan(y / x) for 0 <= y <= x, with x far from overflow and underflow.
template <typename Real>
ALATE_KERNEL Extended<Real> compute_octant_angle(Real y, Real x) {
  static constexpr double kSeries[] = {-1.0 / 3, 1.0 / 5, -1.0 / 7, 1.0 / 9, -1.0 / 11, 1.0 / 13};
  const Real ratio = y / x;
  const auto is_small = ratio < 1.0 / 16;
  Extended<Real> small_angle{};
  if (get_lane_mask(is_small) != 0) {
    const Real square = ratio * ratio;
    small_angle = {ratio, ratio * square * evaluate_polynomial<6>(kSeries, square)};
    if (are_all_true(is_small)) return small_angle;
  }
  const Real shifted = ratio + kRoundingShift / 64;
  const Real center = shifted - kRoundingShift / 64;
  const auto row = DirectLookup::load_row(kAtanTable, to_bits(shifted) % 128);
  const Extended<Real> base = {row[0], row[1]};
  const Extended<Real> parts = split_significand(x);
  const Real t = ((y - center * parts.high) - center * parts.low) / (x + center * y);
  return select_extended(
      is_small, small_angle,
      {base.high, t + (base.low + t * (t * t) * evaluate_polynomial<3>(kSeries, t * t))});
}

template <typename Real>
ALATE_KERNEL Extended<Real> compute_quadrant_angle(Real y, Real x) {
  if (are_all_true(y <= x)) return compute_octant_angle(y, x);
  const Extended<Real> angle =
      compute_octant_angle(select_lanes(y <= x, y, x), select_lanes(y <= x, x, y));
  return select_extended(y <= x, angle, subtract_angles(kHalfPi, angle));
}

/// Returns asin(x) for |x| <= 1/2.
template <typename Real>
ALATE_KERNEL Extended<Real> compute_small_asin(Real x) {
  const Real square = x * x;
  return {x, x * square * evaluate_series<std::size(kAsinCoefficients)>(kAsinCoefficients, square)};
}

/// Returns acos(x) = 2 asin(sqrt((1 - x) / 2)) for 1/2 <= x <= 1.
template <typename Real>
ALATE_KERNEL Extended<Real> compute_small_acos(Real x) {
  const Real square = (1 - x) / 2;
  const Real root = compute_square_root(square);
  const Real high = split_significand(root).high;
  const Real low = (square - high * high) / (root + high);
  const Real series = evaluate_series<std::size(kAsinCoefficients)>(kAsinCoefficients, square);
  return {2 * high, select_lanes(x == 1, Real{}, 2 * (low + root * square * series))};
}

/// Combines the formulas of `Function` for |x| <= 1/2 and for 1/2 < |x| <= 1.
template <typename Function>
struct UnitIntervalKernel {
  ALATE_KERNEL static auto accepts(auto x) { return get_magnitude(x) <= 1; }

  template <typename Real>
  ALATE_KERNEL static Real evaluate(Real x) {
    const auto is_small = get_magnitude(x) <= 0.5;
    if (are_all_true(is_small)) return Function::evaluate_small(x);
    return select_lanes(is_small, Function::evaluate_small(x), Function::evaluate_large(x));
  }
};

struct AsinKernel : UnitIntervalKernel<AsinKernel> {
  ALATE_KERNEL static auto evaluate_small(auto x) { return round_angle(compute_small_asin(x)); }
  ALATE_KERNEL static auto evaluate_large(auto x) {
    return copy_sign(round_angle(subtract_angles(kHalfPi, compute_small_acos(get_magnitude(x)))),
                     x);
  }
};

struct AcosKernel : UnitIntervalKernel<AcosKernel> {
  ALATE_KERNEL static auto evaluate_small(auto x) {
    return round_angle(subtract_angles(kHalfPi, compute_small_asin(x)));
  }
  ALATE_KERNEL static auto evaluate_large(auto x) {
    const auto angle = compute_small_acos(get_magnitude(x));
    return round_angle(select_extended(x > 0, angle, subtract_angles(kPi, angle)));
  }
};

struct AtanKernel {
  ALATE_KERNEL static auto accepts(auto x) { return get_magnitude(x) >= 0; }  // False for NaN.

  template <typename Real>
  ALATE_KERNEL static Real evaluate(Real x) {
    return copy_sign(
        round_angle(compute_quadrant_angle(get_magnitude(x), broadcast_lanes<Real>(1))), x);
  }
};

struct Atan2Kernel {
  ALATE_KERNEL static auto accepts(auto y, auto x) {
    const auto extent = get_magnitude(y) + get_magnitude(x);
    return extent > 0x1p-900 && extent < 0x1p900;
  }

  template <typename Real>
  ALATE_KERNEL static Real evaluate(Real y, Real x) {
    const Extended<Real> angle = compute_quadrant_angle(get_magnitude(y), get_magnitude(x));
    const auto is_negative = to_bits(x) >> 63 != 0;
    return copy_sign(round_angle(select_extended(is_negative, subtract_angles(kPi, angle), angle)),
                     y);
  }
};

}  // namespace alate::math
