#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>

#include "heap/heap.h"

namespace alate {

class SegmentInstance;

/// Returns true only if a CellSearch of `value` finds nothing. It needs no hash table.
bool is_small_without_cells(Value value);

/// Finds the shared cells, weak tables and active stubs that values reach. It enters none of them.
/// Any object of a large segment counts as reaching all that the segment does.
class CellSearch {
 public:
  struct Visitors {
    std::function<void(Value cell)> visit_cell;  ///< Also for a weak table.
    /// If it is empty, the search ignores stubs and treats every segment as large, which is faster.
    std::function<void(Value stub)> visit_stub;
    /// Returns whether to search a large segment.
    std::function<bool(const SegmentInstance& segment)> enter_segment;
  };

  explicit CellSearch(Visitors visitors) : visitors_(std::move(visitors)) {}

  /// A visitor may call it too.
  void add_value(Value value);
  /// Searches the values that have been added.
  void run_search(Heap& heap);

 private:
  void search_segment(const SegmentInstance& segment);

  Visitors visitors_;
  boost::unordered_flat_set<Value> visited_;
  std::vector<Value> pending_;
};

}  // namespace alate
