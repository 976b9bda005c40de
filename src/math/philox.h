#pragma once

#include "math/bundles.h"

namespace alate::math {

template <typename Word>
struct PhiloxBlock {
  Word words[4];
};

/// Philox4x64-10 (Salmon et al., 2011) with the key (seed, stream) on the block (counter, 0, 0, 0).
template <typename Word>
ALATE_KERNEL PhiloxBlock<Word> compute_philox_block(Word seed, Word stream, Word counter) {
  PhiloxBlock<Word> block = {{counter}};
#pragma GCC unroll 10
  for (int round = 0; round < 10; ++round) {
    const auto first = multiply_wide(block.words[0], 0xD2E7470EE14C6C93);
    const auto second =
        round == 0 ? WideProduct<Word>{} : multiply_wide(block.words[2], 0xCA5A826395121157);
    block = {{second.high ^ (block.words[1] ^ seed), second.low,
              first.high ^ (block.words[3] ^ stream), first.low}};
    seed = seed + 0x9E3779B97F4A7C15;
    stream = stream + 0xBB67AE8584CAA73B;
  }
  return block;
}

/// Returns (word / 2^11 | 1) / 2^53. The subtraction is exact.
ALATE_KERNEL auto convert_to_uniform(auto word) {
  return from_bits(word >> 12 | to_bits(1.0)) - (1 - 0x1p-53);
}

}  // namespace alate::math
