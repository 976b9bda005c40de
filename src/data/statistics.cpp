#include "data/statistics.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <vector>

namespace alate {
namespace {

/// Accumulates the rounding error of each addition separately (Knuth's two-sum).
class CompensatedSum {
 public:
  void add_term(double term) {
    const double sum = sum_ + term;
    const double rounded_term = sum - sum_;
    error_ += (sum_ - (sum - rounded_term)) + (term - rounded_term);
    sum_ = sum;
  }

  double get_total() const { return std::isfinite(sum_) ? sum_ + error_ : sum_; }

 private:
  double sum_ = 0;
  double error_ = 0;
};

}  // namespace

double compute_mean(std::span<const double> sample) {
  CompensatedSum sum;
  for (const double value : sample) sum.add_term(value);
  return sum.get_total() / static_cast<double>(sample.size());
}

double compute_variance(std::span<const double> sample) {
  const double mean = compute_mean(sample);
  CompensatedSum sum;
  for (const double value : sample) sum.add_term((value - mean) * (value - mean));
  return sum.get_total() / static_cast<double>(sample.size() - 1);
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

double compute_dot_product(std::span<const double> left, std::span<const double> right) {
  // Independent partial sums hide the latency of addition and let the compiler use vectors.
  constexpr size_t kLaneCount = 8;
  std::array<double, kLaneCount> sums{};
  size_t index = 0;
  for (; index + kLaneCount <= left.size(); index += kLaneCount) {
#pragma GCC unroll 8
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      sums[lane] += left[index + lane] * right[index + lane];
    }
  }
  double total = std::accumulate(sums.begin(), sums.end(), 0.0);
  for (; index < left.size(); ++index) total += left[index] * right[index];
  return total;
}

}  // namespace alate
