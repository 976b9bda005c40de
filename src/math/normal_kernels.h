#pragma once

#include <iterator>

#include "math/exponential_kernels.h"

namespace alate::math {

template <size_t RowCount, size_t Count, typename Real>
ALATE_KERNEL Real evaluate_table_row(const double (&table)[RowCount][Count], WordOf<Real> index,
                                     Real x, auto lookup) {
  return evaluate_series<Count>(lookup.load_row(table, index), x);
}

struct NormalCdfKernel {
  ALATE_KERNEL static auto accepts(auto x) { return get_magnitude(x) < 6; }

  template <typename Real, typename Lookup = DirectLookup>
  ALATE_KERNEL static Real evaluate(Real x, Lookup lookup = {}) {
    const Real magnitude = get_magnitude(x);
    const Real shifted = magnitude + kRoundingShift / 16;
    const Real center = shifted - kRoundingShift / 16;
    const Real tail =
        evaluate_table_row(kNormalCdfTable, to_bits(shifted) % 128, magnitude - center, lookup);
    // Selects `tail` or 1 - `tail` without a branch, because the sign of x is unpredictable.
    return (0.5 + copy_sign(broadcast_lanes<Real>(0.5), x)) - copy_sign(tail, x);
  }
};

/// Returns normal_cdf(x) for |x| >= 6. `kExponential` computes exp(high + low).
template <auto kExponential, typename Real>
ALATE_KERNEL Real compute_tail_cdf(Real x) {
  const Extended<Real> square = multiply_extended(x, x);
  const Real tail = evaluate_series<std::size(kNormalTailCoefficients)>(kNormalTailCoefficients,
                                                                        1 / square.high) /
                    get_magnitude(x) * kExponential(-0.5 * square.high, -0.5 * square.low);
  return select_lanes(x < 0, tail, 1 - tail);
}

/// Above this argument, normal_cdf rounds to 1.
inline constexpr double kCdfSaturation = 9;

/// The tails, up to the arguments whose result is close to underflow.
struct NormalTailKernel {
  ALATE_KERNEL static auto accepts(auto x) { return get_magnitude(x) >= 6 && x > -36; }

  template <typename Real>
  ALATE_KERNEL static Real evaluate(Real x) {
    return compute_tail_cdf<ExtendedExpKernel::evaluate<Real>>(
        select_lanes(x < kCdfSaturation, x, kCdfSaturation));
  }
};

/// Evaluates a table that has eight rows per binade, the first of which starts at `origin`.
template <typename Real, typename Lookup = DirectLookup>
ALATE_KERNEL Real evaluate_binade_table(const auto& table, double origin, Real x,
                                        Lookup lookup = {}) {
  const auto interval = to_bits(x) >> 49;
  const Real center = from_bits(interval << 49 | uint64_t{1} << 48);
  return evaluate_table_row(table, interval - (to_bits(origin) >> 49), x - center, lookup);
}

template <typename Real>
ALATE_KERNEL Real get_tail_probability(Real probability) {
  return select_lanes(1 - probability < probability, 1 - probability, probability);
}

struct NormalQuantileKernel {
  static constexpr double kOrigin = 0x1p-11;

  ALATE_KERNEL static auto accepts(auto probability) {
    return get_tail_probability(probability) >= kOrigin;
  }

  template <typename Real, typename Lookup = DirectLookup>
  ALATE_KERNEL static Real evaluate(Real probability, Lookup lookup = {}) {
    return (probability - 0.5) * evaluate_binade_table(kCentralQuantileTable, kOrigin,
                                                       get_tail_probability(probability), lookup);
  }
};

}  // namespace alate::math
