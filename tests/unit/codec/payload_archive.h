#pragma once

#include <random>

#include "base/bytes.h"
#include "codec/wire/payload_archive.h"

namespace alate {

/// Calls `decode` with copies of `bytes` that have up to three damaged bytes each. Returns how many
/// it has rejected.
size_t count_rejected_mutations(const Bytes& bytes, size_t count, const auto& decode) {
  std::mt19937_64 random(bytes.size());
  size_t rejected_count = 0;
  for (; count > 0; --count) {
    Bytes damaged = bytes;
    for (uint64_t flip_count = 1 + random() % 3; flip_count > 0; --flip_count) {
      char& byte = damaged[random() % damaged.size()];
      byte = static_cast<char>(byte ^ (1 << random() % 8));
    }
    try {
      decode(damaged);
    } catch (const DecodeError&) {
      ++rejected_count;
    }
  }
  return rejected_count;
}

}  // namespace alate
