#pragma once

#include "heap/heap.h"

// A map carries the states of the cells that its procedure reaches, so that the first read on an
// executor waits for no round trip and uses no older state. Each is only a hint; see CellCache.

namespace alate {

/// Returns a list with the state that this node knows of some shared cells that `value` reaches.
Value list_cell_hints(Heap& heap, Value value);

/// `hints` is a result of list_cell_hints that has been sent with SendOptions::keeps_read_only.
void install_cell_hints(Heap& heap, Value hints);

}  // namespace alate
