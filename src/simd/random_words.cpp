#include "simd/random_words.h"

#include <algorithm>
#include <utility>

#include "math/array_functions.h"
#include "simd/arithmetic.h"
#include "simd/chunks.h"

namespace alate::simd {
namespace {

using enum Opcode;

bool has_shared_generator(const Step& step) {
  return !step.sources[0].is_varying && !step.sources[1].is_varying;
}

/// Takes the seeds and streams from `blocks`.
void generate_words(const Step& step, const RandomBlocks& blocks,
                    const RandomBlocks::Lanes& counters, std::array<RandomBlocks::Lanes, 4>& words,
                    int64_t count) {
  uint64_t* const outputs[] = {words[0].data(), words[1].data(), words[2].data(), words[3].data()};
  math::get_array_functions(step.instruction_set)
      .generate_blocks(blocks.keys[0].data(), blocks.keys[1].data(), counters.data(), outputs,
                       count);
}

void generate_blocks(const Step& step, RandomBlocks& blocks, int64_t count) {
  generate_words(step, blocks, blocks.keys[2], blocks.words, count);
  blocks.lane_count = count;
}

/// For lanes that are at different offsets in their blocks of one generator. Generates the blocks
/// of only those with a nonzero word in `changes`.
[[gnu::noinline]] void update_shared_blocks(const Step& step, RandomBlocks& blocks,
                                            const uint64_t* changes, int64_t count) {
  std::array<uint16_t, kMaxLaneCount> changed_lanes;
  RandomBlocks::Lanes counters;
  int64_t changed_count = 0;
  for (int64_t lane = 0; lane < count; ++lane) {
    if (changes[lane] == 0) continue;
    counters[changed_count] = blocks.keys[2][lane];
    changed_lanes[changed_count++] = lane;
  }
  std::array<RandomBlocks::Lanes, 4> words;
  generate_words(step, blocks, counters, words, changed_count);
  for (int64_t index = 0; index < changed_count; ++index) {
    const size_t lane = changed_lanes[index];
#pragma GCC unroll 4
    for (size_t word = 0; word < 4; ++word) blocks.words[word][lane] = words[word][index];
  }
}

[[gnu::always_inline]] inline void draw_from_lane_blocks(const Step& step, Frame& frame) {
  RandomBlocks& blocks = frame.random_blocks[step.immediate % frame.random_blocks.size()];
  uint64_t* seeds = blocks.keys[0].data();
  uint64_t* streams = blocks.keys[1].data();
  uint64_t* counters = blocks.keys[2].data();
  uint64_t* results = frame.words + step.destination.index;
  const int64_t count = pad_lane_count(frame.lane_count);
  visit_lanes(step, frame, [=](int64_t lane, uint64_t seed, uint64_t stream, uint64_t position) {
    results[lane] =
        (seeds[lane] ^ seed) | (streams[lane] ^ stream) | (counters[lane] ^ position / 4);
    seeds[lane] = seed;
    streams[lane] = stream;
    counters[lane] = position / 4;
  });
  if (count > blocks.lane_count || !are_all_zero(results, count)) {
    // With a stride that is a multiple of 4, all lanes change together.
    if (count > blocks.lane_count || !has_shared_generator(step) ||
        (results[0] != 0 && results[1] != 0)) {
      generate_blocks(step, blocks, count);
    } else {
      update_shared_blocks(step, blocks, results, count);
    }
  }
  visit_lanes(step, frame, [&blocks, results](int64_t lane, uint64_t, uint64_t, uint64_t position) {
    const uint64_t is_odd = -(position & 1);
    results[lane] = compute_lane(
        kSelect, -(position >> 1 & 1),
        compute_lane(kSelect, is_odd, blocks.words[3][lane], blocks.words[2][lane], 0),
        compute_lane(kSelect, is_odd, blocks.words[1][lane], blocks.words[0][lane], 0), 0);
  });
}

/// Handles a shared generator from which each iteration draws a few words. The first draw of a
/// batch generates the blocks for all of them.
[[gnu::always_inline]] inline bool draw_consecutive_words(const Step& step, Frame& frame) {
  const uint64_t seed = frame.words[step.sources[0].index];
  const uint64_t stream = frame.words[step.sources[1].index];
  const uint64_t* positions = frame.words + step.sources[2].index;
  const uint64_t last_position = positions[frame.lane_count - 1];
  RandomWords& cache = frame.random_words;
  if (last_position - positions[0] > cache.words.size() - 4) return false;
  const auto contains_word = [&](uint64_t position) {
    return position - cache.first_position < cache.count;
  };
  if (!contains_word(positions[0]) || !contains_word(last_position) || cache.seed != seed ||
      cache.stream != stream) {
    const uint64_t stride =
        std::clamp<uint64_t>(positions[1] - positions[0], 1, cache.words.size());
    cache.seed = seed;
    cache.stream = stream;
    cache.first_position = positions[0] / 4 * 4;
    cache.count = std::min(last_position - cache.first_position + stride, cache.words.size());
    math::get_array_functions(step.instruction_set)
        .generate_words(seed, stream, cache.first_position, cache.words.data(), cache.count);
  }
  const uint64_t first_position = cache.first_position;
  const uint64_t word_count = cache.count;
  uint64_t* results = frame.words + step.destination.index;
  for (int64_t lane = 0, count = frame.lane_count; lane < count; ++lane) {
    const uint64_t offset = positions[lane] - first_position;
    if (offset >= word_count) return false;
    results[lane] = cache.words[offset];
  }
  fill_padding(results, frame.lane_count);
  return true;
}

[[gnu::always_inline]] inline bool draw_words(const Step& step, Frame& frame) {
  if (!has_shared_generator(step) || !draw_consecutive_words(step, frame))
    draw_from_lane_blocks(step, frame);
  return true;
}

}  // namespace

Primitive select_random_primitive(math::InstructionSet instruction_set) {
  return select_target<draw_words>(instruction_set);
}

}  // namespace alate::simd
