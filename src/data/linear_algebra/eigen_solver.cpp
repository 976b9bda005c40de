// The phases, with the meanings of kIndex and kCursor:
// - kReduction (row, first row of the pass): From the last row up, reflects the row's elements left
//   of the subdiagonal to zero, and keeps the reflection in their place. One pass over the rows
//   above applies the previous reflection and multiplies by the new one.
// - kReflection (strip, reflections done): Applies the reflections to the identity matrix. Its rows
//   become the eigenvectors. It is stored in strips of columns, each of which fits in the L2 cache.
// - kSweeps (converged eigenvalues): Records the rotations of up to kMaxSweepCount QL iterations.
// - kRotation (converged eigenvalues, strip): Applies them.
#include "data/linear_algebra/eigen_solver.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "data/linear_algebra/solver_support.h"

namespace alate {
namespace {

constexpr size_t kBlockSize = math::OrthogonalFunctions::kBlockSize;
constexpr size_t kStripWidth = math::OrthogonalFunctions::kStripWidth;
constexpr size_t kMaxSize = size_t{1} << 24;
/// An f64vector has a cache line boundary at element 1.
constexpr size_t kHeaderSize = 1 + kBlockSize;
constexpr size_t kMaxSweepCount = 32;
constexpr size_t kMaxIterationCount = 60;
constexpr double kEpsilon = std::numeric_limits<double>::epsilon();

}  // namespace

EigenSolver::Layout::Layout(size_t size)
    : stride(pad_to_block(size)),
      strip_count((size + kStripWidth - 1) / kStripWidth),
      end(kHeaderSize) {
  const auto allocate = [this](size_t count) { return std::exchange(end, end + count); };
  for (size_t* vector : {&diagonal, &subdiagonal, &reflection_scales, &v, &w, &u, &product})
    *vector = allocate(stride);
  sweep_ranges = allocate(2 * kMaxSweepCount);
  rotations = allocate(2 * kMaxSweepCount * stride);
  matrix = allocate(stride * stride);
  strips = allocate(strip_count * size * kStripWidth);
}

size_t EigenSolver::count_state_words(size_t size) { return Layout(size).end; }

void EigenSolver::initialize_state(std::span<double> state, std::span<const double* const> rows) {
  const size_t size = rows.size();
  const Layout layout(size);
  std::ranges::fill(state, 0);
  double magnitude = 0;
  for (size_t row = 0; row < size; ++row) {
    for (size_t column = 0; column <= row; ++column)
      magnitude = std::max(magnitude, std::abs(rows[row][column]));
  }
  const double scale = compute_scale(magnitude);
  for (size_t row = 0; row < size; ++row) {
    double* const target = &state[layout.matrix + row * layout.stride];
    for (size_t column = 0; column < std::min(pad_to_block(row + 1), size); ++column)
      target[column] = scale * (column <= row ? rows[row][column] : rows[column][row]);
    state[layout.strips + (row / kStripWidth * size + row) * kStripWidth + row % kStripWidth] = 1;
  }
  state[kSize] = static_cast<double>(size);
  state[kScale] = scale;
  state[kIndex] = static_cast<double>(size - 1);
}

EigenSolver::EigenSolver(std::span<double> state, const math::OrthogonalFunctions& functions)
    : state_(state.data()),
      functions_(functions),
      size_(state.empty() ? 0 : read_counter(state[kSize], kMaxSize)),
      layout_(size_) {
  if (size_ == 0 || state.size() != layout_.end) throw_error("the solver is corrupt");
}

EigenSolver::Phase EigenSolver::get_phase() const {
  return static_cast<Phase>(read_counter(state_[kPhase], static_cast<size_t>(Phase::kFinished)));
}

void EigenSolver::set_position(Phase phase, size_t index, size_t cursor) {
  state_[kPhase] = static_cast<uint8_t>(phase);
  state_[kIndex] = static_cast<double>(index);
  state_[kCursor] = static_cast<double>(cursor);
}

double* EigenSolver::get_strip(size_t index) const {
  return state_ + layout_.strips + index * size_ * kStripWidth;
}

bool EigenSolver::is_finished() const { return get_phase() == Phase::kFinished; }

size_t EigenSolver::advance(size_t operation_count) {
  size_t count = 0;
  while (count < operation_count && !is_finished()) {
    const Phase phase = get_phase();
    count += phase == Phase::kReduction    ? reduce_rows(operation_count - count)
             : phase == Phase::kReflection ? reflect_strip(operation_count - count)
             : phase == Phase::kSweeps     ? record_sweep()
                                           : rotate_strip();
  }
  return count;
}

size_t EigenSolver::reduce_rows(size_t operation_count) {
  const size_t row = read_counter(state_[kIndex], size_ - 1);
  size_t cursor = read_counter(state_[kCursor], row) / kBlockSize * kBlockSize;
  size_t count = 0;
  if (cursor == 0) start_reflection(row);
  const math::SymmetricPass pass = {state_ + layout_.matrix, layout_.stride,
                                    state_ + layout_.v,      state_ + layout_.w,
                                    state_ + layout_.u,      state_ + layout_.product};
  for (; cursor < row && count < operation_count; cursor += kBlockSize) {
    functions_.update_and_multiply(pass, cursor);
    count += 4 * kBlockSize * (cursor + 4 * kBlockSize);
  }
  if (cursor < row) {
    set_position(Phase::kReduction, row, cursor);
  } else if (row > 0) {
    finish_reflection(row);
    set_position(Phase::kReduction, row - 1);
  } else {
    set_position(size_ > 1 ? Phase::kReflection : Phase::kFinished, 0);
  }
  return count;
}

void EigenSolver::start_reflection(size_t row) {
  double* const elements = state_ + layout_.matrix + row * layout_.stride;
  double* const v = state_ + layout_.v;
  double* const w = state_ + layout_.w;
  double* const u = state_ + layout_.u;
  for (size_t column = 0; column <= row; ++column)
    elements[column] -= v[row] * w[column] + w[row] * v[column];
  state_[layout_.diagonal + row] = elements[row];
  if (row == 0) return;
  state_[layout_.reflection_scales + row] = make_reflection(elements[row - 1], {elements, row - 1});
  state_[layout_.subdiagonal + row - 1] = std::exchange(elements[row - 1], 1);
  std::copy_n(elements, row, u);
  v[row] = w[row] = u[row] = 0;  // So the pass neither changes nor uses the rows from here on.
  std::fill_n(state_ + layout_.product, pad_to_block(row), 0);
}

void EigenSolver::finish_reflection(size_t row) {
  const double* const u = state_ + layout_.u;
  const double* const product = state_ + layout_.product;
  const double scale = state_[layout_.reflection_scales + row];
  const double correction = 0.5 * scale * scale * compute_dot_product({u, row}, {product, row});
  for (size_t index = 0; index < row; ++index) {
    state_[layout_.v + index] = u[index];
    state_[layout_.w + index] = scale * product[index] - correction * u[index];
  }
}

size_t EigenSolver::reflect_strip(size_t operation_count) {
  // A call makes one extra pass. That pass alone rounds a sum as the fused ones do, apart from the
  // sign of a zero, which copy_eigenvector drops.
  constexpr size_t kMinReflectionCount = 8;
  const size_t strip = read_counter(state_[kIndex], layout_.strip_count - 1);
  const size_t end = size_ - read_counter(state_[kCursor], size_ - 1);
  const size_t row_cost = 2 * kStripWidth * end;
  const size_t start = end - std::min(end - 1, kMinReflectionCount + operation_count / row_cost);
  if (start < end) {
    functions_.reflect_strip(get_strip(strip), state_ + layout_.matrix, layout_.stride,
                             state_ + layout_.reflection_scales, start, end);
  }
  if (start > 1) {
    set_position(Phase::kReflection, strip, size_ - start);
  } else if (strip + 1 < layout_.strip_count) {
    set_position(Phase::kReflection, strip + 1);
  } else {
    set_position(Phase::kSweeps, 0);
  }
  return (end - start + 1) * row_cost;
}

size_t EigenSolver::find_split(size_t start) const {
  // The relative test keeps small eigenvalues accurate, but some graded matrices never pass it.
  constexpr double kMaxRelativeIterationCount = 15;
  const double floor = state_[kIterationCount] > kMaxRelativeIterationCount ? kEpsilon : 1e-100;
  const double* const diagonal = state_ + layout_.diagonal;
  size_t index = start;
  while (index + 1 < size_ &&
         std::abs(state_[layout_.subdiagonal + index]) >
             std::max(floor, 0.5 * kEpsilon *
                                 (std::abs(diagonal[index]) + std::abs(diagonal[index + 1])))) {
    ++index;
  }
  return index;
}

size_t EigenSolver::record_sweep() {
  // The latency of a square root and a division, in vector multiplications.
  constexpr size_t kRotationCost = 500;
  const size_t start = read_counter(state_[kIndex], size_ - 1);
  const size_t sweep = read_counter(state_[kSweepCount], kMaxSweepCount - 1);
  const size_t end = find_split(start);
  if (end == start) {
    state_[kIterationCount] = 0;
    set_position(start + 1 < size_ ? Phase::kSweeps : Phase::kRotation, start + 1);
    return 1;
  }
  if (++state_[kIterationCount] > kMaxIterationCount)
    throw_error("the eigenvalues did not converge");
  double* const range = state_ + layout_.sweep_ranges + 2 * sweep;
  range[0] = static_cast<double>(
      run_sweep(start, end, state_ + layout_.rotations + 2 * sweep * layout_.stride));
  range[1] = static_cast<double>(end);
  if (++state_[kSweepCount] == kMaxSweepCount) set_position(Phase::kRotation, start);
  return kRotationCost * (end - start);
}

size_t EigenSolver::run_sweep(size_t start, size_t end, double* rotations) {
  double* const diagonal = state_ + layout_.diagonal;
  double* const subdiagonal = state_ + layout_.subdiagonal;
  const double slope = (diagonal[start + 1] - diagonal[start]) / (2 * subdiagonal[start]);
  // The shift is the eigenvalue of the leading 2 x 2 block that is nearer to its first element.
  double pivot = diagonal[end] - diagonal[start] +
                 subdiagonal[start] / (slope + std::copysign(std::sqrt(slope * slope + 1), slope));
  double cosine = 1, sine = 1, correction = 0;
  size_t row = end;
  for (; row > start; --row) {
    const double bulge = sine * subdiagonal[row - 1];
    const double coupling = cosine * subdiagonal[row - 1];
    const double sum_of_squares = bulge * bulge + pivot * pivot;
    if (sum_of_squares < kMinSumOfSquares) break;  // The matrix splits here.
    subdiagonal[row] = std::sqrt(sum_of_squares);
    rotations[2 * row - 2] = cosine = pivot / subdiagonal[row];
    rotations[2 * row - 1] = sine = bulge / subdiagonal[row];
    const double lower = diagonal[row] - correction;
    const double difference = (diagonal[row - 1] - lower) * sine + 2 * cosine * coupling;
    correction = sine * difference;
    diagonal[row] = lower + correction;
    pivot = cosine * difference - coupling;
  }
  diagonal[row] -= correction;
  subdiagonal[row] = row == start ? pivot : 0;
  subdiagonal[end] = 0;
  return row;
}

size_t EigenSolver::rotate_strip() {
  // All sweeps pass over one tile of rows while it is in the L1 cache. Each stays one row behind
  // the previous one, on whose result for that row it depends.
  constexpr size_t kTileHeight = 64;
  const size_t converged_count = read_counter(state_[kIndex], size_);
  const size_t strip = read_counter(state_[kCursor], layout_.strip_count - 1);
  const size_t sweep_count = read_counter(state_[kSweepCount], kMaxSweepCount);
  size_t count = 1;
  for (size_t tile = (size_ + kMaxSweepCount) / kTileHeight + 1; tile-- > 0;) {
    for (size_t sweep = 0; sweep < sweep_count; ++sweep) {
      const auto get_boundary = [sweep](size_t index) {
        return std::max(index * kTileHeight + sweep, kMaxSweepCount) - kMaxSweepCount;
      };
      const double* const range = state_ + layout_.sweep_ranges + 2 * sweep;
      const size_t start = std::max(get_boundary(tile), read_counter(range[0], size_ - 1));
      const size_t end = std::min(get_boundary(tile + 1), read_counter(range[1], size_ - 1));
      if (start >= end) continue;
      functions_.rotate_strip(get_strip(strip),
                              state_ + layout_.rotations + 2 * sweep * layout_.stride, start, end);
      count += 4 * kStripWidth * (end - start);
    }
  }
  if (strip + 1 < layout_.strip_count) {
    set_position(Phase::kRotation, converged_count, strip + 1);
  } else {
    state_[kSweepCount] = 0;
    set_position(converged_count < size_ ? Phase::kSweeps : Phase::kFinished, converged_count);
  }
  return count;
}

double EigenSolver::get_eigenvalue(size_t index) const {
  const double eigenvalue = state_[layout_.diagonal + index] / state_[kScale];
  if (!std::isfinite(eigenvalue)) throw_error("the result overflows a float");
  return eigenvalue;
}

std::vector<size_t> EigenSolver::sort_eigenvalues() const {
  std::vector<size_t> indexes(size_);
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, {}, [this](size_t index) { return get_eigenvalue(index); });
  return indexes;
}

void EigenSolver::copy_eigenvector(size_t index, double* elements) const {
  for (size_t column = 0; column < size_; ++column)
    elements[column] = get_strip(column / kStripWidth)[index * kStripWidth + column % kStripWidth];
  const std::span vector(elements, size_);
  const double sign =
      std::copysign(1.0, std::ranges::max(vector, {}, [](double x) { return std::abs(x); }));
  for (double& element : vector) element = sign * element + 0.0;
}

}  // namespace alate
