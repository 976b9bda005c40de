#pragma once

#include <memory>
#include <vector>

#include "heap/tape.h"

// The tape steps of matrix operations.

namespace alate {

/// In row-major order.
template <typename Element>
struct RowMatrix {
  RowMatrix(size_t rows, size_t columns)
      : row_count(rows), column_count(columns), elements(rows * columns) {}

  Element* operator[](size_t row) { return elements.data() + row * column_count; }
  const Element* operator[](size_t row) const { return elements.data() + row * column_count; }

  RowMatrix make_transpose() const {
    RowMatrix result(column_count, row_count);
    for (size_t row = 0; row < row_count; ++row) {
      for (size_t column = 0; column < column_count; ++column)
        result[column][row] = (*this)[row][column];
    }
    return result;
  }

  size_t row_count;
  size_t column_count;
  std::vector<Element> elements;
};
using ValueMatrix = RowMatrix<double>;

/// An operand or a result of a step.
struct TapeMatrix {
  TapeMatrix make_transpose() const { return {values.make_transpose(), nodes.make_transpose()}; }

  ValueMatrix values;
  RowMatrix<uint32_t> nodes;
};

/// Adds `sign` times `left` times `right` to `result`, with the bits of math::MatrixFunctions.
void accumulate_product(ValueMatrix& result, double sign, const ValueMatrix& left,
                        const ValueMatrix& right);

/// For `result` = `initial` + `sign` * `left` * `right`.
std::unique_ptr<TapeStep> make_product_step(TapeMatrix result, TapeMatrix initial, double sign,
                                            TapeMatrix left, TapeMatrix right);
/// For the first columns of a Cholesky factor, on and below the diagonal.
std::unique_ptr<TapeStep> make_cholesky_step(TapeMatrix factor, TapeMatrix matrix);
/// For a least-squares `solution`, which is exact if `matrix` is square.
std::unique_ptr<TapeStep> make_solution_step(TapeMatrix solution, TapeMatrix matrix,
                                             TapeMatrix right_side);
/// `eigenvalues` has one row, and `eigenvectors` one for each of them.
std::unique_ptr<TapeStep> make_eigen_step(TapeMatrix eigenvalues, TapeMatrix eigenvectors,
                                          TapeMatrix matrix);

}  // namespace alate
