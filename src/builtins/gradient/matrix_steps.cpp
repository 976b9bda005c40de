// The formulas are those of Giles, "Collected matrix derivative results for forward and reverse
// mode algorithmic differentiation" (2008).
#include "builtins/gradient/matrix_steps.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <span>

#include "data/linear_algebra/decompositions.h"
#include "math/matrix_functions.h"
#include "value/call_limits.h"

namespace alate {
namespace {

ValueMatrix multiply_matrices(const ValueMatrix& left, const ValueMatrix& right) {
  ValueMatrix product(left.row_count, right.column_count);
  accumulate_product(product, 1, left, right);
  return product;
}

ValueMatrix load_adjoints(const TapeMatrix& matrix, Adjoints& adjoints) {
  ValueMatrix result(matrix.nodes.row_count, matrix.nodes.column_count);
  std::ranges::transform(matrix.nodes.elements, result.elements.begin(),
                         [&](TapeNode node) { return node == kPlainNode ? 0 : adjoints[node]; });
  return result;
}

void add_adjoints(const TapeMatrix& matrix, double scale, const ValueMatrix& terms,
                  Adjoints& adjoints) {
  for (size_t index = 0; index < terms.elements.size(); ++index)
    adjoints[matrix.nodes.elements[index]] += scale * terms.elements[index];
}

template <typename Element>
bool is_zero_matrix(const RowMatrix<Element>& matrix) {
  return std::ranges::all_of(matrix.elements, [](Element element) { return element == 0; });
}

/// Calls `propagate(matrices, adjoints)`, unless the first `result_count` matrices have no adjoint.
class MatrixStep final : public TapeStep {
 public:
  using Matrices = std::vector<TapeMatrix>;
  using Function = std::function<void(const Matrices&, Adjoints&)>;

  template <typename... Operands>
  MatrixStep(Function propagate, size_t result_count, Operands&... matrices)
      : propagate_(std::move(propagate)), result_count_(result_count) {
    (matrices_.push_back(std::move(matrices)), ...);
  }

  void propagate_adjoints(Adjoints& adjoints) const override {
    const auto is_unused = [&](const TapeMatrix& result) {
      return is_zero_matrix(load_adjoints(result, adjoints));
    };
    if (!std::ranges::all_of(std::span(matrices_).first(result_count_), is_unused))
      propagate_(matrices_, adjoints);
  }

  size_t get_memory_size() const override {
    size_t size = sizeof(MatrixStep);
    for (const TapeMatrix& matrix : matrices_) {
      size += sizeof(matrix) + std::span(matrix.values.elements).size_bytes() +
              std::span(matrix.nodes.elements).size_bytes();
    }
    return size;
  }

