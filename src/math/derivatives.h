#pragma once

#include <cmath>

#include "math/functions.h"

/// The derivatives of the functions of one argument.
namespace alate::math {

/// `y` is the function's value at `x`.
using Derivative = double (*)(double x, double y);

inline constexpr double kSqrtTwoPi = 2.5066282746310002;

inline double differentiate_abs(double x, double /*y*/) { return std::copysign(1.0, x); }
inline double differentiate_square(double x, double /*y*/) { return 2 * x; }
inline double differentiate_sqrt(double /*x*/, double y) { return 0.5 / y; }
inline double differentiate_exp(double /*x*/, double y) { return y; }
inline double differentiate_log(double x, double /*y*/) { return 1 / x; }
inline double differentiate_sin(double x, double /*y*/) { return cos(x); }
inline double differentiate_cos(double x, double /*y*/) { return -sin(x); }
inline double differentiate_tan(double /*x*/, double y) { return 1 + y * y; }
inline double differentiate_asin(double x, double /*y*/) {
  return 1 / std::sqrt((1 - x) * (1 + x));
}
inline double differentiate_acos(double x, double y) { return -differentiate_asin(x, y); }
inline double differentiate_atan(double x, double /*y*/) { return 1 / (1 + x * x); }
inline double differentiate_normal_cdf(double x, double /*y*/) {
  return exp(-0.5 * x * x) * (1 / kSqrtTwoPi);
}
inline double differentiate_normal_quantile(double /*x*/, double y) {
  return exp(0.5 * y * y) * kSqrtTwoPi;
}

}  // namespace alate::math
