#pragma once

#include "math/array_functions.h"
#include "math/lanes.h"

namespace alate::math {

/// Accumulates the rounding error of each addition separately (Knuth's two-sum).
template <typename Real>
struct CompensatedSum {
  ALATE_KERNEL void add_term(Real term) {
    const Real next_sum = sum + term;
    const Real rounded_term = next_sum - sum;
    error += (sum - (next_sum - rounded_term)) + (term - rounded_term);
    sum = next_sum;
  }

  Real sum;
  Real error;
};

template <bool kSquaresDeviations>
ALATE_KERNEL SumEstimate estimate_sum(const double* x, size_t count, double center) {
  CompensatedSum<Vector> sums{};
  Vector magnitudes{};
  for (size_t index = 0; index < count; index += kLaneCount) {
    auto terms = load_lanes<Vector>(x + index, count - index);
    if (count - index < kLaneCount) [[unlikely]] {
      static constexpr double kLaneNumbers[] = {0, 1, 2, 3, 4, 5, 6, 7};
      terms = select_lanes(load_lanes<Vector>(kLaneNumbers) < static_cast<double>(count - index),
                           terms, center);
    }
    if constexpr (kSquaresDeviations) terms = (terms - center) * (terms - center);
    sums.add_term(terms);
    magnitudes = compute_maximum(magnitudes, get_magnitude(sums.sum));
  }
  double lanes[3][kLaneCount];
  store_lanes(lanes[0], sums.sum);
  store_lanes(lanes[1], sums.error);
  store_lanes(lanes[2], magnitudes);
  CompensatedSum<double> total{};
  double magnitude = 0;
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    total.add_term(lanes[0][lane]);
    total.error += lanes[1][lane];
    magnitude += lanes[2][lane];
  }
  return {total.sum, total.error, magnitude};
}

}  // namespace alate::math
