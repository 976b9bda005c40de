#include "data/linear_algebra/row_reducer.h"

#include <algorithm>

#include "data/linear_algebra/solver_support.h"

namespace alate {
namespace {

/// The results depend on it.
constexpr size_t kBlockHeight = 128;
/// An f64vector has a cache line boundary at element 1.
constexpr size_t kHeaderSize = 1 + math::OrthogonalFunctions::kBlockSize;
/// Of reading an element of a row, in vector multiplications.
constexpr size_t kElementCost = 32;

size_t get_block_stride(const RowReducer::Problem& problem) {
  return std::min(kBlockHeight, pad_to_block(problem.row_count));
}

}  // namespace

size_t RowReducer::count_state_words(const Problem& problem) {
  return kHeaderSize + (get_block_stride(problem) + 1 + problem.column_count) *
                           (problem.column_count + problem.right_side_count);
}

RowReducer::RowReducer(std::span<double> state, const Problem& problem,
                       const math::OrthogonalFunctions& functions)
    : problem_(problem),
      functions_(functions),
      width_(problem.column_count + problem.right_side_count),
      state_(state.data()) {
  if (state.size() != count_state_words(problem)) throw_error("the solver is corrupt");
  block_ = state_ + kHeaderSize;
  scales_ = block_ + get_block_stride(problem) * width_;
  triangle_ = scales_ + width_;
}

bool RowReducer::is_finished() const {
  return read_counter(state_[kReducedRowCount], problem_.row_count) == problem_.row_count;
}

size_t RowReducer::advance(size_t operation_count) {
  size_t count = 0;
  while (count < operation_count && !is_finished()) {
    const size_t measured_count = read_counter(state_[kMeasuredRowCount], problem_.row_count);
    count += measured_count < problem_.row_count ? measure_block(measured_count) : reflect_column();
  }
  return count;
}

void RowReducer::visit_row(size_t row, auto visit) const {
  const size_t column_count = problem_.column_count;
  const double* elements = problem_.get_matrix_row(row);
  for (size_t column = 0; column < column_count; ++column) visit(column, elements[column]);
  elements = problem_.get_right_side_row(row);
  for (size_t column = column_count; column < width_; ++column)
    visit(column, elements[column - column_count]);
}

size_t RowReducer::measure_block(size_t first_row) {
  const size_t end = std::min(first_row + kBlockHeight, problem_.row_count);
  for (size_t row = first_row; row < end; ++row) {
    visit_row(row, [this](size_t column, double element) {
      scales_[column] = std::max(scales_[column], std::abs(element));
    });
  }
  if (end == problem_.row_count) std::transform(scales_, scales_ + width_, scales_, compute_scale);
  state_[kMeasuredRowCount] = static_cast<double>(end);
  return kElementCost * width_ * (end - first_row);
}

void RowReducer::load_block(size_t first_row, size_t row_count) {
  const size_t stride = get_block_stride(problem_);
  if (row_count < stride) std::fill_n(block_, stride * width_, 0);
  for (size_t row = 0; row < row_count; ++row) {
    visit_row(first_row + row, [&](size_t column, double element) {
      block_[column * stride + row] = scales_[column] * element;
    });
  }
}

size_t RowReducer::reflect_column() {
  const size_t first_row = read_counter(state_[kReducedRowCount], problem_.row_count);
  const size_t column = read_counter(state_[kColumn], problem_.column_count - 1);
  const size_t row_count = std::min(kBlockHeight, problem_.row_count - first_row);
  const size_t stride = get_block_stride(problem_);
  if (column == 0) load_block(first_row, row_count);
  double* const heads = triangle_ + column * width_;
  double* const u = block_ + column * stride;
  const double scale = make_reflection(heads[column], {u, stride});
  for (size_t other = column + 1; other < width_; ++other)
    functions_.reflect_vector(heads[other], block_ + other * stride, u, stride, scale);
  const bool is_last = column + 1 == problem_.column_count;
  state_[kColumn] = is_last ? 0 : static_cast<double>(column + 1);
  if (is_last) state_[kReducedRowCount] = static_cast<double>(first_row + row_count);
  return stride * (kElementCost + 4 * (width_ - column));
}

DenseMatrix RowReducer::solve_reduced_system() const {
  const size_t size = problem_.column_count;
  DenseMatrix matrix{size, size}, right_side{size, problem_.right_side_count};
  for (size_t column = 0; column < width_; ++column) {
    for (size_t row = 0; row < size; ++row)
      (column < size ? matrix : right_side).elements.push_back(triangle_[row * width_ + column]);
  }
  DenseMatrix solution =
      solve_full_rank_system(std::move(matrix), std::move(right_side), problem_.row_count);
  for (size_t column = 0; column < solution.column_count; ++column) {
    for (size_t row = 0; row < size; ++row) {
      double& element = solution.elements[column * size + row];
      element = std::ldexp(element, std::ilogb(scales_[row]) - std::ilogb(scales_[size + column]));
    }
  }
  return solution;
}

}  // namespace alate
