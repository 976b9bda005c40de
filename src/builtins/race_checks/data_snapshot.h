#pragma once

#include "heap/heap.h"

// Detects whether the first attempt of a store has mutated data that a repetition would use.

namespace alate {

/// Returns (digest . root) for the mutable data that `root` reaches, or #f if that is too large to
/// traverse for each store.
Value take_data_snapshot(Heap& heap, Value root);

/// `snapshot` is a pair from take_data_snapshot.
bool is_snapshot_current(Heap& heap, Value snapshot);

}  // namespace alate
