#pragma once

#include <deque>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "heap/private_heap.h"
#include "value/header.h"

namespace alate {

/// One mark-compact collection of an old generation. It is slower than copying, but needs only one
/// spare chunk and a bitmap in place of a second heap. No object may be young or forwarded.
class Compactor {
 public:
  /// Replaces each root that is a pointer with the result of its argument.
  using RootMapper = std::function<void(const std::function<Value(Value)>&)>;

  explicit Compactor(PrivateHeap& heap);

  /// Leaves Header::kMarkedFlag on the live large objects, for the caller to sweep.
  void compact_heap(const RootMapper& map_roots);

 private:
  /// The mark bits of 64 units, of two words each.
  struct MarkBlock {
    uint64_t bits = 0;
    size_t preceding_unit_count = 0;  ///< Of the live units in earlier blocks of the chunk.
  };
  struct ChunkMarks {
    Chunk* chunk;  ///< Once it has been compacted, its replacement or nullptr.
    uintptr_t begin;
    uintptr_t end;
    std::vector<MarkBlock> blocks;

    size_t get_unit_index(Value pointer) const;
    bool is_unit_marked(size_t index) const;
  };

  /// Returns nullptr for a large object.
  ChunkMarks* find_chunk(Value pointer);
  bool is_live(Value value);
  void mark_object(Value value);
  void mark_reachable_objects();
  void move_survivors(ChunkMarks& marks);
  Value get_new_pointer(Value value);
  void update_pointers(Chunk& chunk);

  PrivateHeap& heap_;
  std::vector<ChunkMarks> chunks_;  ///< By address.
  ChunkMarks* last_chunk_ = nullptr;
  std::deque<std::span<Value>> unscanned_ranges_;
  std::multimap<uint64_t, Value*> waiting_ephemerons_;  ///< By their unmarked keys.
};

}  // namespace alate
