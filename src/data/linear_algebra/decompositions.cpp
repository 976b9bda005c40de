#include "data/linear_algebra/decompositions.h"

// The only translation unit that includes Eigen. Its order of summation depends on the SIMD width
// and the cache sizes, so both are fixed.
#define EIGEN_DONT_VECTORIZE
#define EIGEN_NO_CPUID
#define EIGEN_DEFAULT_L1_CACHE_SIZE 32768
#define EIGEN_DEFAULT_L2_CACHE_SIZE 262144
#define EIGEN_DEFAULT_L3_CACHE_SIZE 2097152
#define EIGEN_MPL2_ONLY

#include <eigen3/Eigen/LU>
#include <eigen3/Eigen/QR>

#include "data/linear_algebra/solver_support.h"

namespace alate {
namespace {

using MatrixView = Eigen::Map<Eigen::MatrixXd>;

constexpr double kEpsilon = std::numeric_limits<double>::epsilon();

MatrixView make_view(DenseMatrix& matrix) {
  return {matrix.elements.data(), static_cast<Eigen::Index>(matrix.row_count),
          static_cast<Eigen::Index>(matrix.column_count)};
}

DenseMatrix solve_columns(const auto& decomposition, DenseMatrix& right_side) {
  MatrixView targets = make_view(right_side);
  for (Eigen::Index column = 0; column < targets.cols(); ++column)
    targets.col(column) =
        Eigen::VectorXd(decomposition.solve(Eigen::VectorXd(targets.col(column))));
  return std::move(right_side);
}

}  // namespace

DenseMatrix solve_linear_system(DenseMatrix matrix, DenseMatrix right_side) {
  MatrixView coefficients = make_view(matrix);
  for (Eigen::Index row = 0; row < coefficients.rows(); ++row) {
    const double scale = compute_scale(coefficients.row(row).cwiseAbs().maxCoeff());
    coefficients.row(row) *= scale;
    make_view(right_side).row(row) *= scale;
  }
  Eigen::VectorXd scales(coefficients.cols());
  for (Eigen::Index column = 0; column < coefficients.cols(); ++column) {
    scales[column] = compute_scale(coefficients.col(column).cwiseAbs().maxCoeff());
    coefficients.col(column) *= scales[column];
  }
  const Eigen::PartialPivLU<Eigen::MatrixXd> decomposition(coefficients);
  const bool is_invertible = decomposition.matrixLU().diagonal().cwiseAbs().minCoeff() > 0 &&
                             decomposition.rcond() > kEpsilon;
  if (!is_invertible) throw_error("the matrix is singular to working precision");
  DenseMatrix solution = solve_columns(decomposition, right_side);
  make_view(solution).array().colwise() *= scales.array();
  return solution;
}

DenseMatrix solve_full_rank_system(DenseMatrix matrix, DenseMatrix right_side,
                                   size_t original_row_count) {
  Eigen::ColPivHouseholderQR<Eigen::MatrixXd> decomposition(make_view(matrix));
  decomposition.setThreshold(kEpsilon *
                             static_cast<double>(original_row_count + matrix.column_count));
  if (decomposition.rank() < decomposition.cols()) {
    throw_error("the columns are linearly dependent: the matrix has {} columns, but rank {}",
                decomposition.cols(), decomposition.rank());
  }
  return solve_columns(decomposition, right_side);
}

}  // namespace alate
