#pragma once

#include <cstddef>
#include <cstdint>

namespace alate {
class Heap;
}

// An inner loop may store any number of floats into existing objects. Each lane appends them to a
// log at the start of its private memory, and the commit replays the logs in order. An entry can
// also add to its destination, so sums over all iterations keep their order.
namespace alate::loops::store_log {

/// The object, the index shifted left past the flags, and the double.
inline constexpr int64_t kEntryWords = 3;
inline constexpr int64_t kAddsFlag = 1;
inline constexpr int64_t kTaggedFlag = 2;
inline constexpr int kFlagBitCount = 2;

/// Applies the `word_count` words that are `stride` apart from `words` on.
void replay_entries(Heap& heap, const uint64_t* words, size_t stride, size_t word_count);

}  // namespace alate::loops::store_log
