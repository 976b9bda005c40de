#pragma once

#include <functional>
#include <vector>

#include "data/hash_table.h"
#include "objects/ephemeron_table.h"
#include "objects/weak_table.h"

namespace alate {

/// A weak table that has never been sent. It has the entries of a WeakTable, but in the heap of its
/// process, so it neither copies a value nor shares a key.
class PrivateWeakTable : public SlotsRef<ObjectType::kPrivateWeakTable> {
 public:
  enum Slot : uint8_t {
    kCreatorPid,
    /// An EphemeronTable, for the keys that were private node-bound values when they were inserted.
    kPrivateEntries,
    /// A hash table from each other key to (holder . value). A gensym or BoundObject is replaced by
    /// a bytevector of its encoding. The holder is the key, or the kTracker of the time of
    /// insertion.
    kOtherEntries,
    kPrunedEpoch,
    kPrunedSize,
    /// get_marker(), once a tracked key has been a gensym or has had a value that could refer to
    /// it.
    kMarker,
    /// An empty bytevector, the holder of the keys that this node tracks, or #f. A migration clears
    /// it, so earlier keys stay untracked even if the table returns.
    kTracker,
    kSlotCount,
  };

  using SlotsRef::SlotsRef;
  static PrivateWeakTable create(Heap& heap, Value creator_pid);

  /// As WeakTable::apply.
  Value apply(Heap& heap, const Operation& operation) const;

  Value get_creator_pid() const;
  std::vector<Value> list_values() const;
  /// A symbol by which the node collector finds the heaps that WeakKeyAnalysis must traverse.
  static Value get_marker();
  static inline std::atomic<bool> is_any_used = false;  ///< On this node; saves that search.
  /// Calls `visit(encoded_key, entry)` for each key that this node tracks.
  void visit_tracked_entries(const std::function<void(BytevectorRef, PairRef)>& visit) const;
  /// Inserts every entry into `table`. `share` returns the replacement for a private key or a
  /// value.
  void copy_entries(WeakTable& table, const std::function<Value(Value)>& share) const;

 private:
  // These throw SchemeError for a layout that a peer has not preserved.
  EphemeronTable get_private_entries() const;
  HashTableRef get_other_entries() const;

  bool is_tracked_here(Value holder) const;
  Value find_value(Heap& heap, Value key) const;
  void insert_entry(Heap& heap, Value key, Value value) const;
  void remove_dead_entries(Heap& heap) const;
};

}  // namespace alate
