#pragma once

#include <cstdint>

#include "math/arithmetic.h"

// Tables of the kernels. scripts/generate_math_tables.py writes their definitions.
namespace alate::math {

/// Entry i: 2^(i/512) = power * (1 + relative_error).
struct ExpEntry {
  double power;
  double relative_error;
};
extern const ExpEntry kExpTable[512];

/// Entry i covers the i-th of 256 equal ranges of bit patterns in [0.6875, 1.375). The padding lets
/// one instruction load an entry.
struct alignas(32) LogEntry {
  double inverse;   ///< 9 significant bits, so z * inverse - 1 is representable for z in range.
  double log_high;  ///< -log(inverse), rounded to a multiple of 2^-42.
  double log_low;
};
extern const LogEntry kLogTable[256];

/// Entry i describes the angle i * pi / 128.
struct SineEntry {
  double sine_high;
  double sine_low;
  double cosine_high;  ///< Zero or a signed power of two, so products with it are exact.
  double cosine_low;
};
extern const SineEntry kSineTable[256];

/// 1 / (2 pi) in fixed point, most significant word first. Word 0 is the integer part.
extern const uint64_t kInverseTwoPiBits[21];

/// Entry i: atan(i / 64).
extern const DoubleDouble kAtanTable[65];

/// (asin(x) / x - 1) / x^2 as a polynomial in x^2, for |x| <= 1/2.
extern const double kAsinCoefficients[14];

/// Row i: normal_cdf(-(i / 16 + h)) as a polynomial in h, for |h| <= 1/32.
extern const double kNormalCdfTable[97][10];

/// normal_cdf(-x) * x * exp(x^2 / 2) as a polynomial in 1 / x^2, for x >= 6.
extern const double kNormalTailCoefficients[15];

/// The quantile tables have eight rows per binade, each a polynomial around its interval's center.
/// Central: normal_quantile(p) / (p - 1/2), from p = 2^-11.
extern const double kCentralQuantileTable[81][11];
/// Tail: -normal_quantile(exp(-t^2 / 2)), from t = 2.
extern const double kTailQuantileTable[34][11];

}  // namespace alate::math
