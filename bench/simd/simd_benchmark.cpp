// Times the loop compiler's executors on hand-written IR: compilation, and long runs.
// Usage: simd_benchmark [MAX_LANE_COUNT [WORKLOAD]]

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <cmath>
#include <optional>

#include "base/check.h"
#include "math/random_generator.h"
#include "simd/kernel.h"

namespace alate::simd {
namespace {

using enum Opcode;

/// The program under construction.
Program program;

/// A float in `program`.
struct Real {
  ValueId id;

  Real(double number)
      : id(program.append({.opcode = kConstant, .immediate = std::bit_cast<int64_t>(number)})) {}
  explicit Real(Opcode opcode, auto... operands)
      : id(program.append(opcode, Real(operands).id...)) {}

  Real set_immediate(int64_t immediate) const {
    program.instructions[id].immediate = immediate;
    return *this;
  }
  void set_next(Real next) const { program.instructions[id].operands[1] = next.id; }
};

Real operator+(Real left, Real right) { return Real(kFloatAdd, left, right); }
Real operator-(Real left, Real right) { return Real(kFloatSubtract, left, right); }
Real operator*(Real left, Real right) { return Real(kFloatMultiply, left, right); }
Real operator/(Real left, Real right) { return Real(kFloatDivide, left, right); }

Real make_integer(int64_t number) { return Real(kConstant).set_immediate(number); }
Real compute_magnitude(Real number) { return Real(kAnd, number, make_integer(INT64_MAX)); }
/// Arrays hold numbers between 0.5 and 1.5. Array 0 is the output.
Real get_array(int index) { return Real(kArgument).set_immediate(index); }
Real load_element(int array) { return Real(kLoadConsecutive, get_array(array)); }

/// Folds `compute_next(index, value)` over at most `count` indexes, while `is_active(value, next)`.
Real build_loop(Real initial, int count, auto compute_next, auto is_active) {
  const Real zero = make_integer(0);
  const Real all_lanes = make_integer(-1);
  program.append(kLoop);
  const Real index(kPhi, zero);
  const Real value(kPhi, initial);
  const Real active(kPhi, all_lanes);
  const Real next_value(kSelect, active, compute_next(index, value), value);
  const Real next_index(kAdd, index, make_integer(1));
  const Real next_active(kAnd, Real(kAnd, active, is_active(value, next_value)),
                         Real(kLess, next_index, make_integer(count)));
  index.set_next(next_index);
  value.set_next(next_value);
  active.set_next(next_active);
  program.append(kEndLoop, next_active.id);
  return next_value;
}

Real build_delta_gamma() {
  const Real change = load_element(1);
  return load_element(0) + 1.5 * change + 0.25 * change * change + 0.75 * load_element(2);
}

Real build_tree_level() {
  const Real held = 0.49 * load_element(0) + 0.5 * load_element(0).set_immediate(8);
  return Real(kFloatMaximum, held, 2.0 - 1.01 * load_element(1));
}

Real build_polynomial_cdf(Real x) {
  const Real t = 1.0 / (1.0 + 0.2316419 * compute_magnitude(x));
  Real polynomial = t * 1.330274429;
  for (const double coefficient : {-1.821255978, 1.781477937, -0.356563782, 0.319381530}) {
    polynomial = t * (coefficient + polynomial);
  }
  const Real tail = 0.3989422804014327 * Real(kExp, -0.5 * x * x) * polynomial;
  return Real(kSelect, Real(kFloatLess, x, 0.0), tail, 1.0 - tail);
}

constexpr int kPositionCount = 100;

/// The pricer of bench/main_job/model.scm, with a scenario in each lane.
Real build_book_value() {
  const Real spot = load_element(1);
  const Real scale = load_element(2);
  const auto add_position = [&](Real index, Real total) {
    const Real strike(kLoad, get_array(1), index);
    const Real expiry(kLoad, get_array(2), index);
    const Real moneyness(kLog, spot / strike);
    const Real deviation = 0.3 * (1.0 - 0.1 * moneyness) * scale * Real(kSqrt, expiry);
    const Real d1 = (moneyness + 0.03 * expiry) / deviation + 0.5 * deviation;
    const Real discounted_strike = strike * Real(kExp, -0.03 * expiry);
    return total + 2.5 * (spot * build_polynomial_cdf(d1) -
                          discounted_strike * build_polynomial_cdf(d1 - deviation));
  };
  return build_loop(0.0, kPositionCount, add_position, [](Real, Real) { return make_integer(-1); });
}

constexpr int kStepCount = 64;

Real draw_uniform(Real stream, Real position) {
  const Real word(kRandomWord, make_integer(42), stream, position);
  const Real bits(kOr, Real(kShiftRight, word).set_immediate(11), make_integer(1));
  return Real(kIntegerToFloat, bits) * 0x1p-53;
}

Real build_shared_draw() { return draw_uniform(make_integer(0), Real(kIteration)); }

Real build_barrier_path() {
  const Real path(kIteration);
  const auto advance_spot = [&](Real step, Real spot) {
    return spot * Real(kExp, 0.025 * Real(kNormalQuantile, draw_uniform(path, step)));
  };
  return build_loop(100.0, kStepCount, advance_spot,
                    [](Real, Real spot) { return Real(kFloatLess, spot, 130.0); });
}

Real build_newton_solver() {
  const Real probability = load_element(1) - 0.5;
  const auto improve_root = [&](Real, Real x) {
    return x - (Real(kNormalCdf, x) - probability) / (0.39894228 * Real(kExp, -0.5 * x * x));
  };
  return build_loop(0.0, 50, improve_root, [](Real x, Real next) {
    return Real(kFloatLess, 1e-8, compute_magnitude(next - x));
  });
}

Real build_integer_hash() {
  Real hash(kAdd, Real(kIteration), make_integer(1000003));
  for (int round = 0; round < 3; ++round) {
    const Real square(kMultiply, hash, hash);
    program.append(kCheck, Real(kFitsFixnum, square).id);
    hash = Real(kRemainder, square, make_integer(2147483647));
  }
  return Real(kIntegerToFloat, hash);
}

Real build_table_lookup() {
  return Real(kLoad, get_array(2), Real(kFloatToInteger, 100.0 * load_element(1)));
}

struct Workload {
  std::string_view name;
  Real (*build_result)();
  int iteration_count;
  int inner_step_count = 1;
};

constexpr Workload kWorkloads[] = {{"delta_gamma", build_delta_gamma, 1000},
                                   {"tree_level", build_tree_level, 250},
                                   {"short_level", build_tree_level, 30},
                                   {"book_value", build_book_value, 500, kPositionCount},
                                   {"barrier_path", build_barrier_path, 1000, kStepCount},
                                   {"shared_draw", build_shared_draw, 1000},
                                   {"newton", build_newton_solver, 1000},
                                   {"integer_hash", build_integer_hash, 1000},
                                   {"table_lookup", build_table_lookup, 1000}};

/// The least time in nanoseconds of one call of `run`, over 50 samples.
double measure_time(int calls_per_sample, auto run) {
  std::chrono::duration<double, std::nano> best(INFINITY);
  for (int sample = 0; sample < 50; ++sample) {
    const auto start = std::chrono::steady_clock::now();
    for (int call = 0; call < calls_per_sample; ++call) run();
    best = std::min<decltype(best)>(best, std::chrono::steady_clock::now() - start);
  }
  return best.count() / calls_per_sample;
}

/// Prints the time per step, and returns the output of the first run.
std::vector<double> measure_kernel(const Kernel& kernel, const Workload& workload) {
  math::RandomGenerator generator(1, 0);
  std::array<std::vector<double>, 3> arrays;
  std::vector<uint64_t> arguments;
  for (std::vector<double>& array : arrays) {
    std::generate_n(std::back_inserter(array), 1002,
                    [&] { return 0.5 + generator.draw_uniform(); });
    arguments.push_back(reinterpret_cast<uint64_t>(&array[1]));  // Aligned like an f64vector.
  }
  const auto run_kernel = [&] {
    Invocation invocation = {.arguments = arguments.data(), .end = workload.iteration_count};
    ALATE_CHECK(kernel.run(invocation) == Outcome::kFinished);
  };
  run_kernel();
  std::vector<double> output = arrays[0];
  const int step_count = workload.iteration_count * workload.inner_step_count;
  fmt::print("{:10.3f}", measure_time(1 + 20000 / step_count, run_kernel) / step_count);
  return output;
}

void measure_workload(const Workload& workload, int max_lane_count) {
  program = {{{kBody}}};
  const Real result = workload.build_result();
  program.append(kStoreConsecutive, get_array(0).id, result.id);
  fmt::print("{:13}", workload.name);
  std::optional<std::vector<double>> expected;
  for (const auto set : {math::InstructionSet::kAvx2, math::InstructionSet::kAvx512}) {
    if (set > math::detect_instruction_set()) break;
    for (const Executor executor : {Executor::kInterpreter, Executor::kFusedCode}) {
      const auto create_kernel = [&] {
        return Kernel::create(program, executor, set, max_lane_count);
      };
      const std::vector<double> output = measure_kernel(*create_kernel(), workload);
      ALATE_CHECK(output == expected.value_or(output));
      expected = output;
      fmt::print(" ({:5.1f})", measure_time(1, create_kernel) / 1000);
    }
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace alate::simd

int main(int argument_count, char** arguments) {
  using namespace alate::simd;
  fmt::print("ns per step (us to compile)\n{:13}{:>18}{:>18}{:>18}{:>18}\n", "", "AVX2 interpreter",
             "AVX2 fused", "AVX-512 interp.", "AVX-512 fused");
  for (const Workload& workload : kWorkloads) {
    if (argument_count > 2 && workload.name != arguments[2]) continue;
    measure_workload(workload, argument_count > 1 ? std::stoi(arguments[1]) : kMaxLaneCount);
  }
}
