#pragma once

#include "math/array_functions.h"
#include "math/functions.h"
#include "math/normal_kernels.h"
#include "math/philox.h"
#include "math/sum_kernels.h"
#include "math/trigonometric_kernels.h"

namespace alate::math {

/// Implements ArrayFunctions on `Vector`. `kSet` gives each instantiation its own symbols.
template <InstructionSet kSet>
class ArrayKernels {
  /// Replaces the arguments that a kernel does not accept. It keeps every table index in range.
  static constexpr double kSubstitute = 0.5;

  /// A result, and the mask of the lanes in which the scalar function must replace it.
  template <typename Real>
  struct PartialResult {
    Real lanes;
    unsigned rejected_mask = 0;
  };

  template <typename Real>
  ALATE_KERNEL static unsigned find_false_lanes(auto condition) {
    return ~get_lane_mask(condition) % (1U << kLaneCountOf<Real>);
  }

  // An evaluator applies a kernel to any arguments. `lookup` is empty or a RecordedLookup.

  template <typename BaseKernel>
  struct Unary {
    using Kernel = BaseKernel;

    template <typename Real>
    ALATE_KERNEL static PartialResult<Real> evaluate(Real x, auto... lookup) {
      const auto is_accepted = Kernel::accepts(x);
      // The offsets of a RecordedLookup are always in range.
      if (sizeof...(lookup) == 0 && !are_all_true(is_accepted)) [[unlikely]]
        x = select_lanes(is_accepted, x, kSubstitute);
      return {Kernel::evaluate(x, lookup...), find_false_lanes<Real>(is_accepted)};
    }
  };

  /// Options far from the money make the tails too common for the scalar function.
  struct NormalCdf {
    using Kernel = NormalCdfKernel;

    template <typename Real>
    ALATE_KERNEL static PartialResult<Real> evaluate(Real x, auto... lookup) {
      const auto [central, tail_mask] = Unary<Kernel>::evaluate(x, lookup...);
      if ((tail_mask & (tail_mask - 1)) == 0) [[likely]]
        return {central, tail_mask};
      const auto is_central = Kernel::accepts(x);
      const auto [tail, rejected_mask] =
          Unary<NormalTailKernel>::evaluate(select_lanes(is_central, kCdfSaturation, x));
      return {select_lanes(is_central, central, tail), rejected_mask};
    }
  };

  struct Power {
    using Kernel = PowerLogarithmKernel;

    template <typename Real>
    ALATE_KERNEL static PartialResult<Real> evaluate(Real base, Real exponent, auto... lookup) {
      if (are_all_true(exponent == 2)) return {base * base};
      const auto is_accepted = Kernel::accepts(base, exponent);
      const auto [high, low] = Kernel::evaluate(base, exponent, lookup...);  // Its index wraps.
      return {ExtendedExpKernel::evaluate(high, low),
              find_false_lanes<Real>(is_accepted && ExtendedExpKernel::accepts(high, low))};
    }
  };

  struct Atan2 {
    using Kernel = Atan2Kernel;

    template <typename Real>
    ALATE_KERNEL static PartialResult<Real> evaluate(Real y, Real x) {
      const auto is_accepted = Kernel::accepts(y, x);
      return {Kernel::evaluate(select_lanes(is_accepted, y, kSubstitute),
                               select_lanes(is_accepted, x, kSubstitute)),
              find_false_lanes<Real>(is_accepted)};
    }
  };

  /// Stores at most `count` lanes of `partial` at `result`, which may be one of `inputs`.
  template <auto kFunction, typename Real>
  ALATE_KERNEL static void complete_lanes(PartialResult<Real> partial, double* result, size_t count,
                                          auto... inputs) {
    if (partial.rejected_mask == 0) [[likely]]
      return store_lanes(result, partial.lanes, count);
    double completed[kLaneCountOf<Real>];
    store_lanes(completed, partial.lanes);
    for (unsigned mask = partial.rejected_mask; mask != 0; mask &= mask - 1) {
      const size_t lane = __builtin_ctz(mask);
      if (lane < count) completed[lane] = kFunction(inputs[lane]...);
    }
    store_lanes(result, load_lanes<Real>(completed), count);
  }

#ifdef __AVX2__
  static constexpr size_t kMaxBlockSize = 256;

  /// Maps the whole Bundles among the first kMaxBlockSize elements, and returns their total size.
  template <typename Evaluator, auto kFunction>
  ALATE_KERNEL static size_t map_block(double* result, size_t count, auto... inputs) {
    using Real = Bundle<Vector>;
    using Kernel = typename Evaluator::Kernel;
    constexpr size_t kStep = kLaneCountOf<Real>;
    const size_t size = count < kMaxBlockSize ? count - count % kStep : kMaxBlockSize;
    if constexpr (requires { Kernel::evaluate(load_lanes<Real>(inputs)..., OffsetRecorder{}); }) {
      alignas(Vector) uint64_t offsets[kMaxBlockSize];
      for (size_t index = 0; index < size; index += kStep)
        Kernel::evaluate(load_lanes<Real>(inputs + index)..., OffsetRecorder{offsets + index});
      for (size_t index = 0; index < size; index += kStep) {
        complete_lanes<kFunction>(Evaluator::evaluate(load_lanes<Real>(inputs + index)...,
                                                      RecordedLookup{offsets + index}),
                                  result + index, kStep, inputs + index...);
      }
    } else {
      for (size_t index = 0; index < size; index += kStep) {
        complete_lanes<kFunction>(Evaluator::evaluate(load_lanes<Real>(inputs + index)...),
                                  result + index, kStep, inputs + index...);
      }
    }
    return size;
  }
#endif

