#pragma once

#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <span>
#include <vector>

#include "heap/chunk.h"
#include "value/value.h"

namespace alate {

/// The replacement of each of some old objects.
using Redirections = boost::unordered_flat_map<Value, Value>;

/// Finds the slots of an old generation that point to given objects, so that sharing a cell needs
/// no major collection. It is valid until the next one, and takes a sixteenth of the slots' size.
///
/// Invariant: each indexed slot that holds a private pointer is in written_slots_, or its block's
/// filter has the bit of that pointer. The write barrier therefore remembers every store to an old
/// object while the index exists.
class ReferrerIndex {
 public:
  /// Indexes the objects that were added to the two lists of a PrivateHeap since the last call.
  void add_new_objects(Chunk* chunks, Chunk* large_objects);
  /// Records the stores and the allocation since the last collection. Returns false once they have
  /// cost more than building the index again would.
  [[nodiscard]] bool record_activity(std::span<Value* const> written_slots, size_t allocated_size);
  void redirect_slots(const Redirections& redirections);

 private:
  static constexpr int kFilterIndexBitCount = 15;

  struct Block {
    std::vector<std::span<Value>> ranges;
    size_t word_count = 0;  ///< An object without slots counts as one.
    std::bitset<size_t{1} << kFilterIndexBitCount> filter;
  };

  static size_t get_filter_index(Value pointer);
  void add_objects(Value* begin, Value* end);

  std::deque<Block> blocks_;
  boost::unordered_flat_set<Value*> written_slots_;
  size_t cost_since_use_ = 0;  ///< In words that could have been indexed instead.
  // The heads of the lists, and the end of the first, when they were last indexed.
  Chunk* last_chunk_ = nullptr;
  Value* last_end_ = nullptr;
  Chunk* last_large_object_ = nullptr;
};

}  // namespace alate
