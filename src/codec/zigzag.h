#pragma once

#include <cstdint>

namespace alate {

/// Maps 0, -1, 1, -2, ... to 0, 1, 2, 3, ..., so that a small magnitude has a short varint.
constexpr uint64_t encode_zigzag(int64_t number) {
  return static_cast<uint64_t>(number) << 1 ^ static_cast<uint64_t>(number >> 63);
}

constexpr int64_t decode_zigzag(uint64_t encoded) {
  return static_cast<int64_t>(encoded >> 1 ^ -(encoded & 1));
}

}  // namespace alate
