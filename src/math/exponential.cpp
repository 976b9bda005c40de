#include <cmath>
#include <limits>

#include "math/exponential_kernels.h"
#include "math/functions.h"

namespace alate::math {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr double kNan = std::numeric_limits<double>::quiet_NaN();

[[gnu::noinline]] double compute_extreme_exponential(double high, double low) {
  if (std::isnan(high)) return high;
  if (high > 710) return kInfinity;
  if (high < -746) return 0;
  const auto result = reduce_exponential<true>(high, low);
  return high > 0 ? result.evaluate(-512) * 0x1p512 : result.evaluate(512) * 0x1p-512;
}

/// Returns a positive subnormal `x` with a normalized significand and a wrapped exponent field.
double normalize_subnormal(double x) {
  return from_bits(to_bits(x * 0x1p52) - (uint64_t{52} << 52));
}

ALATE_KERNEL double compute_exponential(double high, double low) {
  if (!ExtendedExpKernel::accepts(high, low)) [[unlikely]] {
    return compute_extreme_exponential(high, low);
  }
  return ExtendedExpKernel::evaluate(high, low);
}

ALATE_KERNEL double compute_power(double base, double exponent) {
  const auto [high, low] = PowerLogarithmKernel::evaluate(base, exponent);
  return compute_exponential(high, low);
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

double exp(double x) {
  if (!ExpKernel::accepts(x)) [[unlikely]] {
    return compute_extreme_exponential(x, 0);
  }
  return ExpKernel::evaluate(x);
}

double exp_extended(double high, double low) { return compute_exponential(high, low); }

double log(double x) {
  if (!LogKernel::accepts(x)) [[unlikely]] {
    if (x == 0) return -kInfinity;
    if (x < 0) return kNan;
    if (!std::isfinite(x)) return x;
    x = normalize_subnormal(x);
  }
  return LogKernel::evaluate(x);
}

double pow(double base, double exponent) {
  if (PowerLogarithmKernel::accepts(base, exponent)) [[likely]] {
    return compute_power(base, exponent);
  }
  return exponent == 2 ? base * base : compute_special_power(base, exponent);
}

}  // namespace alate::math
