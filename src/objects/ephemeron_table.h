#pragma once

#include "heap/heap.h"

namespace alate {

/// A map, in a process's heap, from pairs and objects (by address) to values. An entry disappears
/// when nothing but entries reaches its key. Operations take amortized constant time.
class EphemeronTable : public ValueRef {
 public:
  using ValueRef::ValueRef;
  /// Checks only the length, because a copy of a table rebuilds its index at its first use.
  static bool matches(Value value);
  static EphemeronTable create(Heap& heap);

  /// Returns the value for `key`, or kAbsent.
  Value find_value(Heap& heap, Value key) const;
  void set_value(Heap& heap, Value key, Value value) const;
  void remove_key(Heap& heap, Value key) const;

  /// May include the entries that have disappeared since the last major collection.
  size_t count_entries(Heap& heap) const;
  /// Returns the ephemerons: [key, value].
  std::vector<Value> list_entries() const;

 private:
  void refresh_index(Heap& heap) const;
  void add_to_count(size_t count_slot, int64_t difference) const;
  Value find_entry(Heap& heap, Value key) const;
  void index_entry(Heap& heap, Value entry) const;
  void rebuild_index(Heap& heap) const;
  void push_entry(Heap& heap, size_t list_slot, Value entry) const;
};

}  // namespace alate
