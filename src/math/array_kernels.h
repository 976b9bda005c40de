#pragma once

#include "math/array_functions.h"
#include "math/functions.h"
#include "math/normal_kernels.h"
#include "math/philox.h"
#include "math/trigonometric_kernels.h"

namespace alate::math {

/// Implements ArrayFunctions on `Vector`. `kSet` gives each instantiation its own symbols.
template <InstructionSet kSet>
class ArrayKernels {
  /// Replaces the arguments that a kernel does not accept. It keeps every table index in range.
  static constexpr double kSubstitute = 0.5;

  /// Calls the scalar `kFunction` for the lanes that are not in `valid_mask`.
  template <auto kFunction>
  [[gnu::noinline]] static Vector complete_lanes(Vector result, unsigned valid_mask,
                                                 auto... arguments) {
    for (unsigned mask = ~valid_mask % (1U << kLaneCount); mask != 0; mask &= mask - 1) {
      const int lane = __builtin_ctz(mask);
      reinterpret_cast<double*>(&result)[lane] =
          kFunction(reinterpret_cast<const double*>(&arguments)[lane]...);
    }
    return result;
  }

  template <typename Kernel, auto kFunction>
  ALATE_KERNEL static Vector evaluate_lanes(auto... arguments) {
    const auto is_accepted = Kernel::accepts(arguments...);
    if (are_all_true(is_accepted)) [[likely]]
      return Kernel::evaluate(arguments...);
    return complete_lanes<kFunction>(Kernel::evaluate((is_accepted ? arguments : kSubstitute)...),
                                     get_lane_mask(is_accepted), arguments...);
  }

  /// Options far from the money make the tails too common for the scalar function.
  ALATE_KERNEL static Vector evaluate_normal_cdf(Vector x) {
    const auto is_central = NormalCdfKernel::accepts(x);
    if (are_all_true(is_central)) [[likely]]
      return NormalCdfKernel::evaluate(x);
    const Vector central = NormalCdfKernel::evaluate(is_central ? x : kSubstitute);
    const Vector tail =
        evaluate_lanes<NormalTailKernel, normal_cdf>(is_central ? kCdfSaturation : x);
    return is_central ? central : tail;
  }

  ALATE_KERNEL static Vector evaluate_power(Vector base, Vector exponent) {
    if (are_all_true(exponent == 2)) return base * base;
    const auto is_accepted = PowerLogarithmKernel::accepts(base, exponent);
    const auto [high, low] = PowerLogarithmKernel::evaluate(base, exponent);  // Its index wraps.
    const Vector power = ExtendedExpKernel::evaluate(high, low);
    const auto is_valid = is_accepted && ExtendedExpKernel::accepts(high, low);
    if (are_all_true(is_valid)) [[likely]]
      return power;
    return complete_lanes<pow>(power, get_lane_mask(is_valid), base, exponent);
  }

  template <auto kEvaluate>
  ALATE_KERNEL static void map_arrays(double* result, size_t count, auto... inputs) {
    for (size_t index = 0; index < count; index += kLaneCount) {
      store_lanes(result + index, kEvaluate(load_lanes<Vector>(inputs + index, count - index)...),
                  count - index);
    }
  }

  template <Vector (*kEvaluate)(Vector)>
  static void map_unary(const double* x, double* result, size_t count) {
    map_arrays<kEvaluate>(result, count, x);
  }

  template <Vector (*kEvaluate)(Vector, Vector)>
  static void map_binary(const double* left, const double* right, double* result, size_t count) {
    map_arrays<kEvaluate>(result, count, left, right);
  }

  /// Philox needs 64-bit products, which scalar code computes faster than four lanes do.
  using Words = std::conditional_t<(kLaneCount > 4), WordVector, uint64_t>;
  using Uniforms = decltype(from_bits(Words{}));
  static constexpr size_t kWordCount = kLaneCountOf<Words>;

  static void generate_blocks(const uint64_t* seeds, const uint64_t* streams,
                              const uint64_t* counters, uint64_t* const words[4], size_t count) {
    for (size_t index = 0; index < count; index += kWordCount) {
      const size_t remaining = count - index;
      const auto block = compute_philox_block(load_lanes<Words>(seeds + index, remaining),
                                              load_lanes<Words>(streams + index, remaining),
                                              load_lanes<Words>(counters + index, remaining));
#pragma GCC unroll 4
      for (int word = 0; word < 4; ++word)
        store_lanes(words[word] + index, block.words[word], remaining);
    }
  }

  static void generate_uniforms(uint64_t seed, uint64_t stream, uint64_t position, double* result,
                                size_t count) {
    static constexpr uint64_t kLanePositions[] = {0, 4, 8, 12, 16, 20, 24, 28};
    constexpr size_t kGroupSize = 4 * kWordCount;
    while (count > 0) {
      const auto block = compute_philox_block(Words{} + seed, Words{} + stream,
                                              (position + load_lanes<Words>(kLanePositions)) / 4);
      const size_t skipped = position % 4;
      const size_t used = count < kGroupSize - skipped ? count : kGroupSize - skipped;
      double partial_group[kGroupSize];
      store_four_columns(used == kGroupSize ? result : partial_group,
                         convert_to_uniform(block.words[0]), convert_to_uniform(block.words[1]),
                         convert_to_uniform(block.words[2]), convert_to_uniform(block.words[3]));
      if (used < kGroupSize)
        __builtin_memcpy(result, partial_group + skipped, used * sizeof(double));
      result += used;
      position += used;
      count -= used;
    }
  }

  /// Stores lane 0 of each of `a` to `d`, then lane 1 of each, and so on.
  ALATE_KERNEL static void store_four_columns(double* rows, Uniforms a, Uniforms b, Uniforms c,
                                              Uniforms d) {
    interleave_lanes(a, c);
    interleave_lanes(b, d);
    interleave_lanes(a, b);
    interleave_lanes(c, d);
    store_lanes(rows, a);
    store_lanes(rows + kWordCount, b);
    store_lanes(rows + 2 * kWordCount, c);
    store_lanes(rows + 3 * kWordCount, d);
  }

 public:
  static constexpr ArrayFunctions kFunctions = {
      .exp = map_unary<evaluate_lanes<ExpKernel, exp>>,
      .log = map_unary<evaluate_lanes<LogKernel, log>>,
      .sin = map_unary<evaluate_lanes<SinKernel, sin>>,
      .cos = map_unary<evaluate_lanes<CosKernel, cos>>,
      .tan = map_unary<evaluate_lanes<TanKernel, tan>>,
      .asin = map_unary<evaluate_lanes<AsinKernel, asin>>,
      .acos = map_unary<evaluate_lanes<AcosKernel, acos>>,
      .atan = map_unary<evaluate_lanes<AtanKernel, atan>>,
      .normal_cdf = map_unary<evaluate_normal_cdf>,
      .normal_quantile = map_unary<evaluate_lanes<NormalQuantileKernel, normal_quantile>>,
      .pow = map_binary<evaluate_power>,
      .atan2 = map_binary<evaluate_lanes<Atan2Kernel, atan2>>,
      .generate_blocks = generate_blocks,
      .generate_uniforms = generate_uniforms};
};

}  // namespace alate::math
