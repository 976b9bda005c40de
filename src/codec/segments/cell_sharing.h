#pragma once

#include <span>
#include <string_view>

#include "heap/heap.h"

namespace alate {

/// Replaces each of `cells`, which may be any private node-bound values, with a BoundObject, and
/// moves their contents into one read-only segment. `cells` must include every unshared cell that
/// those contents reach. Throws CollectionRequest, since it takes a collection to redirect the
/// owner's references. A box is named after the variable through which `root` reaches it.
[[noreturn]] void share_cells(Heap& heap, std::span<const Value> cells, Value root);

/// Returns null unless `object` is in a segment that share_cells made for the running process.
ContentOrigin* find_own_origin(Value object);
/// See compiler/top_level/bound_copies.h.
bool is_bound_copy(Value object);

/// Called whenever share_cells copies an environment. Returns whether the running process must keep
/// its closures of `environments`, because a later `define` could not update their copies. It also
/// completes their lists of bindings.
using RedefinitionTest = bool (*)(Heap& heap, std::span<const Value> environments);
/// Called with each (environment, bound copy) that share_cells has made.
using BoundCopyRecorder = void (*)(Heap& heap, std::span<const std::pair<Value, Value>> copies);
/// Call it before any cell is shared.
void set_redefinition_hooks(RedefinitionTest test, BoundCopyRecorder recorder);

/// Records in each top-level binding that `content` reaches that the shared cell `subject` has a
/// copy of it. Constructs a GraphCopy.
void mark_stored_bindings(Heap& heap, Value content, std::string_view subject);

}  // namespace alate
