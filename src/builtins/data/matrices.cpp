// The steps of lib/tables/matrix.scm. A matrix is a vector of f64vectors.
#include <cmath>
#include <memory>
#include <numeric>

#include "base/mix_bits.h"
#include "builtins/data/array_operations.h"
#include "math/matrix_functions.h"

namespace alate {
namespace {

const math::MatrixFunctions& kFunctions =
    math::get_matrix_functions(math::detect_instruction_set());

/// The indexes of a pair (start . end).
struct IndexRange {
  IndexRange(size_t start, size_t end) : start(start), end(end) {}
  explicit IndexRange(Value pair) {
    if (!pair.is_pair()) throw_type_error("a pair of indexes", pair);
    start = convert_argument<size_t>(get_car(pair));
    end = convert_argument<size_t>(get_cdr(pair));
    if (start >= end) throw_type_error("a non-empty range", pair);
  }
  size_t get_size() const { return end - start; }

  size_t start;
  size_t end;
};

/// Returns the address of each row of a block of `matrix`, after checking its bounds.
template <typename Element>
std::vector<Element*> select_block(VectorRef matrix, IndexRange rows, IndexRange columns) {
  const std::span<const Value> row_values = select_range(matrix, rows.start, rows.end);
  std::vector<Element*> addresses(row_values.size());
  std::ranges::transform(row_values, addresses.begin(), [&](Value value) {
    const auto row = convert_argument<F64VectorRef>(value);
    const std::span<const double> elements = select_range(row, columns.start, columns.end);
    if constexpr (std::is_const_v<Element>) {
      return elements.data();
    } else {
      return Heap::get_writable_elements(row).subspan(columns.start, elements.size()).data();
    }
  });
  return addresses;
}

/// A full block takes about as long with every instruction set.
void charge_multiplications(Heap& heap, size_t count) {
  constexpr size_t kBlockFuel = 250'000;
  const size_t size = kFunctions.block_size;
  heap.charge_fuel(count * kBlockFuel / (size * size * size));
}

size_t get_block_size() { return kFunctions.block_size; }

void accumulate_block(Heap& heap, const math::ProductBlock& block) {
  struct alignas(64) CacheLine {
    double elements[8];
  };
  const size_t packed_count =
      block.term_count * (block.column_count + math::ProductBlock::kMaxPanelWidth);
  const auto scratch = std::make_unique_for_overwrite<CacheLine[]>(packed_count / 8 + 1);
  kFunctions.accumulate_product(block, reinterpret_cast<double*>(scratch.get()));
  charge_multiplications(heap,
                         packed_count * (block.row_count + math::ProductBlock::kMaxPanelWidth));
}

void add_product(Heap& heap, VectorRef result, VectorRef left, VectorRef right, Value row_range,
                 Value column_range, Value term_range) {
  const IndexRange rows(row_range), columns(column_range), terms(term_range);
  accumulate_block(heap, {.result = select_block<double>(result, rows, columns).data(),
                          .left = select_block<const double>(left, rows, terms).data(),
                          .right = select_block<const double>(right, terms, columns).data(),
                          .row_count = rows.get_size(),
                          .column_count = columns.get_size(),
                          .term_count = terms.get_size()});
}

void add_symmetric_product(Heap& heap, VectorRef result, VectorRef factor, int64_t sign,
                           Value row_range, Value column_range, Value term_range) {
  IndexRange rows(row_range);
  const IndexRange columns(column_range), terms(term_range);
  if (rows.end <= columns.start) return;
  rows.start = std::max(rows.start, columns.start);
  accumulate_block(heap, {.result = select_block<double>(result, rows, columns).data(),
                          .left = select_block<const double>(factor, rows, terms).data(),
                          .right = select_block<const double>(factor, columns, terms).data(),
                          .row_count = rows.get_size(),
                          .column_count = columns.get_size(),
                          .term_count = terms.get_size(),
                          .sign = sign < 0 ? -1.0 : 1.0,
                          .is_right_transposed = true,
                          .upper_bandwidth = rows.start - columns.start});
}

Value factor_panel(Heap& heap, VectorRef matrix, Value column_range) {
  const IndexRange columns(column_range);
  IndexRange rows = columns;
  rows.end = std::max(rows.end, matrix.get_length());
  const size_t width = columns.get_size();
  const size_t pivot_count = kFunctions.factor_panel(
      select_block<double>(matrix, rows, columns).data(), rows.get_size(), width);
  heap.charge_fuel(rows.get_size() * width * width / 8);
  return pivot_count == width ? kFalse : Value::from_fixnum(columns.start + pivot_count);
}

double compute_norm(const double* elements, size_t count) {
  return std::sqrt(std::inner_product(elements, elements + count, elements, 0.0));
}

/// Whether the squares of `elements` add up to `sum` with no rounding.
bool is_exact_sum_of_squares(std::span<const double> elements, double sum) {
  for (const double element : elements) {
    const double square = element * element, remainder = sum - square;
    if (std::fma(element, element, -square) != 0 || sum - remainder != square) return false;
    sum = remainder;
  }
  return sum == 0;
}

/// Rounding can give a singular matrix positive pivots. So this estimates the least eigenvalue of
/// the factored matrix, scaled to a unit diagonal, by inverse iteration. `diagonal` is that
/// of the matrix.
bool is_factor_singular(Heap& heap, VectorRef factor, F64VectorRef diagonal) {
  constexpr int kIterationCount = 2;
  const size_t size = factor.get_length();
  const std::vector<const double*> rows = select_block<const double>(factor, {0, size}, {0, size});
  const std::span<const double> squares = select_range(diagonal, 0, size);
  std::vector<double> scales(size), vector(size);
  bool is_exact = true;
  for (size_t row = 0; row < size; ++row) {
    is_exact = is_exact && is_exact_sum_of_squares({rows[row], row + 1}, squares[row]);
    scales[row] = std::sqrt(squares[row]);
    vector[row] = static_cast<double>(static_cast<int64_t>(mix_bits(row + 1)));
  }
  if (is_exact) return false;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const double norm = compute_norm(vector.data(), size);
    for (size_t row = 0; row < size; ++row) {
      const double sum = std::inner_product(rows[row], rows[row] + row, vector.begin(), 0.0);
      vector[row] = (vector[row] / norm * scales[row] - sum) / rows[row][row];
    }
    for (size_t row = size; row-- > 0;) {
      const double solution = vector[row] / rows[row][row];
      for (size_t column = 0; column < row; ++column)
        vector[column] -= rows[row][column] * solution;
      vector[row] = solution * scales[row];
    }
  }
  heap.charge_fuel(size * size);
  const double eigenvalue = 1 / compute_norm(vector.data(), size);
  return !(eigenvalue > 2 * static_cast<double>(size) * std::numeric_limits<double>::epsilon());
}

VectorRef copy_columns(Heap& heap, VectorRef matrix, Value column_range) {
  const IndexRange columns(column_range);
  const size_t height = matrix.get_length();
  const std::vector<const double*> rows = select_block<const double>(matrix, {0, height}, columns);
  std::vector<Value> results;
  std::vector<double*> targets;
  results.reserve(columns.get_size());
  for (size_t column = 0; column < columns.get_size(); ++column)
    results.push_back(build_array<F64VectorRef>(
        heap, height, [&](double* elements) { targets.push_back(elements); }));
  // Each strip of rows fills about one cache line of each result.
  constexpr size_t kStripHeight = 8;
  size_t start = 0;
  for (; start + kStripHeight <= height; start += kStripHeight) {
    std::array<const double*, kStripHeight> strip;
    std::copy_n(&rows[start], kStripHeight, strip.begin());
    for (size_t column = 0; double* target : targets) {
#pragma GCC unroll 8
      for (size_t row = 0; row < kStripHeight; ++row) target[start + row] = strip[row][column];
      ++column;
    }
  }
  for (; start < height; ++start) {
    for (size_t column = 0; double* target : targets) target[start] = rows[start][column++];
  }
  return make_array_of_arguments<VectorRef>(heap, results);
}

Value collect_list_rows(Heap& heap, Value matrix) {
  constexpr size_t kMaxWidth = 16;
  size_t row_count = 0, width = 0;
  Value rest = matrix;
  for (CycleDetector detector; rest.is_pair(); rest = get_cdr(rest), ++row_count) {
    size_t length = 0;
    Value row = get_car(rest);
    for (; row.is_pair() && length < kMaxWidth; row = get_cdr(row)) ++length;
    if (row_count == 0) width = length;
    if (!row.is_null() || length != width || detector.detect_cycle(rest)) return kFalse;
  }
  if (!rest.is_null() || width == 0) return kFalse;
  heap.charge_fuel(row_count * width);
  return build_array<VectorRef>(heap, row_count, [&](Value* rows) {
    for (rest = matrix; rest.is_pair(); rest = get_cdr(rest)) *rows++ = get_car(rest);
  });
}

constexpr Builtin kMatrixBuiltins[] = {
    {.signature = "(%collect-list-rows matrix)",
     .summary = "Returns a vector of the rows if `matrix` is a list of short lists of one length, "
                "else #f.",
     .entry = invoke_builtin<collect_list_rows>},
    {.signature = "(%matrix-block-size)",
     .summary =
         "Returns the dimension of a block of a product on this CPU. No result depends on it.",
     .entry = invoke_builtin<get_block_size>},
    {.signature = "(%add-matrix-product! result left right rows columns terms)",
     .summary = "Adds some `terms` of `left` times `right` to a block of `result`. A range is a "
                "pair (start . end).",
     .entry = invoke_builtin<add_product>},
    {.signature = "(%add-symmetric-product! result factor sign rows columns terms)",
     .summary = "Likewise for `sign` times `factor` times its transpose. Elements above the "
                "diagonal become unspecified.",
     .entry = invoke_builtin<add_symmetric_product>},
    {.signature = "(%copy-matrix-columns matrix columns)",
     .summary = "Returns a vector with an f64vector for each of `columns`.",
     .entry = invoke_builtin<copy_columns>},
    {.signature = "(%factor-cholesky-panel! matrix columns)",
     .summary = "Factors `columns` in place, and returns the index of a pivot that is not "
                "positive, or #f.",
     .entry = invoke_builtin<factor_panel>},
    {.signature = "(%singular-factor? factor diagonal)",
     .summary = "Returns whether a Cholesky factor is infinite, or singular within rounding error.",
     .entry = invoke_builtin<is_factor_singular>},
};

const BuiltinTopic kTopic("Statistics", kMatrixBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
