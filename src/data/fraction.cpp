#include "data/fraction.h"

#include <atomic>
#include <cstdlib>
#include <numeric>

namespace alate {
namespace {

/// Day counts, percentages and time steps have denominators below this limit.
constexpr int64_t kTabulatedLimit = 1024;

struct alignas(4) ProperFraction {
  uint16_t numerator;
  uint16_t denominator;
};

/// Entry [d][n] is n / d in lowest terms, or zero until it is first needed. Only the pages of the
/// denominators in use are resident.
std::atomic<ProperFraction> proper_fractions[kTabulatedLimit][kTabulatedLimit];

[[gnu::noinline]] Fraction reduce_by_gcd(int64_t numerator, int64_t denominator,
                                         int64_t remainder) {
  const int64_t factor = std::gcd(remainder, denominator);
  if (denominator < kTabulatedLimit) {
    proper_fractions[denominator][remainder].store(
        {static_cast<uint16_t>(remainder / factor), static_cast<uint16_t>(denominator / factor)},
        std::memory_order_relaxed);
  }
  return {numerator / factor, denominator / factor};
}

}  // namespace

Fraction reduce_fraction(int64_t numerator, int64_t denominator) noexcept {
  const int64_t quotient = numerator / denominator;
  const int64_t remainder = std::abs(numerator % denominator);
  if (denominator < kTabulatedLimit) {
    const ProperFraction part =
        proper_fractions[denominator][remainder].load(std::memory_order_relaxed);
    if (part.denominator != 0) {
      return {quotient * part.denominator + (numerator < 0 ? -part.numerator : part.numerator),
              part.denominator};
    }
  }
  return reduce_by_gcd(numerator, denominator, remainder);
}

}  // namespace alate
