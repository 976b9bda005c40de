#include "math/random_generator.h"

#include <Random123/philox.h>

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
  const auto words = r123::Philox4x64()({{position_ / 4, 0, 0, 0}}, {{seed_, stream_}});
  block_ = {words[0], words[1], words[2], words[3]};
}

}  // namespace alate::math
