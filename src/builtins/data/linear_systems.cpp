// The decompositions of lib/tables/matrix.scm. A matrix is a vector of f64vectors.

#include "builtins/data/nested_arrays.h"
#include "data/decompositions.h"
#include "value/call_limits.h"

namespace alate {
namespace {

size_t get_column_count(VectorRef rows) {
  return convert_argument<F64VectorRef>(select_range(rows, 0, 1)[0]).get_length();
}

/// A decomposition cannot be cancelled, so its size is limited.
void reserve_decomposition(Heap& heap, VectorRef rows, size_t right_side_count) {
  constexpr size_t kMaxOperationCount = 10'000'000'000;
  constexpr size_t kCopyCount = 3;
  const size_t column_count = get_column_count(rows);
  if (column_count == 0) throw_type_error("a matrix with columns", rows);
  const size_t element_count = rows.get_length() * (column_count + right_side_count);
  if (element_count > kMaxOperationCount / column_count) {
    throw SchemeError(ErrorKind::kLimit,
                      fmt::format("a problem of {} rows and {} columns exceeds the size limit",
                                  rows.get_length(), column_count + right_side_count));
  }
  check_temporary_size(kCopyCount * element_count * sizeof(double), "the decomposition");
  heap.charge_fuel(element_count * column_count);
}

DenseMatrix copy_matrix(VectorRef rows) {
  DenseMatrix matrix{rows.get_length(), get_column_count(rows)};
  matrix.elements.resize(matrix.row_count * matrix.column_count);
  for (size_t row = 0; row < matrix.row_count; ++row) {
    const auto source = convert_argument<F64VectorRef>(rows.load_slot(row));
    for (size_t column = 0; const double element : select_range(source, 0, matrix.column_count)) {
      matrix.elements[column++ * matrix.row_count + row] = element;
    }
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

template <auto kSolve>
VectorRef solve_system(Heap& heap, VectorRef matrix, VectorRef right_side) {
  if (matrix.get_length() != right_side.get_length()) {
    throw_error("the matrix has {} rows, but the right side has {}", matrix.get_length(),
                right_side.get_length());
  }
  reserve_decomposition(heap, matrix, get_column_count(right_side));
  return make_rows(heap, kSolve(copy_matrix(matrix), copy_matrix(right_side)));
}

Value compute_eigenpairs(Heap& heap, VectorRef rows) {
  reserve_decomposition(heap, rows, 0);
  DenseMatrix matrix = copy_matrix(rows);
  const DenseMatrix eigenvalues{1, matrix.row_count, decompose_symmetric_matrix(matrix)};
  return heap.make_pair(make_rows(heap, eigenvalues).load_slot(0), make_rows(heap, matrix));
}

constexpr Builtin kLinearSystemBuiltins[] = {
    {"(%linear-solve matrix right-side)", "Solves a square system by LU decomposition.",
     invoke_builtin<solve_system<solve_linear_system>>},
    {"(%least-squares matrix right-side)", "Minimizes the residual by QR decomposition.",
     invoke_builtin<solve_system<solve_least_squares>>},
    {"(%symmetric-eigen matrix)", "Returns a pair of the eigenvalues and the eigenvectors.",
     invoke_builtin<compute_eigenpairs>},
};

const BuiltinTopic kTopic("Statistics", kLinearSystemBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
