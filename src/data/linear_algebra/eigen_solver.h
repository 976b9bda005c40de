#pragma once

#include <span>
#include <vector>

#include "math/orthogonal_functions.h"

namespace alate {

/// Computes the eigenvalues and eigenvectors of a symmetric matrix in steps: Householder reduction
/// to tridiagonal form, then the implicit QL algorithm. It is a view of a state; see
/// solver_support.h. No result depends on the CPU or on the sizes of the steps.
class EigenSolver {
 public:
  static size_t count_state_words(size_t size);
  /// Each of `rows` has as many finite elements as there are rows. Only the lower triangle is read.
  static void initialize_state(std::span<double> state, std::span<const double* const> rows);

  /// Throws a SchemeError if `state` is malformed.
  EigenSolver(std::span<double> state, const math::OrthogonalFunctions& functions);

  bool is_finished() const;
  /// Does about `operation_count` multiplications, and returns the actual count. Throws a
  /// SchemeError if the iteration does not converge.
  size_t advance(size_t operation_count);

  // The following need a finished solver.

  /// The indexes of the eigenvalues, in ascending order of these.
  std::vector<size_t> sort_eigenvalues() const;
  double get_eigenvalue(size_t index) const;
  /// Writes the unit eigenvector whose element of largest magnitude is positive.
  void copy_eigenvector(size_t index, double* elements) const;

 private:
  enum class Phase : uint8_t { kReduction, kReflection, kSweeps, kRotation, kFinished };
  enum Field : uint8_t { kSize, kScale, kPhase, kIndex, kCursor, kIterationCount, kSweepCount };

  /// Offsets in the state.
  struct Layout {
    explicit Layout(size_t size);

    size_t stride;
    size_t strip_count;
    size_t diagonal, subdiagonal, reflection_scales;
    size_t v, w, u, product;  ///< As in math::SymmetricPass.
    size_t sweep_ranges, rotations, matrix, strips, end;
  };

  Phase get_phase() const;
  void set_position(Phase phase, size_t index, size_t cursor = 0);
  double* get_strip(size_t index) const;

  // Each of these does the next part of a phase, and returns its number of multiplications.
  size_t reduce_rows(size_t operation_count);
  size_t reflect_strip(size_t operation_count);
  size_t record_sweep();
  size_t rotate_strip();

  void start_reflection(size_t row);
  void finish_reflection(size_t row);
  /// The first index from `start` at which the tridiagonal matrix splits.
  size_t find_split(size_t start) const;
  /// Runs one QL iteration on the rows [`start`, `end`]. Returns the first row that it rotated.
  size_t run_sweep(size_t start, size_t end, double* rotations);

  double* const state_;
  const math::OrthogonalFunctions& functions_;
  const size_t size_;
  const Layout layout_;
};

}  // namespace alate
