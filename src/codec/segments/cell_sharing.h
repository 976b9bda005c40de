#pragma once

#include <span>

#include "heap/heap.h"

namespace alate {

/// Replaces each of `cells`, which may be any private node-bound values, with a BoundObject, and
/// moves their contents into one read-only segment. `cells` must include every unshared cell that
/// those contents reach. Throws CollectionRequest, since it takes a collection to redirect the
/// owner's references. A box is named after the variable through which `root` reaches it.
[[noreturn]] void share_cells(Heap& heap, std::span<const Value> cells, Value root);

}  // namespace alate