  template <typename Evaluator, auto kFunction>
  ALATE_KERNEL static void map_arrays(double* result, size_t count, auto... inputs) {
    size_t index = 0;
#ifdef __AVX2__
    while (count - index >= 2 * kLaneCount)
      index += map_block<Evaluator, kFunction>(result + index, count - index, inputs + index...);
#endif
    for (; index < count; index += kLaneCount) {
      complete_lanes<kFunction>(
          Evaluator::evaluate(load_lanes<Vector>(inputs + index, count - index)...), result + index,
          count - index, inputs + index...);
    }
  }

  template <typename Evaluator, double (*kFunction)(double)>
  static void map_unary(const double* x, double* result, size_t count) {
    map_arrays<Evaluator, kFunction>(result, count, x);
  }

  template <typename Evaluator, double (*kFunction)(double, double)>
  static void map_binary(const double* left, const double* right, double* result, size_t count) {
    map_arrays<Evaluator, kFunction>(result, count, left, right);
  }

  /// Philox needs 64-bit products, which scalar code computes faster than four lanes do.
  using Words = std::conditional_t<(kLaneCount > 4), WordVector, uint64_t>;
  static constexpr size_t kWordCount = kLaneCountOf<Words>;
  using WideWords = std::conditional_t<(kWordCount > 1), Bundle<Words>, Words>;

  template <typename Lanes>
  ALATE_KERNEL static void generate_lanes(uint64_t* const words[4], size_t index, size_t count,
                                          auto... keys) {
    const auto block = compute_philox_block(load_lanes<Lanes>(keys + index, count)...);
#pragma GCC unroll 4
    for (int word = 0; word < 4; ++word) store_lanes(words[word] + index, block.words[word], count);
  }

  static void generate_blocks(const uint64_t* seeds, const uint64_t* streams,
                              const uint64_t* counters, uint64_t* const words[4], size_t count) {
    size_t index = 0;
    for (; index + kLaneCountOf<WideWords> <= count; index += kLaneCountOf<WideWords>)
      generate_lanes<WideWords>(words, index, kLaneCountOf<WideWords>, seeds, streams, counters);
    for (; index < count; index += kWordCount)
      generate_lanes<Words>(words, index, count - index, seeds, streams, counters);
  }

  /// Stores lane 0 of each word of `block`, then lane 1 of each, and so on.
  template <size_t kPart>
  ALATE_KERNEL static void store_blocks(uint64_t* words, const auto& block) {
    auto a = from_bits(get_part<kPart>(block.words[0]));
    auto b = from_bits(get_part<kPart>(block.words[1]));
    auto c = from_bits(get_part<kPart>(block.words[2]));
    auto d = from_bits(get_part<kPart>(block.words[3]));
    interleave_lanes(a, c);
    interleave_lanes(b, d);
    interleave_lanes(a, b);
    interleave_lanes(c, d);
    store_lanes(words, to_bits(a));
    store_lanes(words + kWordCount, to_bits(b));
    store_lanes(words + 2 * kWordCount, to_bits(c));
    store_lanes(words + 3 * kWordCount, to_bits(d));
  }

  template <typename Lanes>
  ALATE_KERNEL static void generate_group(uint64_t seed, uint64_t stream, uint64_t position,
                                          uint64_t* words) {
    static constexpr uint64_t kOffsets[] = {0,  4,  8,  12, 16, 20, 24, 28,
                                            32, 36, 40, 44, 48, 52, 56, 60};
    const auto block = compute_philox_block(Lanes{} + seed, Lanes{} + stream,
                                            (position + load_lanes<Lanes>(kOffsets)) / 4);
    store_blocks<0>(words, block);
    if constexpr (HasBundle<Lanes>) store_blocks<1>(words + 4 * kWordCount, block);
  }

  static void generate_words(uint64_t seed, uint64_t stream, uint64_t position, uint64_t* words,
                             size_t count) {
    size_t index = 0;
    for (; index + 4 * kWordCount < count; index += 4 * kLaneCountOf<WideWords>)
      generate_group<WideWords>(seed, stream, position + index, words + index);
    if (index < count) generate_group<Words>(seed, stream, position + index, words + index);
  }

  static SumEstimate sum_elements(const double* x, size_t count) {
    return estimate_sum<false>(x, count, 0);
  }
  static SumEstimate sum_squared_deviations(const double* x, size_t count, double center) {
    return estimate_sum<true>(x, count, center);
  }

 public:
  static constexpr ArrayFunctions kFunctions = {
      .exp = map_unary<Unary<ExpKernel>, exp>,
      .log = map_unary<Unary<LogKernel>, log>,
      .sin = map_unary<Unary<SinKernel>, sin>,
      .cos = map_unary<Unary<CosKernel>, cos>,
      .tan = map_unary<Unary<TanKernel>, tan>,
      .asin = map_unary<Unary<AsinKernel>, asin>,
      .acos = map_unary<Unary<AcosKernel>, acos>,
      .atan = map_unary<Unary<AtanKernel>, atan>,
      .normal_cdf = map_unary<NormalCdf, normal_cdf>,
      .normal_quantile = map_unary<Unary<NormalQuantileKernel>, normal_quantile>,
      .pow = map_binary<Power, pow>,
      .atan2 = map_binary<Atan2, atan2>,
      .generate_blocks = generate_blocks,
      .generate_words = generate_words,
      .sum_elements = sum_elements,
      .sum_squared_deviations = sum_squared_deviations};
};

}  // namespace alate::math
