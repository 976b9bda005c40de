#pragma once

#include <cstddef>

#include "math/instruction_set.h"

namespace alate::math {

/// One block of a matrix product. Each matrix is an array of pointers to rows.
struct ProductBlock {
  /// The widest group of columns that is packed together.
  static constexpr size_t kMaxPanelWidth = 32;

  double* const* result;
  const double* const* left;
  const double* const* right;
  size_t row_count;
  size_t column_count;
  size_t term_count;
  /// Multiplies each term. It is 1 or -1.
  double sign = 1;
  /// Whether `right` has a row per column of `result`, and not a row per term.
  bool is_right_transposed = false;
  /// Elements of `result` with column > row + `upper_bandwidth` become unspecified.
  size_t upper_bandwidth = column_count;
};

/// Each sum is a chain of fused multiply-adds in the order of its terms, so a result depends
/// neither on the instruction set nor on the division into blocks.
struct MatrixFunctions {
  /// The dimension of a block that fits in the cache, and takes about a millisecond at most.
  size_t block_size;

  /// Adds the product to `block.result`. `scratch` has `term_count` * (`column_count` +
  /// kMaxPanelWidth) elements, and should be aligned to a cache line.
  void (*accumulate_product)(const ProductBlock& block, double* scratch);

  /// Replaces the first `width` columns of `rows`, on and below the diagonal, with those of the
  /// Cholesky factor. Stops at a pivot that is not positive, leaves it on the diagonal, and returns
  /// its index; otherwise returns `width`. Requires `width` <= `row_count`.
  size_t (*factor_panel)(double* const* rows, size_t row_count, size_t width);
};

/// The CPU must support `instruction_set`.
const MatrixFunctions& get_matrix_functions(InstructionSet instruction_set);

}  // namespace alate::math
