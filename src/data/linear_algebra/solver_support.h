#pragma once

#include <cmath>
#include <span>

#include "data/errors.h"
#include "data/statistics.h"
#include "math/orthogonal_functions.h"

// What the incremental solvers have in common. The whole state of one is an array of doubles, so a
// process that runs it in steps can be preempted, collected and migrated between them.
namespace alate {

/// Below this, a sum of squares has lost precision. It is negligible beside elements near 1.
inline constexpr double kMinSumOfSquares = 1e-290;

/// Returns a power of two near 1 / `magnitude`. Scaling by it is exact, and makes a test for
/// singularity independent of the units of the data.
inline double compute_scale(double magnitude) {
  return magnitude == 0 ? 1.0 : std::ldexp(1.0, std::min(-std::ilogb(magnitude), 1022));
}

inline size_t pad_to_block(size_t count) {
  constexpr size_t kBlockSize = math::OrthogonalFunctions::kBlockSize;
  return (count + kBlockSize - 1) / kBlockSize * kBlockSize;
}

/// Reads an integer in [0, `maximum`] from a state, which a peer is not trusted to preserve.
inline size_t read_counter(double word, size_t maximum) {
  if (!(word >= 0 && word <= static_cast<double>(maximum))) throw_error("the solver is corrupt");
  return static_cast<size_t>(word);
}

/// Replaces `tail` with u and returns s, for which I - s (1, u) (1, u)' maps (`head`, `tail`) to a
/// multiple of (1, 0). Sets `head` to that multiple.
inline double make_reflection(double& head, std::span<double> tail) {
  const double sum_of_squares = compute_dot_product(tail, tail);
  if (sum_of_squares < kMinSumOfSquares) return 0;
  const double image = -std::copysign(std::sqrt(head * head + sum_of_squares), head);
  const double factor = 1 / (head - image);
  for (double& element : tail) element *= factor;
  return (image - std::exchange(head, image)) / image;
}

}  // namespace alate
