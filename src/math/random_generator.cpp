#include "math/random_generator.h"

#include <algorithm>

namespace alate::math {

uint64_t RandomGenerator::draw_integer(uint64_t bound) {
  // Lemire's method: rejects the 2^64 mod `bound` products that would bias the high word.
  while (true) {
    const __uint128_t product = __uint128_t{draw_word()} * bound;
    const auto fraction = static_cast<uint64_t>(product);
    if (fraction >= bound || fraction >= -bound % bound) {
      return static_cast<uint64_t>(product >> 64);
    }
  }
}

void RandomGenerator::generate_block() {
  std::ranges::copy(compute_philox_block(seed_, stream_, position_ / 4).words, block_.begin());
}

}  // namespace alate::math
