#include "data/decompositions.h"

// The only translation unit that includes Eigen. Its order of summation depends on the SIMD width
// and the cache sizes, so both are fixed.
#define EIGEN_DONT_VECTORIZE
#define EIGEN_NO_CPUID
#define EIGEN_DEFAULT_L1_CACHE_SIZE 32768
#define EIGEN_DEFAULT_L2_CACHE_SIZE 262144
#define EIGEN_DEFAULT_L3_CACHE_SIZE 2097152
#define EIGEN_MPL2_ONLY

#include <eigen3/Eigen/Eigenvalues>
#include <eigen3/Eigen/LU>
#include <eigen3/Eigen/QR>

#include "data/errors.h"

namespace alate {
namespace {

using MatrixView = Eigen::Map<Eigen::MatrixXd>;

constexpr double kEpsilon = std::numeric_limits<double>::epsilon();

MatrixView make_view(DenseMatrix& matrix) {
  return {matrix.elements.data(), static_cast<Eigen::Index>(matrix.row_count),
          static_cast<Eigen::Index>(matrix.column_count)};
}

/// Returns a power of two near 1 / `magnitude`. Scaling by it is exact, and makes the test for
/// singularity independent of the units of the data.
double compute_scale(double magnitude) {
  return std::isnormal(magnitude) ? std::ldexp(1.0, -std::ilogb(magnitude)) : 1.0;
}

/// `factor_matrix` returns a decomposition of its argument, which has equilibrated columns.
DenseMatrix solve_equilibrated(DenseMatrix& matrix, DenseMatrix& right_side, auto factor_matrix) {
  MatrixView coefficients = make_view(matrix);
  Eigen::VectorXd scales(coefficients.cols());
  for (Eigen::Index column = 0; column < coefficients.cols(); ++column) {
    scales[column] = compute_scale(coefficients.col(column).cwiseAbs().maxCoeff());
    coefficients.col(column) *= scales[column];
  }
  const auto decomposition = factor_matrix(coefficients);
  DenseMatrix result{matrix.column_count, right_side.column_count};
  const MatrixView targets = make_view(right_side);
  for (Eigen::Index column = 0; column < targets.cols(); ++column) {
    const Eigen::VectorXd solution = decomposition.solve(Eigen::VectorXd(targets.col(column)));
    for (Eigen::Index row = 0; row < solution.size(); ++row) {
      result.elements.push_back(solution[row] * scales[row]);
    }
  }
  return result;
}

}  // namespace

DenseMatrix solve_linear_system(DenseMatrix matrix, DenseMatrix right_side) {
  MatrixView coefficients = make_view(matrix);
  for (Eigen::Index row = 0; row < coefficients.rows(); ++row) {
    const double scale = compute_scale(coefficients.row(row).cwiseAbs().maxCoeff());
    coefficients.row(row) *= scale;
    make_view(right_side).row(row) *= scale;
  }
  return solve_equilibrated(matrix, right_side, [](const MatrixView& scaled) {
    Eigen::PartialPivLU<Eigen::MatrixXd> decomposition(scaled);
    const bool is_invertible = decomposition.matrixLU().diagonal().cwiseAbs().minCoeff() > 0 &&
                               decomposition.rcond() > kEpsilon;
    if (!is_invertible) throw_error("the matrix is singular to working precision");
    return decomposition;
  });
}

DenseMatrix solve_least_squares(DenseMatrix matrix, DenseMatrix right_side) {
  return solve_equilibrated(matrix, right_side, [](const MatrixView& scaled) {
    Eigen::ColPivHouseholderQR<Eigen::MatrixXd> decomposition(scaled);
    decomposition.setThreshold(kEpsilon * static_cast<double>(scaled.rows() + scaled.cols()));
    if (decomposition.rank() < scaled.cols()) {
      throw_error("the columns are linearly dependent: the matrix has {} columns, but rank {}",
                  scaled.cols(), decomposition.rank());
    }
    return decomposition;
  });
}

std::vector<double> decompose_symmetric_matrix(DenseMatrix& matrix) {
  MatrixView rows = make_view(matrix);
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> solver(rows);
  if (solver.info() != Eigen::Success) throw_error("the eigenvalues did not converge");
  for (Eigen::Index row = 0; row < rows.rows(); ++row) {
    const auto eigenvector = solver.eigenvectors().col(row);
    Eigen::Index largest_index = 0;
    eigenvector.cwiseAbs().maxCoeff(&largest_index);
    rows.row(row) = eigenvector * std::copysign(1.0, eigenvector[largest_index]);
  }
  return {solver.eigenvalues().begin(), solver.eigenvalues().end()};
}

}  // namespace alate
