#include "math/random_generator.h"

#include <algorithm>
#include <cstring>

#include "math/array_functions.h"

namespace alate::math {
namespace {

/// The next draws of a long stream, which the array functions compute faster.
struct Lookahead {
  static constexpr uint64_t kSize = 128;

  uint64_t seed = 0;
  uint64_t stream = 0;
  uint64_t last_position = 0;
  /// Each use adds 1, and each refill costs kSize / 2, so streams that evict each other rarely
  /// refill.
  int64_t credit = 0;
  bool has_normals = false;
  uint64_t words[kSize] = {};
  double normals[kSize] = {};

  bool contains_draw(RandomGenerator::State state) const {
    return last_position == (state[2] | (kSize - 1)) && seed == state[0] && stream == state[1];
  }

  [[gnu::noinline]] bool try_refill(RandomGenerator::State state) {
    if (++credit < 0) return false;
    credit = std::min<int64_t>(credit, kSize) - int64_t{kSize / 2};
    seed = state[0];
    stream = state[1];
    last_position = state[2] | (kSize - 1);
    has_normals = false;
    get_functions().generate_words(seed, stream, state[2] / kSize * kSize, words, kSize);
    return true;
  }

  [[gnu::noinline]] void compute_normals() {
    for (size_t index = 0; index < kSize; ++index)
      normals[index] = convert_to_uniform(words[index]);
    get_functions().normal_quantile(normals, normals, kSize);
    has_normals = true;
  }

  /// Returns whether it has the next word of the generator in `state`, possibly from now on.
  bool try_load_draw(RandomGenerator::State state) {
    return state[2] >= 2 * kSize &&
           (contains_draw(state) || (state[2] % kSize == 0 && try_refill(state)));
  }

  static const ArrayFunctions& get_functions() {
    static const ArrayFunctions& functions = get_array_functions(detect_instruction_set());
    return functions;
  }
};

thread_local constinit Lookahead lookahead;

}  // namespace

double RandomGenerator::draw_normal() {
  const uint64_t index = position_ % Lookahead::kSize;
  if (!lookahead.try_load_draw(get_state())) return normal_quantile(draw_uniform());
  if (!lookahead.has_normals) lookahead.compute_normals();
  if (position_++ % 4 == 0) std::memcpy(block_.data(), lookahead.words + index, sizeof(block_));
  ++lookahead.credit;
  return lookahead.normals[index];
}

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
  if (lookahead.try_load_draw(get_state())) {
    std::memcpy(block_.data(), lookahead.words + position_ % Lookahead::kSize / 4 * 4,
                sizeof(block_));
    lookahead.credit += std::ssize(block_);
    return;
  }
  std::ranges::copy(compute_philox_block(seed_, stream_, position_ / 4).words, block_.begin());
}

}  // namespace alate::math
