#pragma once

#include <string_view>

#include "value/value.h"

namespace alate {

inline uint64_t mix_bits(uint64_t bits) {
  const auto product = static_cast<unsigned __int128>(bits) * 0x9E3779B97F4A7C15;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

uint64_t compute_bytes_hash(std::string_view bytes);

/// Returns the same hash for values that are `equal?`, on every node. It reads a bounded part of a
/// graph, apart from whole strings and numeric vectors, and so terminates on cycles.
uint64_t compute_equal_hash(Value value);

}  // namespace alate
