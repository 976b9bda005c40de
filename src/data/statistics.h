#pragma once

#include <span>

// Statistics on doubles. The order of operations is fixed, so results are the same on every CPU.
// No sample may be empty. A NaN propagates through the sums; the quantiles require that there is
// none.
namespace alate {

/// Uses compensated summation: the error does not grow with the size of `sample`.
double compute_mean(std::span<const double> sample);

/// The unbiased sample variance. Requires two or more values.
double compute_variance(std::span<const double> sample);

/// Interpolates linearly as numpy.quantile does. Takes linear expected time.
double compute_quantile(std::span<const double> sample, double probability);

/// The mean of the values at or below the quantile.
double compute_tail_mean(std::span<const double> sample, double probability);

/// The negated mean of exactly the lowest `probability` of the sample. The value at the boundary
/// has a fractional weight. The result does not depend on the order of `sample`.
double compute_expected_shortfall(std::span<const double> sample, double probability);

/// `right` must be as long as `left`. Both may be empty.
double compute_dot_product(std::span<const double> left, std::span<const double> right);

}  // namespace alate
