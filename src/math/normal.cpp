#include <algorithm>
#include <cmath>
#include <limits>

#include "math/arithmetic.h"
#include "math/functions.h"
#include "math/tables.h"

namespace alate::math {
namespace {

/// Returns normal_cdf(x) for |x| >= 6 or NaN.
[[gnu::noinline]] double compute_tail_cdf(double x) {
  if (std::isnan(x)) return x;
  if (x > 9) return 1;
  if (x < -39) return 0;
  const DoubleDouble square = multiply_extended(x, x);
  const double tail = evaluate_series(kNormalTailCoefficients, 1 / square.high) / std::fabs(x) *
                      exp_extended(-0.5 * square.high, -0.5 * square.low);
  return x < 0 ? tail : 1 - tail;
}

/// Evaluates a table that has eight rows per binade, the first of which starts at `origin`.
[[gnu::always_inline]] inline double evaluate_binade_table(const double (*table)[11], double origin,
                                                           double x) {
  const uint64_t interval = to_bits(x) >> 49;
  const double center = from_bits(interval << 49 | uint64_t{1} << 48);
  return evaluate_series(table[interval - (to_bits(origin) >> 49)], x - center);
}

[[gnu::noinline]] double compute_tail_quantile(double tail, double sign) {
  if (!(tail >= 0)) return std::numeric_limits<double>::quiet_NaN();
  if (tail == 0) return std::copysign(std::numeric_limits<double>::infinity(), sign);
  return std::copysign(evaluate_binade_table(kTailQuantileTable, 2, std::sqrt(-2 * log(tail))),
                       sign);
}

}  // namespace

double normal_cdf(double x) {
  const double magnitude = std::fabs(x);
  if (!(magnitude < 6)) return compute_tail_cdf(x);
  const double shifted = magnitude + kRoundingShift / 16;
  const double center = shifted - kRoundingShift / 16;
  const double tail = evaluate_series(kNormalCdfTable[to_bits(shifted) % 128], magnitude - center);
  // Selects `tail` or 1 - `tail` without a branch, because the sign of x is unpredictable.
  return (0.5 + std::copysign(0.5, x)) - std::copysign(tail, x);
}

double normal_quantile(double probability) {
  constexpr double kCentralOrigin = 0x1p-11;
  const double tail = std::min(probability, 1 - probability);
  const double offset = probability - 0.5;
  if (!(tail >= kCentralOrigin)) return compute_tail_quantile(tail, offset);
  return offset * evaluate_binade_table(kCentralQuantileTable, kCentralOrigin, tail);
}

}  // namespace alate::math
