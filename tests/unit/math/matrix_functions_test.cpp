#include "math/matrix_functions.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "instruction_sets.h"
#include "math/random_generator.h"

namespace alate::math {
namespace {

using Matrix = std::vector<std::vector<double>>;

std::vector<double*> list_row_addresses(Matrix& matrix) {
  std::vector<double*> addresses;
  for (auto& row : matrix) addresses.push_back(row.data());
  return addresses;
}

class MatrixFunctionsTest : public testing::TestWithParam<InstructionSet> {
 protected:
  Matrix generate_matrix(size_t row_count, size_t column_count) {
    Matrix matrix(row_count, std::vector<double>(column_count));
    for (auto& row : matrix) std::ranges::generate(row, [&] { return generator_.draw_normal(); });
    return matrix;
  }

  const MatrixFunctions& functions_ = get_matrix_functions(GetParam());
  RandomGenerator generator_{1, 0};
};

TEST_P(MatrixFunctionsTest, ProductIsAChainOfFusedOperations) {
  for (int trial = 0; trial < 60; ++trial) {
    const size_t row_count = 1 + generator_.draw_integer(30);
    const size_t column_count = 1 + generator_.draw_integer(80);
    const size_t term_count = 1 + generator_.draw_integer(20);
    const double sign = trial % 3 == 0 ? -1 : 1;
    const bool is_transposed = trial % 2 == 0;
    const size_t bandwidth = trial % 5 == 0 ? generator_.draw_integer(9) : column_count;
    Matrix left = generate_matrix(row_count, term_count);
    Matrix right = is_transposed ? generate_matrix(column_count, term_count)
                                 : generate_matrix(term_count, column_count);
    const Matrix initial = generate_matrix(row_count, column_count);
    Matrix result = initial;
    std::vector<double> scratch(term_count * (column_count + ProductBlock::kMaxPanelWidth));
    functions_.accumulate_product(
        {list_row_addresses(result).data(), list_row_addresses(left).data(),
         list_row_addresses(right).data(), row_count, column_count, term_count, sign, is_transposed,
         bandwidth},
        scratch.data());
    for (size_t row = 0; row < row_count; ++row) {
      for (size_t column = 0; column < column_count && column <= row + bandwidth; ++column) {
        double expected = initial[row][column];
        for (size_t term = 0; term < term_count; ++term) {
          expected = std::fma(sign * left[row][term],
                              is_transposed ? right[column][term] : right[term][column], expected);
        }
        ASSERT_EQ(result[row][column], expected) << "trial " << trial;
      }
    }
  }
}

TEST_P(MatrixFunctionsTest, PanelFactorIsAChainOfFusedOperations) {
  constexpr size_t kWidth = 13;
  Matrix matrix = generate_matrix(40, kWidth);
  for (size_t index = 0; index < kWidth; ++index) matrix[index][index] += 50;
  Matrix factor = matrix;
  ASSERT_EQ(functions_.factor_panel(list_row_addresses(factor).data(), factor.size(), kWidth),
            kWidth);
  for (size_t row = 0; row < matrix.size(); ++row) {
    for (size_t column = 0; column < kWidth && column <= row; ++column) {
      double residual = matrix[row][column];
      for (size_t term = 0; term < column; ++term)
        residual = std::fma(-factor[row][term], factor[column][term], residual);
      ASSERT_EQ(factor[row][column],
                row == column ? std::sqrt(residual) : residual / factor[column][column]);
    }
  }
}

TEST_P(MatrixFunctionsTest, PanelFactorStopsAtANonPositivePivot) {
  Matrix matrix = {{1, 2}, {2, 1}};
  EXPECT_EQ(functions_.factor_panel(list_row_addresses(matrix).data(), 2, 2), 1U);
  EXPECT_EQ(matrix[1][1], -3);
}

INSTANTIATE_TEST_SUITE_P(Supported, MatrixFunctionsTest,
                         testing::ValuesIn(list_supported_instruction_sets()));

}  // namespace
}  // namespace alate::math
