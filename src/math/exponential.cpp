#include <cmath>
#include <limits>

#include "math/arithmetic.h"
#include "math/functions.h"
#include "math/tables.h"

namespace alate::math {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr double kNan = std::numeric_limits<double>::quiet_NaN();
// kLn2High has 32 significant bits, so its products with exponents and table indexes are exact.
constexpr double kLn2High = 0x1.62e42feep-1;
constexpr double kLn2Low = 0x1.a39ef35793c76p-33;
constexpr double kInverseLn2 = 0x1.71547652b82fep0;
constexpr uint64_t kMinNormalBits = uint64_t{1} << 52;
constexpr uint64_t kExponentMask = uint64_t{0xfff} << 52;

/// exp(x) = from_bits(scale_bits) * (1 + excess). The exponent field of the scale may have wrapped.
struct ScaledExponential {
  uint64_t scale_bits;
  double excess;

  /// Returns the value multiplied by 2^exponent_offset.
  double evaluate(int64_t exponent_offset) const {
    const double scale = from_bits(scale_bits + (static_cast<uint64_t>(exponent_offset) << 52));
    return scale + scale * excess;
  }
};

template <bool HasLow>
[[gnu::always_inline]] inline ScaledExponential reduce_exponential(double high, double low) {
  const double shifted = high * (512 * kInverseLn2) + kRoundingShift;
  const uint64_t step_bits = to_bits(shifted);
  const double steps = shifted - kRoundingShift;
  double r = (high - steps * (kLn2High / 512)) - steps * (kLn2Low / 512);
  if constexpr (HasLow) r += low;
  const ExpEntry& entry = kExpTable[step_bits % 512];
  const double square = r * r;
  return {to_bits(entry.power) + (step_bits >> 9 << 52),
          (entry.relative_error + r) + square * ((0.5 + r * (1.0 / 6)) + square * (1.0 / 24))};
}

[[gnu::noinline]] double compute_extreme_exponential(double high, double low) {
  if (std::isnan(high)) return high;
  if (high > 710) return kInfinity;
  if (high < -746) return 0;
  const ScaledExponential result = reduce_exponential<true>(high, low);
  return high > 0 ? result.evaluate(-512) * 0x1p512 : result.evaluate(512) * 0x1p-512;
}

template <bool HasLow>
[[gnu::always_inline]] inline double compute_exponential(double high, double low) {
  if (std::fabs(high) < 650) [[likely]] {
    return reduce_exponential<HasLow>(high, low).evaluate(0);
  }
  return compute_extreme_exponential(high, low);
}

/// log(x) = leading + trailing + log(1 + r), where r is exact and |r| <= 2^-8.
struct ReducedLogarithm {
  double leading;
  double trailing;
  double r;
};

[[gnu::always_inline]] inline ReducedLogarithm reduce_logarithm(uint64_t bits) {
  const uint64_t offset = bits - to_bits(0.6875);
  const LogEntry& entry = kLogTable[(offset >> 44) % 256];
  const auto exponent = static_cast<double>(static_cast<int64_t>(offset) >> 52);
  const DoubleDouble z = split_significand(from_bits(bits - (offset & kExponentMask)));
  return {exponent * kLn2High + entry.log_high, exponent * kLn2Low + entry.log_low,
          (z.high * entry.inverse - 1) + z.low * entry.inverse};
}

/// Taylor coefficients of log(1 + r), from r^2.
constexpr double kLogSeries[] = {-1.0 / 2, 1.0 / 3, -1.0 / 4, 1.0 / 5, -1.0 / 6, 1.0 / 7, -1.0 / 8};

bool is_positive_normal(uint64_t bits) {
  return bits - kMinNormalBits < to_bits(kInfinity) - kMinNormalBits;
}

/// Returns the bits of a positive subnormal `x` with a normalized significand and a wrapped
/// exponent.
uint64_t normalize_subnormal(double x) { return to_bits(x * 0x1p52) - (uint64_t{52} << 52); }

/// Requires a positive finite base and |exponent| < 2^64.
[[gnu::always_inline]] inline double compute_power(uint64_t base_bits, double exponent) {
  const auto [leading, trailing, r] = reduce_logarithm(base_bits);
  const DoubleDouble parts = split_significand(r);
  const DoubleDouble linear = add_ordered(leading, r);
  const DoubleDouble quadratic = add_ordered(linear.high, -0.5 * parts.high * parts.high);
  const double remainder = (trailing + linear.low) +
                           (quadratic.low - 0.5 * parts.low * (r + parts.high)) +
                           r * r * r * evaluate_polynomial<6>(kLogSeries + 1, r);
  const double log_high = split_significand(quadratic.high + remainder).high;
  const double log_low = (quadratic.high - log_high) + remainder;
  const DoubleDouble y = split_significand(exponent);
  return compute_exponential<true>(y.high * log_high, y.low * log_high + exponent * log_low);
}

[[gnu::noinline]] double compute_special_power(double base, double exponent) {
  if (exponent == 0 || base == 1) return 1;
  if (std::isnan(base) || std::isnan(exponent)) return kNan;
  if (std::signbit(base)) {
    if (std::trunc(exponent) != exponent && base != 0 && base != -kInfinity) return kNan;
    const double magnitude = pow(-base, exponent);
    return std::fabs(std::fmod(exponent, 2)) == 1 ? -magnitude : magnitude;
  }
  if (base == 0 || base == kInfinity || std::fabs(exponent) >= 0x1p64) {
    return (base > 1) == (exponent > 0) ? kInfinity : 0;
  }
  return compute_power(normalize_subnormal(base), exponent);
}

}  // namespace

double exp(double x) { return compute_exponential<false>(x, 0); }

double exp_extended(double high, double low) { return compute_exponential<true>(high, low); }

double log(double x) {
  uint64_t bits = to_bits(x);
  if (!is_positive_normal(bits)) [[unlikely]] {
    if (x == 0) return -kInfinity;
    if (x < 0) return kNan;
    if (!std::isfinite(x)) return x;
    bits = normalize_subnormal(x);
  }
  const auto [leading, trailing, r] = reduce_logarithm(bits);
  const DoubleDouble sum = add_ordered(leading, r);
  return sum.high + ((sum.low + trailing) + r * r * evaluate_polynomial<6>(kLogSeries, r));
}

double pow(double base, double exponent) {
  if (exponent == 2) return base * base;
  if (is_positive_normal(to_bits(base)) && std::fabs(exponent) < 0x1p64) [[likely]] {
    return compute_power(to_bits(base), exponent);
  }
  return compute_special_power(base, exponent);
}

}  // namespace alate::math
