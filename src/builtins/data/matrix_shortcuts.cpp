// Shortcuts for lib/tables/matrix.scm, whose conversions between containers take most of the time
// of a small or narrow matrix.
#include <cmath>

#include "builtins/data/invoke_shortcut.h"
#include "builtins/data/sequence_view.h"
#include "data/linear_algebra/row_reducer.h"
#include "data/statistics.h"
#include "math/matrix_functions.h"

namespace alate {
namespace {

using boost::container::default_init;

const math::InstructionSet kInstructionSet = math::detect_instruction_set();
const math::MatrixFunctions& kFunctions = math::get_matrix_functions(kInstructionSet);
/// This many multiplications take under a millisecond.
const size_t kMaxOperationCount =
    kFunctions.block_size * kFunctions.block_size * kFunctions.block_size / 8;

/// A non-empty list or vector of non-empty rows with one length and one container.
class MatrixView {
 public:
  explicit MatrixView(Value matrix) {
    const auto view = SequenceView::create(matrix, kMaxShortcutLength);
    if (!view.is_valid() || view.length == 0 || view.container == Container::kF64Vector) return;
    container = view.container;
    const auto first_row = SequenceView::create(
        matrix.is_pair() ? get_car(matrix) : load_slot(matrix, 0), kMaxShortcutLength);
    if (!first_row.is_valid() || first_row.length == 0 ||
        first_row.length * view.length > kMaxShortcutLength)
      return;
    row_container = first_row.container;
    width = first_row.length;
    rows.resize(view.length, default_init);
    is_valid = view.visit_elements([this, output = rows.data()](Value element) mutable {
      const auto row = SequenceView::create(*output++ = element, width);
      return row.length == width && row.container == row_container;
    });
  }

  size_t get_height() const { return rows.size(); }

  /// Returns a matrix with the same containers, whose rows are `make_row(0)` and so on.
  Value tabulate_rows(Heap& heap, size_t height, auto make_row) const {
    ScratchArray<Value> results(height, default_init);
    for (size_t row = 0; row < height; ++row) results[row] = make_row(row);
    return tabulate_sequence(heap, container, height, [&](size_t row) { return results[row]; });
  }

  bool is_valid = false;
  Container container = Container::kList;
  Container row_container = Container::kList;
  size_t width = 0;
  ScratchArray<Value> rows;
};

/// The elements of a matrix as doubles. It is valid only if each is a float or a fixnum.
class NumberMatrix : public MatrixView {
 public:
  NumberMatrix(Heap& heap, Value matrix) : MatrixView(matrix) {
    if (!is_valid) return;
    heap.charge_fuel(get_height() * width / 2);
    addresses.resize(get_height(), default_init);
    if (row_container != Container::kF64Vector) storage_.resize(get_height() * width, default_init);
    for (size_t row = 0; row < get_height(); ++row) {
      std::optional<size_t> fixnum_count = 0;
      if (row_container == Container::kF64Vector) {
        addresses[row] = F64VectorRef(rows[row]).get_elements().data();
      } else {
        addresses[row] = &storage_[row * width];
        fixnum_count =
            SequenceView{rows[row], width, row_container}.copy_numbers(&storage_[row * width]);
      }
      is_valid &= fixnum_count.has_value();
      has_exact_row |= fixnum_count == width;
      has_inexact_row |= fixnum_count == 0;
    }
  }
  NumberMatrix(const NumberMatrix&) = delete;
  NumberMatrix& operator=(const NumberMatrix&) = delete;

  std::span<const double> get_row(size_t row) const { return {addresses[row], width}; }

  bool has_exact_row = false;    ///< One without a float.
  bool has_inexact_row = false;  ///< One without a fixnum.
  ScratchArray<const double*> addresses;

