#pragma once

#include "vm/call_context.h"

namespace alate {

/// Reads the shared `cell` for a built-in procedure, and logs the read. Uses a cached content if
/// process/speculation/speculation.h allows that. May return kSignal or throw a request to retry.
Value read_shared_cell(CallContext& call, Value cell);
/// The same, but the read is not logged, so no store is checked against it.
Value peek_shared_cell(CallContext& call, Value cell);

}  // namespace alate
