// The decompositions of lib/tables/matrix.scm. A matrix is a vector of f64vectors.

#include "builtins/data/nested_arrays.h"
#include "data/linear_algebra/eigen_solver.h"
#include "data/linear_algebra/row_reducer.h"
#include "math/matrix_functions.h"
#include "value/call_limits.h"

namespace alate {
namespace {

const math::OrthogonalFunctions& kFunctions =
    math::get_orthogonal_functions(math::detect_instruction_set());

size_t get_column_count(VectorRef rows) {
  return convert_argument<F64VectorRef>(select_range(rows, 0, 1)[0]).get_length();
}

/// Checks that the row has at least `column_count` elements.
const double* get_row(VectorRef rows, size_t row, size_t column_count) {
  return select_range(convert_argument<F64VectorRef>(rows.load_slot(row)), 0, column_count).data();
}

/// The decomposition of a square matrix with the columns of `matrix` cannot be cancelled, so its
/// size is limited. Returns its number of multiplications.
size_t check_system(VectorRef matrix, VectorRef right_side) {
  constexpr size_t kMaxOperationCount = 10'000'000'000;
  constexpr size_t kCopyCount = 3;
  if (matrix.get_length() != right_side.get_length()) {
    throw_error("the matrix has {} rows, but the right side has {}", matrix.get_length(),
                right_side.get_length());
  }
  const size_t size = get_column_count(matrix);
  if (size == 0) throw_type_error("a matrix with columns", matrix);
  const size_t width = size + get_column_count(right_side);
  if (width > kMaxOperationCount / size / size) {
    throw SchemeError(ErrorKind::kLimit,
                      fmt::format("a problem of {} rows and {} columns exceeds the size limit",
                                  matrix.get_length(), width));
  }
  check_temporary_size(kCopyCount * size * width * sizeof(double), "the decomposition");
  return size * size * width;
}

DenseMatrix copy_matrix(VectorRef rows) {
  DenseMatrix matrix{rows.get_length(), get_column_count(rows)};
  matrix.elements.resize(matrix.row_count * matrix.column_count);
  for (size_t row = 0; row < matrix.row_count; ++row) {
    const double* const source = get_row(rows, row, matrix.column_count);
    for (size_t column = 0; column < matrix.column_count; ++column)
      matrix.elements[column * matrix.row_count + row] = source[column];
  }
  return matrix;
}

VectorRef make_rows(Heap& heap, const DenseMatrix& matrix) {
  return tabulate_vector(heap, matrix.row_count, [&](size_t row) {
    return build_array<F64VectorRef>(heap, matrix.column_count, [&](double* elements) {
      for (size_t column = 0; column < matrix.column_count; ++column) {
        elements[column] = matrix.elements[column * matrix.row_count + row];
        if (!std::isfinite(elements[column])) throw_error("the result overflows a float");
      }
    });
  });
}

VectorRef solve_square_system(Heap& heap, VectorRef matrix, VectorRef right_side) {
  heap.charge_fuel(check_system(matrix, right_side));
  if (matrix.get_length() != get_column_count(matrix)) throw_type_error("a square matrix", matrix);
  return make_rows(heap, solve_linear_system(copy_matrix(matrix), copy_matrix(right_side)));
}

/// Runs for under a millisecond, and returns whether `solver` has finished.
bool advance_solver(Heap& heap, auto solver) {
  constexpr size_t kStepFuel = 100'000;
  static const size_t kBlockSize =
      math::get_matrix_functions(math::detect_instruction_set()).block_size;
  const size_t operation_count = kBlockSize * kBlockSize * kBlockSize / 4;
  heap.charge_fuel(solver.advance(operation_count) * kStepFuel / operation_count);
  return solver.is_finished();
}

RowReducer::Problem make_problem(VectorRef matrix, VectorRef right_side) {
  check_system(matrix, right_side);
  const auto make_getter = [](VectorRef rows) {
    return [rows, count = get_column_count(rows)](size_t row) { return get_row(rows, row, count); };
  };
  return {matrix.get_length(), get_column_count(matrix), get_column_count(right_side),
          make_getter(matrix), make_getter(right_side)};
}

F64VectorRef make_reducer(Heap& heap, VectorRef matrix, VectorRef right_side) {
  return make_filled_array<F64VectorRef>(
      heap, RowReducer::count_state_words(make_problem(matrix, right_side)), std::nullopt);
}

Value advance_reducer(Heap& heap, F64VectorRef state, VectorRef matrix, VectorRef right_side) {
  const RowReducer::Problem problem = make_problem(matrix, right_side);
  const RowReducer reducer(Heap::get_writable_elements(state), problem, kFunctions);
  if (!advance_solver(heap, reducer)) return kFalse;
  heap.charge_fuel(check_system(matrix, right_side));
  return make_rows(heap, reducer.solve_reduced_system());
}

F64VectorRef make_eigen_solver(Heap& heap, VectorRef matrix) {
  const size_t size = get_column_count(matrix);
  if (size != matrix.get_length()) throw_type_error("a square matrix", matrix);
  std::vector<const double*> rows(size);
  for (size_t row = 0; row < size; ++row) rows[row] = get_row(matrix, row, size);
  const size_t word_count = EigenSolver::count_state_words(size);
  return build_array<F64VectorRef>(heap, word_count, [&](double* state) {
    EigenSolver::initialize_state({state, word_count}, rows);
  });
}

bool advance_eigen_solver(Heap& heap, F64VectorRef state) {
  return advance_solver(heap, EigenSolver(Heap::get_writable_elements(state), kFunctions));
}

Value get_eigenpairs(Heap& heap, F64VectorRef state) {
  const EigenSolver solver(Heap::get_writable_elements(state), kFunctions);
  const std::vector<size_t> order = solver.sort_eigenvalues();
  const auto eigenvalues = build_array<F64VectorRef>(heap, order.size(), [&](double* elements) {
    for (const size_t index : order) *elements++ = solver.get_eigenvalue(index);
  });
  return heap.make_pair(eigenvalues, tabulate_vector(heap, order.size(), [&](size_t row) {
                          return build_array<F64VectorRef>(
                              heap, order.size(), [&](double* elements) {
                                solver.copy_eigenvector(order[row], elements);
                              });
                        }));
}

constexpr Builtin kLinearSystemBuiltins[] = {
    {"(%linear-solve matrix right-side)", "Solves a square system by LU decomposition.",
     invoke_builtin<solve_square_system>},
    {"(%make-row-reducer matrix right-side)", "Returns the state for a least-squares problem.",
     invoke_builtin<make_reducer>},
    {"(%advance-row-reducer! state matrix right-side)",
     "Does one step. Returns the solution after the last, else #f.",
     invoke_builtin<advance_reducer>},
    {"(%make-eigen-solver matrix)", "Returns the state for an eigendecomposition.",
     invoke_builtin<make_eigen_solver>},
    {"(%advance-eigen-solver! state)", "Does one step, and returns whether it was the last.",
     invoke_builtin<advance_eigen_solver>},
    {"(%symmetric-eigen state)", "Returns a pair of the eigenvalues and the eigenvectors.",
     invoke_builtin<get_eigenpairs>},
};

const BuiltinTopic kTopic("Statistics", kLinearSystemBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
