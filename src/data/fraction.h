#pragma once

#include <cstdint>

namespace alate {

struct Fraction {
  int64_t numerator;
  int64_t denominator;
};

/// Returns the fraction in lowest terms. `denominator` must be positive. Thread-safe.
Fraction reduce_fraction(int64_t numerator, int64_t denominator) noexcept;

}  // namespace alate
