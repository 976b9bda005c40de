#pragma once

#include <array>
#include <cstdint>

#include "math/functions.h"
#include "math/philox.h"

namespace alate::math {

/// A counter-based generator. Word i of a stream is word i % 4 of Philox4x64-10 with the key
/// (seed, stream) and the counter (i / 4, 0, 0, 0). The sequences are fixed for all releases.
/// Trivially copyable and pointer-free, so it can be the payload of a raw heap object.
class RandomGenerator {
 public:
  RandomGenerator(uint64_t seed, uint64_t stream) : seed_(seed), stream_(stream) {}

  /// The seed, the stream and the number of words that have been drawn.
  using State = std::array<uint64_t, 3>;
  explicit RandomGenerator(State state) : seed_(state[0]), stream_(state[1]), position_(state[2]) {
    if (position_ == 0) return;
    --position_;  // The block is that of the last word drawn, since `equal?` compares it.
    generate_block();
    ++position_;
  }
  State get_state() const { return {seed_, stream_, position_}; }

  uint64_t draw_word() {
    if (position_ % 4 == 0) generate_block();
    return block_[position_++ % 4];
  }

  /// Returns an odd multiple of 2^-53 in the open interval (0, 1). Consumes one word.
  double draw_uniform() { return convert_to_uniform(draw_word()); }

  /// Returns a standard normal variate by inversion. Consumes one word.
  double draw_normal();

  /// Returns an unbiased integer in [0, bound). `bound` must be positive.
  uint64_t draw_integer(uint64_t bound);

 private:
  void generate_block();

  uint64_t seed_;
  uint64_t stream_;
  uint64_t position_ = 0;
  std::array<uint64_t, 4> block_{};
};

}  // namespace alate::math
