#pragma once

#include "objects/bound_object.h"
#include "vm/call_context.h"

// A shared cell keeps a read-only copy of a continuation, with the data that its frames reach.
// Calling that copy would undo the later writes of the process that captured it. So a process
// remembers the originals of its latest stores that contain a continuation, and reads those back
// while their data outside the continuations is unmodified.

namespace alate {

/// `frozen` is the copy of `original` that the running process is about to store in `cell`.
void record_stored_continuation(CallContext& call, const BoundObject& cell, Value original,
                                Value frozen);

/// Returns the recorded original of `content`, which was read from a shared cell, or else
/// `content`.
Value resolve_stored_continuation(CallContext& call, Value content);

}  // namespace alate
