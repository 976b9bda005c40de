#include "data/statistics.h"

#include <algorithm>
#include <array>
#include <cfloat>
#include <cmath>
#include <functional>
#include <numeric>
#include <vector>

#include "math/sum_kernels.h"

namespace alate {
namespace {

const math::ArrayFunctions& kFunctions = math::get_array_functions(math::detect_instruction_set());

/// Returns the compensated sum of `compute_term(value)`, added in the order of `sample`. In any
/// order, such a sum of n terms is within (n * 2^-53)^2 * magnitude of the exact one before its
/// last rounding (Ogita, Rump and Oishi, 2005), so `estimate` usually determines every bit.
double sum_in_order(std::span<const double> sample, math::SumEstimate estimate, auto compute_term) {
  const double scale =
      static_cast<double>(sample.size() + 16) * 0x1p-53;  // Up to 16 terms combine the lanes.
  const double radius = 3 * scale * scale * estimate.magnitude + DBL_MIN;
  const double lower_bound = estimate.high + (estimate.low - radius);
  if (estimate.magnitude < DBL_MAX / 8 && lower_bound == estimate.high + (estimate.low + radius))
    return lower_bound;
  math::CompensatedSum<double> total{};
  for (const double value : sample) total.add_term(compute_term(value));
  return std::isfinite(total.sum) ? total.sum + total.error : total.sum;
}

}  // namespace

double compute_mean(std::span<const double> sample) {
  return sum_in_order(sample, kFunctions.sum_elements(sample.data(), sample.size()),
                      std::identity()) /
         static_cast<double>(sample.size());
}

double compute_variance(std::span<const double> sample) {
  const double mean = compute_mean(sample);
  return sum_in_order(sample, kFunctions.sum_squared_deviations(sample.data(), sample.size(), mean),
                      [mean](double value) { return (value - mean) * (value - mean); }) /
         static_cast<double>(sample.size() - 1);
}

double compute_quantile(std::span<const double> sample, double probability) {
  std::vector<double> values(sample.begin(), sample.end());
  const double position = static_cast<double>(sample.size() - 1) * probability;
  const double weight = position - std::floor(position);
  const auto lower = values.begin() + static_cast<ptrdiff_t>(position);
  std::nth_element(values.begin(), lower, values.end());
  if (weight == 0 || std::isinf(*lower)) return *lower;
  const double upper = *std::min_element(lower + 1, values.end());
  if (std::isinf(upper)) return upper;
  // Interpolating from the nearer end keeps the result between the two values.
  const double difference = upper - *lower;
  return weight < 0.5 ? *lower + difference * weight : upper - difference * (1 - weight);
}

double compute_tail_mean(std::span<const double> sample, double probability) {
  const double threshold = compute_quantile(sample, probability);
  std::vector<double> values;
  std::ranges::copy_if(sample, std::back_inserter(values),
                       [&](double value) { return value <= threshold; });
  return compute_mean(values);
}

double compute_expected_shortfall(std::span<const double> sample, double probability) {
  std::vector<double> values(sample.begin(), sample.end());
  const double tail_size = static_cast<double>(sample.size()) * probability;
  const double full_count = std::max(std::ceil(tail_size) - 1, 0.0);
  const auto boundary = values.begin() + static_cast<ptrdiff_t>(full_count);
  std::nth_element(values.begin(), boundary, values.end());
  if (full_count == 0) return 0 - *boundary;
  std::sort(values.begin(), boundary);
  const double mean = compute_mean({values.begin(), boundary});
  if (std::isinf(mean)) return -(mean + *boundary);
  return 0 - std::lerp(mean, *boundary, (tail_size - full_count) / tail_size);
}

double compute_dot_product(std::span<const double> left, std::span<const double> right) {
  // Independent partial sums hide the latency of addition and let the compiler use vectors.
  constexpr size_t kLaneCount = 8;
  size_t index = 0;
  double total = 0;
  if (left.size() >= kLaneCount) {
    std::array<double, kLaneCount> sums{};
    for (; index + kLaneCount <= left.size(); index += kLaneCount) {
#pragma GCC unroll 8
      for (size_t lane = 0; lane < kLaneCount; ++lane) {
        sums[lane] += left[index + lane] * right[index + lane];
      }
    }
    total = std::accumulate(sums.begin(), sums.end(), 0.0);
  }
  for (; index < left.size(); ++index) total += left[index] * right[index];
  return total;
}

}  // namespace alate
