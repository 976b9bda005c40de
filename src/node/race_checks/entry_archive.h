#pragma once

#include <functional>
#include <span>

#include "data/hash_table.h"

namespace alate {

/// The compact part of a CellAccessLog, for cells that the node does not have, but may receive. It
/// maps the hash of a cell to the words of its entry, and keeps them until the cell is dead; see
/// cluster/proxy/cell_liveness.h. It is a view of a table in the heap of the running process.
class EntryArchive {
 public:
  using Words = std::span<int64_t>;

  static Value create(Heap& heap);
  explicit EntryArchive(Value state) : state_(state) {}

  /// Returns false, and leaves `words` unchanged, if it has no entry for `cell_hash`.
  bool try_load_entry(uint64_t cell_hash, Words words) const;
  /// Loads each entry into `words`, and calls `visit` with its hash.
  void visit_entries(Words words, const std::function<void(uint64_t)>& visit) const;

  /// May throw a request to retry. It must precede the functions below, which then throw none.
  void ensure_writable() const;
  /// It must have no entry for `cell_hash`.
  void add_entry(Heap& heap, uint64_t cell_hash, std::span<const int64_t> words) const;
  void remove_entry(Heap& heap, uint64_t cell_hash) const;
  /// Removes the cells that the previous query has found dead, and starts another if the size has
  /// doubled since then. It never waits.
  void remove_dead_cells(Heap& heap) const;

 private:
  enum Slot : uint8_t { kTable, kRemainingCount };

  HashTableRef get_table() const { return HashTableRef(load_slot(state_, kTable)); }
  size_t find_entry(uint64_t cell_hash) const;

  Value state_;
};

}  // namespace alate
