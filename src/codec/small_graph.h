#pragma once

#include <cstring>

#include "base/lowest_bit.h"
#include "value/value.h"

namespace alate {

/// A FlatGraph that is small enough for one word to record which of its words are offsets.
struct SmallGraph {
  static constexpr size_t kMaxWordCount = 64;

  /// Copies `value` by the rules of a send, without GraphCopy's set-up and without writing to the
  /// source. Returns false if the copy is too large, or if it reaches a cell, a segment that must
  /// be copied or an environment with no current snapshot. Does not call mark_if_collecting.
  bool try_copy_value(Value value);

  Value get_root() const { return slots[0]; }
  const Value* get_words() const { return slots + 1; }

  uint64_t offset_mask;
  size_t word_count;
  Value slots[1 + kMaxWordCount];
};

/// Copies an even number of words that have just been written singly. A wider load would wait until
/// those stores have retired.
inline void copy_fresh_words(const Value* words, size_t word_count, Value* destination) {
  for (size_t index = 0; index < word_count; index += 2) {
    destination[index] = words[index];
    asm("" ::: "memory");
    destination[index + 1] = words[index + 1];
  }
}

/// Copies the `word_count` words of a small graph, and adds `base` to those in `offset_mask`.
inline void place_small_graph(const Value* words, size_t word_count, uint64_t offset_mask,
                              uint64_t base, Value* destination) {
  for (size_t index = 0; index < word_count; index += 2) {
    std::memcpy(destination + index, words + index, 2 * sizeof(Value));
    asm("" ::: "memory");  // A call to memcpy would cost more than these few words.
  }
  for (; offset_mask != 0; offset_mask &= offset_mask - 1) {
    Value& word = destination[find_lowest_bit(offset_mask)];
    word = Value::from_bits(word.get_bits() + base);
  }
}

}  // namespace alate
