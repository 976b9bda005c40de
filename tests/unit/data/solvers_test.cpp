#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "data/linear_algebra/eigen_solver.h"
#include "data/linear_algebra/row_reducer.h"
#include "unit/math/instruction_sets.h"
#include "value/error.h"

namespace alate {
namespace {

using math::InstructionSet;
using Rows = std::vector<std::vector<double>>;

Rows make_random_rows(size_t row_count, size_t column_count) {
  std::mt19937_64 generator(row_count);
  Rows rows(row_count, std::vector<double>(column_count));
  for (auto& row : rows)
    std::ranges::generate(row, [&] { return std::normal_distribution()(generator); });
  return rows;
}

std::vector<double> make_eigen_state(const Rows& rows) {
  std::vector<const double*> pointers;
  for (const auto& row : rows) pointers.push_back(row.data());
  std::vector<double> state(EigenSolver::count_state_words(rows.size()));
  EigenSolver::initialize_state(state, pointers);
  return state;
}

std::vector<double> compute_eigenpairs(const Rows& rows, InstructionSet instruction_set,
                                       size_t step_size) {
  std::vector<double> state = make_eigen_state(rows), result, eigenvector(rows.size());
  EigenSolver solver(state, math::get_orthogonal_functions(instruction_set));
  while (!solver.is_finished()) solver.advance(step_size);
  for (const size_t index : solver.sort_eigenvalues()) {
    result.push_back(solver.get_eigenvalue(index));
    solver.copy_eigenvector(index, eigenvector.data());
    result.insert(result.end(), eigenvector.begin(), eigenvector.end());
  }
  return result;
}

/// Regresses the last column of `rows` on the others.
std::vector<double> fit_last_column(const Rows& rows, InstructionSet instruction_set,
                                    size_t step_size) {
  const RowReducer::Problem problem = {rows.size(), rows[0].size() - 1, 1,
                                       [&](size_t row) { return rows[row].data(); },
                                       [&](size_t row) { return &rows[row].back(); }};
  std::vector<double> state(RowReducer::count_state_words(problem));
  RowReducer reducer(state, problem, math::get_orthogonal_functions(instruction_set));
  while (!reducer.is_finished()) reducer.advance(step_size);
  return reducer.solve_reduced_system().elements;
}

void expect_reproducible(auto solve, const Rows& rows) {
  const std::vector<double> expected = solve(rows, InstructionSet::kBaseline, SIZE_MAX / 2);
  for (const InstructionSet instruction_set : math::list_supported_instruction_sets()) {
    for (const size_t step_size : {1, 20'000})
      EXPECT_EQ(solve(rows, instruction_set, step_size), expected);
  }
}

TEST(Solvers, ResultsDependOnNeitherInstructionSetNorStepSize) {
  for (const size_t size : {1, 2, 8, 9, 32, 33, 101}) {
    SCOPED_TRACE(size);
    expect_reproducible(compute_eigenpairs, make_random_rows(size, size));
    expect_reproducible(fit_last_column, make_random_rows(4 * size, size + 1));
  }
}

TEST(Solvers, CorruptEigenStateRaisesOrFinishes) {
  std::mt19937 generator(1);
  const auto& functions = math::get_orthogonal_functions(math::detect_instruction_set());
  const Rows rows = make_random_rows(11, 11);
  size_t error_count = 0;
  for (int trial = 0; trial < 500; ++trial) {
    std::vector<double> state = make_eigen_state(rows);
    EigenSolver(state, functions).advance(generator() % 100'000);
    state[generator() % (trial % 2 == 0 ? 8 : 200)] =
        std::array{-1.0, 0.0, 3.0, 10.0, 11.0, 32.0, 1e300, std::nan("")}[generator() % 8];
    try {
      EigenSolver solver(state, functions);
      solver.advance(100'000'000);
      EXPECT_TRUE(solver.is_finished());
    } catch (const SchemeError&) {
      ++error_count;
    }
  }
  EXPECT_GT(error_count, 0);
}

}  // namespace
}  // namespace alate
