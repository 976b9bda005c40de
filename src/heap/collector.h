#pragma once

#include <span>
#include <vector>

#include <functional>
#include <map>
#include "heap/chunk.h"
#include "value/header.h"

namespace alate {

class Heap;
class RootScanner;

enum class CollectionKind : uint8_t {
  kMinor,  ///< Appends the survivors of the nursery to the old generation.
  kMajor,  ///< Copies the survivors of both generations to new chunks.
};

/// The copying collector of a Heap (Cheney's algorithm, over a list of chunks).
class Collector {
 public:
  explicit Collector(Heap& heap) : heap_(heap) {}

  /// Keeps the target of `slot` alive, and updates `slot` if it moves.
  void visit(Value& slot) {
    if (is_condemned(slot)) slot = evacuate(slot);
  }

 private:
  friend class Heap;

  void collect(CollectionKind kind, RootScanner& roots);
  /// A major collection with a Compactor. Needs no relocation and no forwarded old object.
  void compact_heap(RootScanner& roots);
  /// Makes major collections treat pointers into `source` as pointers into its copy.
  void set_relocation(std::span<const Value> source, const Value* copy) {
    relocation_source_ = source;
    relocation_copy_ = copy;
  }

  /// Whether `value` points to memory that this collection frees or replaces.
  bool is_condemned(Value value) const {
    if (!value.is_pointer()) return false;
    return value.get_bits() - condemned_begin_ < condemned_size_ ||
           value.get_bits() - reinterpret_cast<uint64_t>(relocation_source_.data()) <
               relocation_source_.size_bytes();
  }

  Value evacuate(Value pointer);
  Value evacuate_large_object(Value pointer, Header header);
  void add_chunk(size_t min_word_count);
  Value* scan_object(Value* words);
  void scan_small_objects();
  void scan_survivors();
  bool is_reachable(Value value) const;
  void wake_ephemerons(Value key);
  void process_ephemerons();
  /// `initial_old_epoch` is that of the old generation before this collection.
  void update_identities(int64_t initial_old_epoch);
  void sweep_large_objects();
  void finish_major_collection(RootScanner& roots);
  void replace_roots(RootScanner& roots, const std::function<Value(Value)>& replace_root);
  void update_held_segments(RootScanner& roots);

  Heap& heap_;
  CollectionKind kind_ = CollectionKind::kMinor;
  // An address range, modulo 2^64: the nursery, or everything outside the shared space.
  uint64_t condemned_begin_ = 0;
  uint64_t condemned_size_ = 0;
  std::span<const Value> relocation_source_;
  const Value* relocation_copy_ = nullptr;
  /// While this is set, `visit` moves nothing and applies it to each pointer.
  const std::function<Value(Value)>* replace_root_ = nullptr;

  // Within the chunk that receives survivors.
  Value* scan_ = nullptr;
  Value* top_ = nullptr;
  Value* limit_ = nullptr;
  size_t next_chunk_words_ = 0;

  std::vector<std::span<Value>> unscanned_ranges_;
  std::vector<Value*> ephemerons_;  ///< Those whose key is not yet known to be reachable.
  std::multimap<uint64_t, Value*> waiting_ephemerons_;  ///< More of those, by key.
};

}  // namespace alate