 private:
  Function propagate_;
  size_t result_count_;
  Matrices matrices_;
};

void subtract_multiple(double* target, double factor, const double* source, size_t count) {
  for (size_t index = 0; index < count; ++index) target[index] -= factor * source[index];
}

/// Makes the rows of `basis` orthonormal. Returns the lower-triangular matrix whose product with
/// the new `basis` is the old one.
ValueMatrix orthonormalize_rows(ValueMatrix& basis) {
  const size_t length = basis.column_count;
  ValueMatrix factor(basis.row_count, basis.row_count);
  for (size_t row = 0; row < basis.row_count; ++row) {
    const auto project_row = [&](size_t other) {
      return std::inner_product(basis[row], basis[row] + length, basis[other], 0.0);
    };
    // A second pass of Gram-Schmidt restores the orthogonality that cancellation has lost.
    for (size_t step = 0; step < 2 * row; ++step) {
      check_cancellation();
      const double projection = project_row(step % row);
      subtract_multiple(basis[row], projection, basis[step % row], length);
      factor[row][step % row] += projection;
    }
    const double norm = factor[row][row] = std::sqrt(project_row(row));
    std::for_each_n(basis[row], length, [&](double& element) { element /= norm; });
  }
  return factor;
}

/// Multiplies `rows` from the left by the inverse of the lower-triangular `factor`, or of its
/// transpose.
void divide_by_triangle(const ValueMatrix& factor, bool is_transposed, ValueMatrix& rows) {
  const size_t size = factor.row_count;
  const auto get_row = [&](size_t step) { return is_transposed ? size - 1 - step : step; };
  for (size_t step = 0; step < size; ++step) {
    const size_t row = get_row(step);
    for (size_t earlier = 0; earlier < step; ++earlier) {
      const size_t other = get_row(earlier);
      subtract_multiple(rows[row], factor[std::max(row, other)][std::min(row, other)], rows[other],
                        rows.column_count);
    }
    std::for_each_n(rows[row], rows.column_count, [&](double& x) { x /= factor[row][row]; });
  }
}

/// Returns X for which the transpose of `matrix` times X is `right_side`.
ValueMatrix solve_transposed_system(const ValueMatrix& matrix, const ValueMatrix& right_side) {
  ValueMatrix transpose(right_side.column_count, right_side.row_count);
  transpose.elements = solve_linear_system({matrix.row_count, matrix.row_count, matrix.elements},
                                           {right_side.row_count, right_side.column_count,
                                            right_side.make_transpose().elements})
                           .elements;
  return transpose.make_transpose();
}

void propagate_solution(const MatrixStep::Matrices& matrices, Adjoints& adjoints) {
  const TapeMatrix &solution = matrices[0], &matrix = matrices[1], &right_side = matrices[2];
  ValueMatrix weights = load_adjoints(solution, adjoints);
  ValueMatrix side_adjoints(0, 0);
  if (matrix.values.row_count == matrix.values.column_count) {
    side_adjoints = solve_transposed_system(matrix.values, weights);
  } else {
    ValueMatrix basis = matrix.values.make_transpose();
    const ValueMatrix factor = orthonormalize_rows(basis);
    divide_by_triangle(factor, /*is_transposed=*/false, weights);
    side_adjoints = multiply_matrices(basis.make_transpose(), weights);
    divide_by_triangle(factor, /*is_transposed=*/true, weights);
    ValueMatrix residuals = right_side.values;
    accumulate_product(residuals, -1, matrix.values, solution.values);
    add_adjoints(matrix, 1, multiply_matrices(residuals, weights.make_transpose()), adjoints);
  }
  add_adjoints(right_side, 1, side_adjoints, adjoints);
  add_adjoints(matrix, -1, multiply_matrices(side_adjoints, solution.values.make_transpose()),
               adjoints);
}

/// Reverses the computation of each element from the earlier columns of two rows.
void propagate_cholesky(const MatrixStep::Matrices& matrices, Adjoints& adjoints) {
  const ValueMatrix& factor = matrices[0].values;
  ValueMatrix terms = load_adjoints(matrices[0], adjoints);
  for (size_t row = factor.row_count; row-- > 0;) {
    for (size_t column = std::min(row + 1, factor.column_count); column-- > 0;) {
      const double term = terms[row][column] /= (row == column ? 2 : 1) * factor[column][column];
      if (row != column) terms[column][column] -= term * factor[row][column];
      subtract_multiple(terms[row], term, factor[column], column);
      subtract_multiple(terms[column], term, factor[row], column);
    }
  }
  add_adjoints(matrices[1], 1, terms, adjoints);
}

void propagate_eigenpairs(const MatrixStep::Matrices& matrices, Adjoints& adjoints) {
  const double* const eigenvalues = matrices[0].values[0];
  const ValueMatrix& eigenvectors = matrices[1].values;
  const ValueMatrix transpose = eigenvectors.make_transpose();
  const ValueMatrix value_adjoints = load_adjoints(matrices[0], adjoints);
  ValueMatrix core = multiply_matrices(load_adjoints(matrices[1], adjoints), transpose);
  for (size_t row = 0; row < core.row_count; ++row) {
    core[row][row] = value_adjoints[0][row];
    for (size_t column = 0; column < row; ++column) {
      core[row][column] = core[column][row] = multiply_derivatives(
          core[row][column] - core[column][row], 0.5 / (eigenvalues[row] - eigenvalues[column]));
    }
  }
  add_adjoints(matrices[2], 1, multiply_matrices(transpose, multiply_matrices(core, eigenvectors)),
               adjoints);
}

}  // namespace

void accumulate_product(ValueMatrix& result, double sign, const ValueMatrix& left,
                        const ValueMatrix& right) {
  static const math::MatrixFunctions& functions =
      math::get_matrix_functions(math::detect_instruction_set());
  const size_t size = functions.block_size;
  const auto list_rows = [](auto& matrix, size_t first_row, size_t count, size_t first_column) {
    std::vector<decltype(matrix[0])> rows(count);
    for (size_t row = 0; row < count; ++row) rows[row] = matrix[first_row + row] + first_column;
    return rows;
  };
  std::vector<double> scratch(
      std::min(size, right.row_count) *
      (std::min(size, right.column_count) + math::ProductBlock::kMaxPanelWidth));
  for (size_t column = 0; column < result.column_count; column += size) {
    for (size_t term = 0; term < right.row_count; term += size) {
      check_cancellation();
      const size_t term_count = std::min(size, right.row_count - term);
      functions.accumulate_product({.result = list_rows(result, 0, result.row_count, column).data(),
                                    .left = list_rows(left, 0, left.row_count, term).data(),
                                    .right = list_rows(right, term, term_count, column).data(),
                                    .row_count = result.row_count,
                                    .column_count = std::min(size, result.column_count - column),
                                    .term_count = term_count,
                                    .sign = sign},
                                   scratch.data());
    }
  }
}

std::unique_ptr<TapeStep> make_product_step(TapeMatrix result, TapeMatrix initial, double sign,
                                            TapeMatrix left, TapeMatrix right) {
  const auto propagate = [sign](const MatrixStep::Matrices& matrices, Adjoints& adjoints) {
    const ValueMatrix terms = load_adjoints(matrices[0], adjoints);
    const TapeMatrix &first = matrices[2], &second = matrices[3];
    add_adjoints(matrices[1], 1, terms, adjoints);
    if (!is_zero_matrix(first.nodes))
      add_adjoints(first, sign, multiply_matrices(terms, second.values.make_transpose()), adjoints);
    if (!is_zero_matrix(second.nodes))
      add_adjoints(second, sign, multiply_matrices(first.values.make_transpose(), terms), adjoints);
  };
  result.values = initial.values = {0, 0};
  return std::make_unique<MatrixStep>(propagate, 1, result, initial, left, right);
}

std::unique_ptr<TapeStep> make_cholesky_step(TapeMatrix factor, TapeMatrix matrix) {
  return std::make_unique<MatrixStep>(propagate_cholesky, 1, factor, matrix);
}

std::unique_ptr<TapeStep> make_solution_step(TapeMatrix solution, TapeMatrix matrix,
                                             TapeMatrix right_side) {
  return std::make_unique<MatrixStep>(propagate_solution, 1, solution, matrix, right_side);
}

std::unique_ptr<TapeStep> make_eigen_step(TapeMatrix eigenvalues, TapeMatrix eigenvectors,
                                          TapeMatrix matrix) {
  return std::make_unique<MatrixStep>(propagate_eigenpairs, 2, eigenvalues, eigenvectors, matrix);
}

}  // namespace alate
