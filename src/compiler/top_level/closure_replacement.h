#pragma once

#include <set>

#include "compiler/top_level/binding_table.h"

// Moves existing closures to recompiled code. Both procedures see the closures that top-level
// variables and ClosureRoots reach through the process's own writable data.

namespace alate {

struct ClosureRoots {
  Value programs = kNull;  ///< A list of vectors of the thunks of top-level forms.
  Value tables = kNull;    ///< A list of the process-local tables that hold a program's values.
};

std::set<const Code*> list_closure_codes(BindingTable bindings, ClosureRoots roots);
/// Whether `code`, or a lambda inside it, is one of `codes` or would arrive as one.
bool contains_any_code(const Code& code, const std::set<const Code*>& codes);

/// `replacements` is a list of (old FormCodeRef . new thunk). Replaces each closure of
/// a lambda inside an old code with one of the same lambda inside the thunk, over the same captured
/// values. Running calls keep their closures, and so do copies, such as frozen or received ones.
/// Returns a list of the names of the procedures that
/// have no counterpart, as when the thunk is #f; each that uses a replaced name raises from then
/// on. The view of `bindings` gets the new lambdas, for the closures in shared cells. In
/// `weak_entries`, an EphemeronTable or #f, each new closure gets the entry of the old one. The
/// closures of a process that `has_migrated` may have another process's copy of unstamped code.
Value replace_closures(Heap& heap, BindingTable bindings, ClosureRoots roots, Value replacements,
                       Value weak_entries, bool has_migrated);

}  // namespace alate
