#include "simd/lane_packing.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace alate::simd {

#ifdef __x86_64__
namespace {

/// For each set of four lanes, the operand of vpermd that packs or unpacks it.
template <bool kPacks>
constexpr auto kPermutations = [] {
  std::array<std::array<uint64_t, 4>, 16> permutations{};
  for (size_t set = 0; set < permutations.size(); ++set) {
    for (uint64_t lane = 0, rank = 0; lane < 4; rank += set >> lane++ & 1) {
      const uint64_t source = kPacks ? lane : rank;
      // The sign bit marks an active lane.
      if ((set >> lane & 1) != 0)
        permutations[set][kPacks ? rank : lane] =
            2 * source | (2 * source + 1) << 32 | uint64_t{1} << 63;
    }
  }
  return permutations;
}();

template <bool kPacks>
[[gnu::target("avx2")]] void move_lanes_avx2(const double* source, int64_t count,
                                             const LaneSet& lanes, double* destination) {
  for (int64_t index = 0; index < count / 4; ++index) {
    const int active_count = __builtin_popcount(lanes[index]);
    const __m256i permutation =
        _mm256_loadu_si256(reinterpret_cast<const __m256i*>(&kPermutations<kPacks>[lanes[index]]));
    const __m256d moved = _mm256_castps_pd(
        _mm256_permutevar8x32_ps(_mm256_castpd_ps(_mm256_loadu_pd(source)), permutation));
    _mm256_storeu_pd(destination, _mm256_blendv_pd(_mm256_setzero_pd(), moved,
                                                   _mm256_castsi256_pd(permutation)));
    source += kPacks ? 4 : active_count;
    destination += kPacks ? active_count : 4;
  }
}

template <bool kPacks>
[[gnu::target("avx512f")]] void move_lanes_avx512(const double* source, int64_t count,
                                                  const LaneSet& lanes, double* destination) {
  for (int64_t index = 0; index < count / 8; ++index) {
    const int active_count = __builtin_popcount(lanes[index]);
    const __m512d values = _mm512_loadu_pd(source);
    _mm512_storeu_pd(destination, kPacks ? _mm512_maskz_compress_pd(lanes[index], values)
                                         : _mm512_maskz_expand_pd(lanes[index], values));
    source += kPacks ? 8 : active_count;
    destination += kPacks ? active_count : 8;
  }
}

template <int kWidth>
[[gnu::target("avx2")]] int64_t find_lanes(const double* masks, int64_t count, LaneSet& lanes) {
  int64_t active_count = 0;
  for (int64_t index = 0; index < count / kWidth; ++index, masks += kWidth) {
    int bits = _mm256_movemask_pd(_mm256_loadu_pd(masks));
    if (kWidth == 8) bits |= _mm256_movemask_pd(_mm256_loadu_pd(masks + 4)) << 4;
    lanes[index] = bits;
    active_count += __builtin_popcount(bits);
  }
  return active_count;
}

}  // namespace
#endif

const LanePacker* find_lane_packer([[maybe_unused]] math::InstructionSet instruction_set) {
#ifdef __x86_64__
  static constexpr LanePacker kAvx2 = {find_lanes<4>, move_lanes_avx2<true>,
                                       move_lanes_avx2<false>};
  static constexpr LanePacker kAvx512 = {find_lanes<8>, move_lanes_avx512<true>,
                                         move_lanes_avx512<false>};
  if (instruction_set == math::InstructionSet::kAvx2) return &kAvx2;
  if (instruction_set == math::InstructionSet::kAvx512) return &kAvx512;
#endif
  return nullptr;
}

}  // namespace alate::simd
