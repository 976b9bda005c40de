#pragma once

#include <functional>
#include <span>

#include "data/linear_algebra/decompositions.h"
#include "math/orthogonal_functions.h"

namespace alate {

/// Solves a least-squares problem in steps. It reflects one block of rows at a time into a
/// triangular system with the same solution, so it reads each row once and needs memory only for
/// the columns. It is a view of a state; see solver_support.h. No result depends on the CPU or on
/// the sizes of the steps.
class RowReducer {
 public:
  struct Problem {
    size_t row_count;
    size_t column_count;
    size_t right_side_count;
    /// Return the finite elements of a row of the matrix, and of the right side.
    std::function<const double*(size_t)> get_matrix_row, get_right_side_row;
  };

  static size_t count_state_words(const Problem& problem);

  /// A new `state` is all zeros. Throws a SchemeError if it does not belong to `problem`.
  RowReducer(std::span<double> state, const Problem& problem,
             const math::OrthogonalFunctions& functions);

  bool is_finished() const;
  /// Does about `operation_count` multiplications, and returns the actual count.
  size_t advance(size_t operation_count);
  /// Needs a finished reducer. Throws a SchemeError if the columns are linearly dependent.
  DenseMatrix solve_reduced_system() const;

 private:
  enum Field : uint8_t { kMeasuredRowCount, kReducedRowCount, kColumn };

  /// Calls `visit(column, element)` on the row of the matrix and then on that of the right side.
  void visit_row(size_t row, auto visit) const;
  size_t measure_block(size_t first_row);
  void load_block(size_t first_row, size_t row_count);
  size_t reflect_column();

  const Problem& problem_;
  const math::OrthogonalFunctions& functions_;
  const size_t width_;  ///< Of the matrix and the right side together.
  double* const state_;
  double* block_;     ///< In column-major order.
  double* scales_;    ///< Of the columns; their magnitudes until all rows have been measured.
  double* triangle_;  ///< In row-major order.
};

}  // namespace alate
