#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

// Error-free transformations and polynomial evaluation for the kernels. None of them uses FMA.
namespace alate::math {

/// The unevaluated sum `high + low`.
struct DoubleDouble {
  double high;
  double low;
};

/// Adding this constant to |x| < 2^51 rounds x to an integer, held in the low bits of the sum.
inline constexpr double kRoundingShift = 0x1.8p52;

inline uint64_t to_bits(double x) { return std::bit_cast<uint64_t>(x); }
inline double from_bits(uint64_t bits) { return std::bit_cast<double>(bits); }

/// Splits `x` exactly into its leading 26 significant bits and the remainder.
inline DoubleDouble split_significand(double x) {
  const double high = from_bits(to_bits(x) & (~uint64_t{0} << 27));
  return {high, x - high};
}

/// Exact sum, provided that `larger` is a multiple of the unit in the last place of `smaller`.
inline DoubleDouble add_ordered(double larger, double smaller) {
  const double sum = larger + smaller;
  return {sum, (larger - sum) + smaller};
}

/// Product with a relative error below 2^-100, barring overflow and underflow.
inline DoubleDouble multiply_extended(double left, double right) {
  const DoubleDouble a = split_significand(left);
  const DoubleDouble b = split_significand(right);
  const double product = left * right;
  return {product, ((a.high * b.high - product) + a.high * b.low + a.low * b.high) + a.low * b.low};
}

/// Evaluates `Count` coefficients, constant term first, by Estrin's scheme.
template <size_t Count>
[[gnu::always_inline]] inline double evaluate_polynomial(const double* coefficients, double x) {
  if constexpr (Count == 1) {
    return coefficients[0];
  } else {
    constexpr size_t kHalf = std::bit_floor(Count - 1);
    double power = x;
#pragma GCC unroll 4
    for (size_t degree = 1; degree < kHalf; degree *= 2) power *= power;
    return evaluate_polynomial<kHalf>(coefficients, x) +
           power * evaluate_polynomial<Count - kHalf>(coefficients + kHalf, x);
  }
}

/// Adds the constant term last, so that only one rounding error has the magnitude of the result.
template <size_t Count>
[[gnu::always_inline]] inline double evaluate_series(const double (&coefficients)[Count],
                                                     double x) {
  return coefficients[0] + x * evaluate_polynomial<Count - 1>(coefficients + 1, x);
}

}  // namespace alate::math