 private:
  ScratchArray<double> storage_;
};

bool are_finite(std::span<const double> numbers) {
  bool result = true;
  for (const double number : numbers) result &= std::isfinite(number);
  return result;
}

Value transpose_matrix(Heap& heap, Value matrix) {
  MatrixView view(matrix);
  // The library procedure copies f64vectors in strips, without conversions.
  if (!view.is_valid || (view.row_container == Container::kF64Vector && view.width > 16))
    return kAbsent;
  const size_t height = view.get_height();
  Value* const rows = view.rows.data();
  return view.tabulate_rows(heap, view.width, [&](size_t column) -> Value {
    if (view.row_container == Container::kVector) {
      return tabulate_sequence(heap, Container::kVector, height,
                               [=](size_t row) { return load_slot(rows[row], column); });
    }
    if (view.row_container == Container::kList) {
      return tabulate_list(heap, height, [=](size_t row) {
        return get_car(std::exchange(rows[row], get_cdr(rows[row])));
      });
    }
    return build_array<F64VectorRef>(heap, height, [&](double* elements) {
      for (size_t row = 0; row < height; ++row)
        elements[row] = F64VectorRef(rows[row]).get_elements()[column];
    });
  });
}

Value multiply_by_sequence(Heap& heap, const NumberMatrix& left, const SequenceView& right) {
  ScratchArray<double> factors(right.length, default_init);
  const std::optional<size_t> fixnum_count = right.copy_numbers(factors.data());
  if (!fixnum_count || (left.has_exact_row && fixnum_count == right.length)) return kAbsent;
  ScratchArray<double> products(left.get_height(), default_init);
  for (size_t row = 0; row < products.size(); ++row) {
    products[row] = compute_dot_product(left.get_row(row), {factors.data(), factors.size()});
    if (std::isnan(products[row])) return kAbsent;
  }
  return make_float_sequence(heap, right.container, products.data(), products.size());
}

Value multiply_by_matrix(Heap& heap, const NumberMatrix& left, const NumberMatrix& right) {
  const size_t height = left.get_height(), width = right.width;
  const size_t packed_count = left.width * (width + math::ProductBlock::kMaxPanelWidth);
  if ((left.has_exact_row && !right.has_inexact_row) || height * width > kMaxShortcutLength ||
      packed_count > kMaxShortcutLength || height * width * left.width > kMaxOperationCount)
    return kAbsent;
  ScratchArray<double> products(height * width, 0.0);
  ScratchArray<double*> product_rows(height, default_init);
  for (size_t row = 0; row < height; ++row) product_rows[row] = &products[row * width];
  constexpr size_t kLineLength = 8;
  boost::container::small_vector<double, 512> scratch(packed_count + kLineLength, default_init);
  const size_t padding =
      -reinterpret_cast<uintptr_t>(scratch.data()) / sizeof(double) % kLineLength;
  kFunctions.accumulate_product({.result = product_rows.data(),
                                 .left = left.addresses.data(),
                                 .right = right.addresses.data(),
                                 .row_count = height,
                                 .column_count = width,
                                 .term_count = left.width},
                                scratch.data() + padding);
  heap.charge_fuel(height * width * left.width * 32'768 / kMaxOperationCount);
  if (!are_finite({products.data(), products.size()})) return kAbsent;
  return left.tabulate_rows(heap, height, [&](size_t row) {
    return make_float_sequence(heap, left.row_container, product_rows[row], width);
  });
}

Value multiply_matrix(Heap& heap, Value left_operand, Value right_operand) {
  const NumberMatrix left(heap, left_operand);
  const auto sequence = SequenceView::create(right_operand, left.width);
  if (!left.is_valid || sequence.length != left.width) return kAbsent;
  const NumberMatrix right(heap, right_operand);
  if (right.is_valid) return multiply_by_matrix(heap, left, right);
  return multiply_by_sequence(heap, left, sequence);
}

DenseMatrix solve_square(const NumberMatrix& matrix, DenseMatrix right_side) {
  const size_t size = matrix.width;
  if (matrix.get_height() != size) return {};
  DenseMatrix coefficients{size, size, std::vector<double>(size * size)};
  for (size_t row = 0; row < size; ++row) {
    for (size_t column = 0; column < size; ++column)
      coefficients.elements[column * size + row] = matrix.addresses[row][column];
  }
  return solve_linear_system(std::move(coefficients), std::move(right_side));
}

DenseMatrix solve_overdetermined(const NumberMatrix& matrix, DenseMatrix right_side) {
  const RowReducer::Problem problem{matrix.get_height(), matrix.width, 1,
                                    [&](size_t row) { return matrix.addresses[row]; },
                                    [&](size_t row) { return &right_side.elements[row]; }};
  std::vector<double> state(RowReducer::count_state_words(problem));
  RowReducer reducer(state, problem, math::get_orthogonal_functions(kInstructionSet));
  reducer.advance(SIZE_MAX);
  return reducer.solve_reduced_system();
}

/// For a `right_side` that is a sequence of numbers. `kSolve` returns no elements to decline.
template <DenseMatrix (*kSolve)(const NumberMatrix&, DenseMatrix)>
Value solve_system(Heap& heap, Value coefficients, Value right_side) {
  const NumberMatrix matrix(heap, coefficients);
  const size_t height = matrix.get_height(), operation_count = height * matrix.width * matrix.width;
  const auto targets = SequenceView::create(right_side, height);
  if (!matrix.is_valid || targets.length != height ||
      std::max(height, matrix.width) * matrix.width * matrix.width > kMaxOperationCount)
    return kAbsent;
  DenseMatrix column{height, 1, std::vector<double>(height)};
  if (!targets.copy_numbers(column.elements.data()) || !are_finite(column.elements)) return kAbsent;
  for (size_t row = 0; row < height; ++row) {
    if (!are_finite(matrix.get_row(row))) return kAbsent;
  }
  heap.charge_fuel(256 + 2 * height * matrix.width + operation_count / 8);
  const std::vector<double> solution = kSolve(matrix, std::move(column)).elements;
  if (solution.empty() || !are_finite(solution)) return kAbsent;
  return make_float_sequence(heap, targets.container, solution.data(), solution.size());
}

constexpr Shortcut kShortcuts[] = {
    {"matrix-transpose", invoke_shortcut<transpose_matrix>},
    {"matrix-multiply", invoke_shortcut<multiply_matrix>},
    {"linear-solve", invoke_shortcut<solve_system<solve_square>>},
    {"least-squares", invoke_shortcut<solve_system<solve_overdetermined>>},
};
const ShortcutGroup kGroup(kShortcuts);

}  // namespace
}  // namespace alate
