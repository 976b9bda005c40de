#include "codec/path_limits.h"

#include <atomic>
#include <bit>
#include <cstdint>
#include <cstdlib>

#include "base/mix_bits.h"

namespace alate {

size_t select_path_limit(size_t limit) {
  static const char* const seed = std::getenv("ALATE_PATH_LIMITS");
  if (seed == nullptr) [[likely]]
    return limit;
  static std::atomic<uint64_t> state = mix_bits(std::strtoull(seed, nullptr, 10));
  const uint64_t bits = mix_bits(++state);
  // Half of the results are `limit`, so that a path with several limits is still taken.
  if (bits % 2 == 0) return limit;
  return bits % 8 == 1 ? 0 : limit >> (bits >> 3) % (std::bit_width(limit) + 1);
}

}  // namespace alate
