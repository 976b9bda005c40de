#pragma once

#include <cstdint>

namespace alate {

/// 2^64 divided by the golden ratio: the multiplier of Fibonacci hashing, and SplitMix64's step.
inline constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;

/// The SplitMix64 finalizer: a bijection that is the same on every node and in every build.
constexpr uint64_t mix_bits(uint64_t bits) {
  bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9;
  bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EB;
  return bits ^ (bits >> 31);
}

}  // namespace alate
