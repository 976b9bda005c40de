#pragma once

#include <span>
#include <vector>

namespace alate {

/// Returns the second derivatives of the natural cubic spline, by the Thomas algorithm. `Number` is
/// double, or a class that records its arithmetic for `gradient`.
template <typename Number>
std::vector<Number> compute_curvatures(std::span<const Number> xs, std::span<const Number> ys) {
  std::vector<Number> curvatures(xs.size()), factors(xs.size());
  for (size_t index = 1; index + 1 < xs.size(); ++index) {
    const Number left_width = xs[index] - xs[index - 1], right_width = xs[index + 1] - xs[index];
    const Number slope_change =
        (ys[index + 1] - ys[index]) / right_width - (ys[index] - ys[index - 1]) / left_width;
    const Number pivot = Number{2} * (left_width + right_width) - left_width * factors[index - 1];
    factors[index] = right_width / pivot;
    curvatures[index] = (Number{6} * slope_change - left_width * curvatures[index - 1]) / pivot;
  }
  for (size_t index = xs.size() - 2; index > 0; --index) {
    curvatures[index] = curvatures[index] - factors[index] * curvatures[index + 1];
  }
  return curvatures;
}

}  // namespace alate
