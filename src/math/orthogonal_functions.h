#pragma once

#include <cstddef>

#include "math/instruction_set.h"

namespace alate::math {

/// One pass over a symmetric matrix A, which subtracts v w' + w v' and adds A u to `product`.
struct SymmetricPass {
  double* matrix;  ///< Each row has its elements up to the end of its diagonal block.
  size_t stride;
  const double* v;
  const double* w;
  const double* u;
  double* product;
};

/// The inner loops of decompositions by Householder reflections and plane rotations. No result
/// depends on the instruction set, or on how a range is divided among calls.
///
/// A *strip* is a row-major matrix with kStripWidth columns.
struct OrthogonalFunctions {
  /// The number of partial sums in a dot product, and the size of a diagonal block.
  static constexpr size_t kBlockSize = 8;
  static constexpr size_t kStripWidth = 32;

  /// For the rows [`row`, `row` + kBlockSize) and their mirror image. `row` starts a block.
  void (*update_and_multiply)(const SymmetricPass& pass, size_t row);

  /// For each m from `end` - 1 down to `start`, multiplies `strip` by I - `scales[m]` u u', where u
  /// is the first m elements of row m of `matrix`. Requires 0 < `start` < `end`.
  void (*reflect_strip)(double* strip, const double* matrix, size_t stride, const double* scales,
                        size_t start, size_t end);

  /// For each i from `end` - 1 down to `start`, rotates rows i and i + 1 of `strip`. The cosine is
  /// `rotations[2 * i]`, and the sine follows it.
  void (*rotate_strip)(double* strip, const double* rotations, size_t start, size_t end);

  /// Multiplies the vector (`head`, `tail`) by I - `scale` (1, u) (1, u)'. `length`, that of `u`
  /// and `tail`, is a multiple of kBlockSize.
  void (*reflect_vector)(double& head, double* tail, const double* u, size_t length, double scale);
};

/// The CPU must support `instruction_set`.
const OrthogonalFunctions& get_orthogonal_functions(InstructionSet instruction_set);

}  // namespace alate::math
