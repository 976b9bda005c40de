#include <cmath>
#include <limits>

#include "math/arithmetic.h"
#include "math/functions.h"
#include "math/tables.h"

namespace alate::math {
namespace {

constexpr double kNan = std::numeric_limits<double>::quiet_NaN();
constexpr DoubleDouble kPi = {0x1.921fb54442d18p1, 0x1.1a62633145c07p-53};
constexpr DoubleDouble kHalfPi = {kPi.high / 2, kPi.low / 2};
// Below this magnitude, sin(x) and tan(x) round to x.
constexpr double kTinyAngle = 0x1p-27;
constexpr double kLargeAngle = 0x1p13;

/// The angle index * pi / 128 + high + low, modulo 2 pi, with |high| <= pi / 256.
struct ReducedAngle {
  uint64_t index;
  double high;
  double low;
};

/// Returns the 64 bits of kInverseTwoPiBits that start `position` bits after its first bit.
uint64_t extract_inverse_bits(unsigned position) {
  const uint64_t* words = kInverseTwoPiBits + position / 64;
  return static_cast<uint64_t>(((__uint128_t{words[0]} << 64 | words[1]) << position % 64) >> 64);
}

/// Payne-Hanek reduction: computes the fraction of x / (2 pi) in 128-bit fixed point.
[[gnu::noinline]] ReducedAngle reduce_large_angle(double x) {
  if (!std::isfinite(x)) return {0, kNan, kNan};
  const uint64_t bits = to_bits(std::fabs(x));
  const __uint128_t significand = (bits & ((uint64_t{1} << 52) - 1)) | uint64_t{1} << 52;
  const auto position = static_cast<unsigned>((bits >> 52) + 64 - 1075);
  __uint128_t turns = (significand * extract_inverse_bits(position) << 64) +
                      significand * extract_inverse_bits(position + 64) +
                      (significand * extract_inverse_bits(position + 128) >> 64);
  if (x < 0) turns = -turns;
  const __uint128_t index = (turns + (__uint128_t{1} << 119)) >> 120;
  const auto remainder = static_cast<__int128_t>(turns - (index << 120));
  const auto high = static_cast<double>(remainder);
  const auto low = static_cast<double>(remainder - static_cast<__int128_t>(high));
  const DoubleDouble product = multiply_extended(high, kPi.high);
  return {static_cast<uint64_t>(index), product.high * 0x1p-127,
          (product.low + (high * kPi.low + low * kPi.high)) * 0x1p-127};
}

/// Cody-Waite reduction for |x| < kLargeAngle. The first two parts of pi have 33 significant bits.
[[gnu::always_inline]] inline ReducedAngle reduce_small_angle(double x) {
  const double shifted = x * (128 / kPi.high) + kRoundingShift;
  const double steps = shifted - kRoundingShift;
  const DoubleDouble r = add_ordered(x - steps * 0x1.921fb544p-6, steps * -0x1.0b4611a6p-40);
  return {to_bits(shifted), r.high, r.low - steps * 0x1.3198a2e037073p-75};
}

/// Returns the sine of `angle` plus `quarter_turns` * pi / 2.
[[gnu::always_inline]] inline DoubleDouble compute_sine(const ReducedAngle& angle,
                                                        uint64_t quarter_turns) {
  static constexpr double kSineSeries[] = {-1.0 / 6, 1.0 / 120, -1.0 / 5040};
  static constexpr double kCosineSeries[] = {-1.0 / 2, 1.0 / 24, -1.0 / 720};
  const SineEntry& entry = kSineTable[(angle.index + 64 * quarter_turns) % 256];
  const double r = angle.high;
  const double square = r * r;
  const double cosine = entry.cosine_high + entry.cosine_low;
  const DoubleDouble leading = add_ordered(entry.sine_high, entry.cosine_high * r);
  const double linear = entry.cosine_low * r + (cosine * angle.low + entry.sine_low);
  const double curvature = cosine * r * evaluate_polynomial<3>(kSineSeries, square) +
                           entry.sine_high * evaluate_polynomial<3>(kCosineSeries, square);
  return add_ordered(leading.high, (leading.low + linear) + square * curvature);
}

[[gnu::noinline]] double compute_large_sine(double x, uint64_t quarter_turns) {
  return compute_sine(reduce_large_angle(x), quarter_turns).high;
}

DoubleDouble subtract_angles(DoubleDouble larger, DoubleDouble smaller) {
  const DoubleDouble difference = add_ordered(larger.high, -smaller.high);
  return {difference.high, difference.low + (larger.low - smaller.low)};
}

double round_angle(DoubleDouble angle) { return angle.high + angle.low; }

/// Returns atan(y / x) for 0 <= y <= x, with x far from overflow and underflow.
[[gnu::always_inline]] inline DoubleDouble compute_octant_angle(double y, double x) {
  static constexpr double kSeries[] = {-1.0 / 3, 1.0 / 5, -1.0 / 7, 1.0 / 9, -1.0 / 11, 1.0 / 13};
  const double ratio = y / x;
  if (ratio < 1.0 / 16) {
    const double square = ratio * ratio;
    return {ratio, ratio * square * evaluate_polynomial<6>(kSeries, square)};
  }
  const double shifted = ratio + kRoundingShift / 64;
  const double center = shifted - kRoundingShift / 64;
  const DoubleDouble& base = kAtanTable[to_bits(shifted) % 128];
  const DoubleDouble parts = split_significand(x);
  const double t = ((y - center * parts.high) - center * parts.low) / (x + center * y);
  return {base.high, t + (base.low + t * (t * t) * evaluate_polynomial<3>(kSeries, t * t))};
}

[[gnu::always_inline]] inline DoubleDouble compute_quadrant_angle(double y, double x) {
  return y <= x ? compute_octant_angle(y, x) : subtract_angles(kHalfPi, compute_octant_angle(x, y));
}

/// Returns asin(x) for |x| <= 1/2.
DoubleDouble compute_small_asin(double x) {
  const double square = x * x;
  return {x, x * square * evaluate_series(kAsinCoefficients, square)};
}

/// Returns acos(x) = 2 asin(sqrt((1 - x) / 2)) for 1/2 <= x <= 1.
DoubleDouble compute_small_acos(double x) {
  if (x == 1) return {0, 0};
  const double square = (1 - x) / 2;
  const double root = std::sqrt(square);
  const double high = split_significand(root).high;
  const double low = (square - high * high) / (root + high);
  return {2 * high, 2 * (low + root * square * evaluate_series(kAsinCoefficients, square))};
}

}  // namespace

double sin(double x) {
  if (!(std::fabs(x) < kLargeAngle)) return compute_large_sine(x, 0);
  if (std::fabs(x) < kTinyAngle) return x;
  return compute_sine(reduce_small_angle(x), 0).high;
}

double cos(double x) {
  if (!(std::fabs(x) < kLargeAngle)) return compute_large_sine(x, 1);
  return compute_sine(reduce_small_angle(x), 1).high;
}

double tan(double x) {
  if (std::fabs(x) < kTinyAngle) return x;
  const ReducedAngle angle =
      std::fabs(x) < kLargeAngle ? reduce_small_angle(x) : reduce_large_angle(x);
  const DoubleDouble sine = compute_sine(angle, 0);
  const DoubleDouble cosine = compute_sine(angle, 1);
  const double inverse = 1 / cosine.high;
  const double quotient = split_significand(sine.high * inverse).high;
  const DoubleDouble divisor = split_significand(cosine.high);
  const double residual =
      (sine.high - quotient * divisor.high) + (sine.low - quotient * (divisor.low + cosine.low));
  return quotient + residual * inverse;
}

double asin(double x) {
  const double magnitude = std::fabs(x);
  if (magnitude <= 0.5) return round_angle(compute_small_asin(x));
  if (!(magnitude <= 1)) return kNan;
  return std::copysign(round_angle(subtract_angles(kHalfPi, compute_small_acos(magnitude))), x);
}

double acos(double x) {
  const double magnitude = std::fabs(x);
  if (magnitude <= 0.5) return round_angle(subtract_angles(kHalfPi, compute_small_asin(x)));
  if (!(magnitude <= 1)) return kNan;
  const DoubleDouble angle = compute_small_acos(magnitude);
  return round_angle(x > 0 ? angle : subtract_angles(kPi, angle));
}

double atan(double x) {
  if (std::isnan(x)) return x;
  return std::copysign(round_angle(compute_quadrant_angle(std::fabs(x), 1)), x);
}

double atan2(double y, double x) {
  double height = std::fabs(y);
  double width = std::fabs(x);
  const double extent = height + width;
  if (!(extent > 0x1p-900 && extent < 0x1p900)) [[unlikely]] {
    if (std::isnan(extent)) return kNan;
    const double scale = extent > 1 ? 0x1p-8 : 0x1p200;
    height *= scale;
    width = extent == 0 ? 1 : width * scale;
    if (std::isinf(height) && std::isinf(width)) height = width = 1;
  }
  const DoubleDouble angle = compute_quadrant_angle(height, width);
  return std::copysign(round_angle(std::signbit(x) ? subtract_angles(kPi, angle) : angle), y);
}

}  // namespace alate::math
