#pragma once

#include <cstddef>
#include <vector>

// Dense matrix decompositions. Elements must be finite, and results have the same bits on every
// CPU. Each function throws a SchemeError if its problem has no unique solution.

namespace alate {

struct DenseMatrix {
  size_t row_count = 0;
  size_t column_count = 0;
  std::vector<double> elements;  ///< In column-major order.
};

/// `matrix` is square, and `right_side` has as many rows.
DenseMatrix solve_linear_system(DenseMatrix matrix, DenseMatrix right_side);

/// Likewise, but decides the rank by QR decomposition with column pivoting. `matrix` has scaled
/// columns, and is the reduction of a least-squares problem with `original_row_count` rows.
DenseMatrix solve_full_rank_system(DenseMatrix matrix, DenseMatrix right_side,
                                   size_t original_row_count);

}  // namespace alate
