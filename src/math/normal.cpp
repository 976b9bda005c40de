#include <cmath>
#include <limits>

#include "math/functions.h"
#include "math/normal_kernels.h"

namespace alate::math {
namespace {

/// Returns normal_cdf(x) for |x| >= 6 or NaN.
[[gnu::noinline]] double compute_extreme_cdf(double x) {
  if (std::isnan(x)) return x;
  if (x > kCdfSaturation) return 1;
  if (x < -39) return 0;
  return compute_tail_cdf<exp_extended>(x);
}

[[gnu::noinline]] double compute_tail_quantile(double tail, double sign) {
  if (!(tail >= 0)) return std::numeric_limits<double>::quiet_NaN();
  if (tail == 0) return std::copysign(std::numeric_limits<double>::infinity(), sign);
  return std::copysign(evaluate_binade_table(kTailQuantileTable, 2, std::sqrt(-2 * log(tail))),
                       sign);
}

}  // namespace

double normal_cdf(double x) {
  return NormalCdfKernel::accepts(x) ? NormalCdfKernel::evaluate(x) : compute_extreme_cdf(x);
}

double normal_quantile(double probability) {
  if (NormalQuantileKernel::accepts(probability))
    return NormalQuantileKernel::evaluate(probability);
  return compute_tail_quantile(get_tail_probability(probability), probability - 0.5);
}

}  // namespace alate::math
