#pragma once

#include <string_view>

#include "base/mix_bits.h"
#include "value/value.h"

namespace alate {

/// A cheaper mixer than mix_bits, for table lookups. It is not a bijection.
inline uint64_t fold_multiply(uint64_t bits) {
  const auto product = static_cast<unsigned __int128>(bits) * kGoldenRatio;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

uint64_t compute_bytes_hash(std::string_view bytes);

/// Returns the same hash for values that are `equal?`, on every node. It reads a bounded part of a
/// graph, apart from whole strings and numeric vectors, and so terminates on cycles.
uint64_t compute_equal_hash(Value value);

}  // namespace alate
