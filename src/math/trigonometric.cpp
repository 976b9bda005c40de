#include <cmath>
#include <limits>

#include "math/functions.h"
#include "math/trigonometric_kernels.h"

namespace alate::math {
namespace {

constexpr double kNan = std::numeric_limits<double>::quiet_NaN();

/// Returns the 64 bits of kInverseTwoPiBits that start `position` bits after its first bit.
uint64_t extract_inverse_bits(unsigned position) {
  const uint64_t* words = kInverseTwoPiBits + position / 64;
  return static_cast<uint64_t>(((__uint128_t{words[0]} << 64 | words[1]) << position % 64) >> 64);
}

/// Payne-Hanek reduction: computes the fraction of x / (2 pi) in 128-bit fixed point.
[[gnu::noinline]] ReducedAngle<double> reduce_large_angle(double x) {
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

[[gnu::noinline]] double compute_large_sine(double x, uint64_t quarter_turns) {
  return compute_sine(reduce_large_angle(x), quarter_turns).high;
}

[[gnu::noinline]] double compute_extreme_angle(double y, double x) {
  const double extent = std::fabs(y) + std::fabs(x);
  if (std::isnan(extent)) return kNan;
  const double scale = extent > 1 ? 0x1p-8 : 0x1p200;
  double height = std::fabs(y) * scale;
  double width = extent == 0 ? 1 : std::fabs(x) * scale;
  if (std::isinf(height) && std::isinf(width)) height = width = 1;
  return Atan2Kernel::evaluate(std::copysign(height, y), std::copysign(width, x));
}

}  // namespace

double sin(double x) {
  return SinKernel::accepts(x) ? SinKernel::evaluate(x) : compute_large_sine(x, 0);
}

double cos(double x) {
  return CosKernel::accepts(x) ? CosKernel::evaluate(x) : compute_large_sine(x, 1);
}

double tan(double x) {
  return TanKernel::accepts(x) ? TanKernel::evaluate(x) : compute_tangent(reduce_large_angle(x));
}

double asin(double x) { return AsinKernel::accepts(x) ? AsinKernel::evaluate(x) : kNan; }

double acos(double x) { return AcosKernel::accepts(x) ? AcosKernel::evaluate(x) : kNan; }

double atan(double x) { return AtanKernel::accepts(x) ? AtanKernel::evaluate(x) : x; }

double atan2(double y, double x) {
  return Atan2Kernel::accepts(y, x) ? Atan2Kernel::evaluate(y, x) : compute_extreme_angle(y, x);
}

}  // namespace alate::math
