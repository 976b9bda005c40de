#pragma once

#include <cmath>
#include <utility>

#include "math/functions.h"

/// The derivative rules of all tiers. `Number` is double, or an expression of a vectorized loop.
/// For a function of one argument, `y` is its value at `x`.
namespace alate::math {

using Derivative = double (*)(double x, double y);

inline constexpr double kSqrtTwoPi = 2.5066282746310002;

inline double differentiate_abs(double x, double /*y*/) { return std::copysign(1.0, x); }
inline double differentiate_square(double x, double /*y*/) { return 2 * x; }

template <typename Number>
Number differentiate_sqrt(Number /*x*/, Number y) {
  return 0.5 / y;
}

template <typename Number>
Number differentiate_exp(Number /*x*/, Number y) {
  return y;
}

template <typename Number>
Number differentiate_log(Number x, Number /*y*/) {
  return 1 / x;
}

template <typename Number>
Number differentiate_sin(Number x, Number /*y*/) {
  return cos(x);
}

template <typename Number>
Number differentiate_cos(Number x, Number /*y*/) {
  return -sin(x);
}

template <typename Number>
Number differentiate_tan(Number /*x*/, Number y) {
  return 1 + y * y;
}

template <typename Number>
Number differentiate_asin(Number x, Number /*y*/) {
  using std::sqrt;
  return 1 / sqrt((1 - x) * (1 + x));
}

template <typename Number>
Number differentiate_acos(Number x, Number y) {
  return -differentiate_asin(x, y);
}

template <typename Number>
Number differentiate_atan(Number x, Number /*y*/) {
  return 1 / (1 + x * x);
}

template <typename Number>
Number differentiate_normal_cdf(Number x, Number /*y*/) {
  return exp(-0.5 * x * x) * (1 / kSqrtTwoPi);
}

template <typename Number>
Number differentiate_normal_quantile(Number /*x*/, Number y) {
  return exp(0.5 * y * y) * kSqrtTwoPi;
}

// These take two arguments and the result, and return both partial derivatives.

template <typename Number>
std::pair<Number, Number> differentiate_quotient(Number /*dividend*/, Number divisor,
                                                 Number quotient) {
  return {1 / divisor, -quotient / divisor};
}

template <typename Number>
std::pair<Number, Number> differentiate_atan2(Number y, Number x, Number /*angle*/) {
  const Number scale = 1 / (x * x + y * y);
  return {x * scale, -y * scale};
}

}  // namespace alate::math
