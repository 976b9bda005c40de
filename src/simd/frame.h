#pragma once

#include <array>
#include <cstddef>

#include "simd/invocation.h"

namespace alate::simd {

/// The width of the widest register. A batch is padded to a multiple of it.
inline constexpr int kChunkLaneCount = 8;
inline constexpr int kMaxUniformCount = 16384;
inline constexpr int kMaxVaryingSlotCount = 512;
inline constexpr int kPlanWordCount = kMaxUniformCount + kMaxVaryingSlotCount * kMaxLaneCount;

constexpr int64_t pad_lane_count(int64_t lane_count) {
  return (lane_count + kChunkLaneCount - 1) & -kChunkLaneCount;
}

/// The Philox blocks that kRandomWord generated last. Each serves four consecutive words.
struct RandomBlocks {
  using Lanes = std::array<uint64_t, kMaxLaneCount>;

  alignas(64) std::array<Lanes, 3> keys{};  ///< Seeds, streams and counters
  std::array<Lanes, 4> words;
  int64_t lane_count = 0;
};

/// The words of one generator that kRandomWord generated last for lanes that share it.
struct RandomWords {
  alignas(64) std::array<uint64_t, std::size_t{8} * kMaxLaneCount> words;
  uint64_t seed = 0;
  uint64_t stream = 0;
  uint64_t first_position = 0;
  uint64_t count = 0;
};

/// The results of a kCallCached in the lanes of `masks`.
struct CachedCall {
  struct Key {
    friend bool operator==(const Key&, const Key&) = default;

    const void* step = nullptr;
    uint64_t run_count = 0;  ///< It identifies the batch, together with the next.
    int64_t begin = 0;
    std::array<uint64_t, 4> inputs{};  ///< 0 for a varying one
  };

  alignas(64) uint64_t results[kMaxLaneCount];
  uint64_t masks[kMaxLaneCount];
};

inline constexpr int kCachedSearchBitCount = 7;

/// The results of a search for one key. See search_caching.h.
struct CachedSearch {
  static constexpr size_t kMaxResultCount = 2;

  struct Key {
    friend bool operator==(const Key&, const Key&) = default;

    uint64_t run_count = 0;  ///< It identifies the batch, together with the next.
    int64_t begin = 0;
    uint64_t search_id = 0;
    uint64_t word = 0;
  };

  /// No power of two, so that the first lanes of the entries are in different cache sets.
  alignas(64) uint64_t results[kMaxResultCount][kMaxLaneCount + kChunkLaneCount];
};

/// The working memory of one thread. Only the pages that a kernel uses become resident.
struct Frame {
  Invocation* invocation = nullptr;
  /// Of the current batch, which starts at Invocation::begin. The padding lanes of every value
  /// repeat the last lane, so that only consecutive accesses and effects have to exclude them.
  int64_t lane_count = 0;
  /// One word for each uniform value, and then a slot of Plan::lane_count words for each varying
  /// value that is live.
  alignas(64) uint64_t words[kPlanWordCount];
  /// For each slot, a register that machine code has spilled.
  uint64_t spills[kMaxVaryingSlotCount][kChunkLaneCount];
  /// A register whose lanes machine code processes one at a time.
  uint64_t lanes[kChunkLaneCount];
  std::array<RandomBlocks, 4> random_blocks;  ///< One block for each lane
  RandomWords random_words;
  uint64_t run_count = 0;
  std::array<CachedCall::Key, 128> cached_keys;
  std::array<CachedCall, 128> cached_calls;
  std::array<CachedSearch::Key, 1 << kCachedSearchBitCount> search_keys;
  std::array<CachedSearch, 1 << kCachedSearchBitCount> cached_searches;
};

/// The Frame of Kernel::run on this thread.
Frame& get_thread_frame();

}  // namespace alate::simd
