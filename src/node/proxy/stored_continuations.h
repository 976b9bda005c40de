#pragma once

#include "vm/call_context.h"

// A shared cell keeps a read-only copy of a continuation, with the data that its frames reach.
// Resuming that copy would undo the later writes of the process that captured it. So a process
// remembers the originals of the latest continuations that it has stored, and a call of a copy
// resumes the original.

namespace alate {

/// `frozen` is the copy of `original` that the running process is about to store in a shared cell.
void record_stored_continuations(CallContext& call, Value original, Value frozen);

/// Returns the recorded original of `continuation`, or #f.
Value find_original_continuation(CallContext& call, Value continuation);

}  // namespace alate
