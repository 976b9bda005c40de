#include "data/statistics.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cfloat>
#include <cmath>
#include <functional>
#include <numeric>
#include <utility>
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

/// As std::nth_element, whose branches on the data take most of its time.
void select_element(std::span<double> values, size_t rank) {
  constexpr size_t kMinSize = 8;
  const auto move_to_front = [&](auto is_moved) {
    size_t count = 0;
    for (double& slot : values) {
      const double value = std::exchange(slot, values[count]);
      values[count] = value;
      count += is_moved(value);
    }
    return count;
  };
  for (int pass_count = 2 * std::bit_width(values.size());
       pass_count > 0 && values.size() >= kMinSize; --pass_count) {
    const size_t quarter = values.size() / 4;
    const double first = values[quarter], second = values[2 * quarter], third = values[3 * quarter];
    const double low = std::min(first, second), high = std::max(first, second);
    const double pivot = rank < quarter / 2                   ? std::min(low, third)
                         : rank > values.size() - quarter / 2 ? std::max(high, third)
                                                              : std::clamp(third, low, high);
    size_t count = move_to_front([pivot](double value) { return value < pivot; });
    if (count == 0) {
      count = move_to_front([pivot](double value) { return value == pivot; });
      if (rank < count) return;
    }
    values = rank < count ? values.first(count) : values.subspan(count);
    if (rank >= count) rank -= count;
  }
  std::ranges::nth_element(values, values.begin() + static_cast<ptrdiff_t>(rank));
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
  select_element(values, lower - values.begin());
  if (weight == 0 || std::isinf(*lower)) return *lower;
  const double upper = std::reduce(lower + 1, values.end(), lower[1],
                                   [](double a, double b) { return std::min(a, b); });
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
  select_element(values, boundary - values.begin());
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
