#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "value/collection_cycle.h"
#include "value/value.h"

namespace alate {

class Fiber;

/// Finds, in one cycle of the node collector, the keys that only the values of their own entries in
/// a PrivateWeakTable reach. Those values are in a process's heap, so the cycle must still mark
/// what they refer to. Each table drops such entries at its next use, and a later cycle frees the
/// keys.
class WeakKeyAnalysis {
 public:
  /// Marks what `fiber` reaches other than through such values.
  void mark_fiber(const Fiber& fiber, Value mailbox_root);
  /// Those of every marked fiber, some of which stay unmarked until finish_analysis.
  std::span<const Value> get_shared_pointers() const { return shared_pointers_; }
  /// After all other roots are marked: publishes the unreachable keys, and marks the rest of each
  /// fiber.
  void finish_analysis(CollectionCycle& cycle);

 private:
  /// A process runs on after its visit, so the analysis works on a copy of its object graph.
  struct Vertex {
    Value value;
    std::vector<size_t> successors = {};
  };
  struct Entry {
    Bytes encoded_key;
    size_t value_index;
  };

  /// Marks the shared pointers that a vertex reaches, and clears the vertices on the way.
  void mark_vertices(size_t start_index);

  std::vector<Vertex> vertices_;
  std::vector<Entry> entries_;
  std::vector<Value> shared_pointers_;  ///< Including those in garbage.
};

}  // namespace alate
