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

/// `right_side` has as many rows as `matrix`.
DenseMatrix solve_least_squares(DenseMatrix matrix, DenseMatrix right_side);

/// Returns the eigenvalues in ascending order, and replaces each row of `matrix` with the
/// corresponding unit eigenvector, whose element of largest magnitude is positive.
std::vector<double> decompose_symmetric_matrix(DenseMatrix& matrix);

}  // namespace alate
