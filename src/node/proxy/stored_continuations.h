#pragma once

#include "objects/bound_object.h"
#include "vm/call_context.h"

// A shared cell keeps a read-only copy of a continuation, with the data that its frames reach.
// Resuming that copy would undo the later writes of the process that captured it. So a process
// remembers the originals of the latest continuations that it has stored, and of older ones that
// its cells still hold. A call of a copy resumes the original.

namespace alate {

/// `frozen` is the copy of `original` that the running process is about to store in the shared
/// `cell`.
void record_stored_continuations(CallContext& call, BoundObject& cell, Value original,
                                 Value frozen);

/// Whether `cell` is one of the latest in which the running process has stored a continuation.
bool is_continuation_cell(CallContext& call, BoundObject& cell);

/// Makes `cell` the latest of those. `content` is what the process last saw in it.
void record_cell_content(CallContext& call, BoundObject& cell, Value content);

/// Returns the recorded original of `continuation`, or #f.
Value find_original_continuation(CallContext& call, Value continuation);

}  // namespace alate
