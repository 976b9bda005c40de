#pragma once

#include "simd/plan.h"

#ifdef __x86_64__
#define ALATE_TARGET(features) [[gnu::target(features)]]
#else
#define ALATE_TARGET(features)
#endif

namespace alate::simd {

/// Reads one input in chunks of kChunkLaneCount lanes, which the C++ compiler vectorizes.
class ChunkReader {
 public:
  [[gnu::always_inline]] ChunkReader(Location source, const Frame& frame)
      : words_(source.is_varying ? frame.words + source.index : broadcast_),
        lane_mask_(source.is_varying ? -1 : 0) {
    for (uint64_t& word : broadcast_) word = frame.words[source.index];
  }

  const uint64_t* get_chunk(int64_t lane) const { return words_ + (lane & lane_mask_); }

 private:
  alignas(64) uint64_t broadcast_[kChunkLaneCount];
  const uint64_t* words_;
  int64_t lane_mask_;
};

inline void fill_padding(uint64_t* lanes, int64_t count) {
  std::fill(lanes + count, lanes + pad_lane_count(count), lanes[count - 1]);
}

/// `count` is at most kMaxLaneCount.
inline bool are_all_zero(const uint64_t* lanes, int64_t count) {
  static constexpr std::array<uint64_t, kMaxLaneCount> kZeros{};
  return std::equal(lanes, lanes + count, kZeros.data());
}

/// Calls `visit(lane, a, b, c)` for each lane of the padded batch.
[[gnu::always_inline]] inline void visit_lanes(const Step& step, const Frame& frame, auto visit) {
  const ChunkReader first(step.sources[0], frame);
  const ChunkReader second(step.sources[1], frame);
  const ChunkReader third(step.sources[2], frame);
  const int64_t count = frame.lane_count;
  for (int64_t start = 0; start < count; start += kChunkLaneCount) {
    const uint64_t* a = first.get_chunk(start);
    const uint64_t* b = second.get_chunk(start);
    const uint64_t* c = third.get_chunk(start);
#pragma GCC ivdep
    for (int lane = 0; lane < kChunkLaneCount; ++lane)
      visit(start + lane, a[lane], b[lane], c[lane]);
  }
}

template <Primitive kPrimitive>
ALATE_TARGET("avx2")
[[gnu::flatten]] bool run_with_avx2(const Step& step, Frame& frame) {
  return kPrimitive(step, frame);
}

template <Primitive kPrimitive>
ALATE_TARGET("avx512f,avx512dq")
[[gnu::flatten]] bool run_with_avx512(const Step& step, Frame& frame) {
  return kPrimitive(step, frame);
}

/// `kPrimitive`, compiled for `instruction_set`.
template <Primitive kPrimitive>
Primitive select_target(math::InstructionSet instruction_set) {
  constexpr Primitive kVariants[] = {kPrimitive, run_with_avx2<kPrimitive>,
                                     run_with_avx512<kPrimitive>};
  return kVariants[static_cast<size_t>(instruction_set)];
}

}  // namespace alate::simd
