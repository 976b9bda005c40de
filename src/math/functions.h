#pragma once

/// Transcendental functions that return the same bits on every CPU, because they use only IEEE 754
/// addition, multiplication, division and square root. Special cases follow C99 Annex F. All are
/// thread-safe, and none sets errno. Use these instead of <cmath> for any user-visible result;
/// std::sqrt, std::floor, std::fmod and the like are exact and need no replacement.
namespace alate::math {

/// Error below 0.6 units in the last place (ulp), or 1 ulp for a subnormal result.
double exp(double x);
double log(double x);
double pow(double base, double exponent);
double sin(double x);
double cos(double x);

/// Error below 1 ulp.
double tan(double x);
double asin(double x);
double acos(double x);
double atan(double x);

/// Error below 1.5 ulp.
double atan2(double y, double x);

/// exp(high + low), where |low| < 2^-15.
double exp_extended(double high, double low);

/// Standard normal distribution function. Error below 4 ulp, also in the lower tail.
double normal_cdf(double x);

/// Inverse of normal_cdf: infinite at 0 and 1, and NaN outside [0, 1]. Error below 4 ulp.
double normal_quantile(double probability);

}  // namespace alate::math
