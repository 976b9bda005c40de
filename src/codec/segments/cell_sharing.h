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

/// Returns whether a later `define` of the running process may update one of `environments`.
using RedefinitionTest = bool (*)(std::span<const Value> environments);
/// Call it before any cell is shared.
void set_redefinition_test(RedefinitionTest test);

/// Records in each top-level binding that `content` reaches that the shared cell `subject` has a
/// copy of it. Constructs a GraphCopy.
void mark_stored_bindings(Heap& heap, Value content, std::string_view subject);

}  // namespace alate
