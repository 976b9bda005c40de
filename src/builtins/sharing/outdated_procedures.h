#pragma once

#include "objects/bound_object.h"
#include "vm/call_context.h"

// A procedure in a shared cell is a read-only copy, which a `define` cannot update, and which the
// processes that are running must keep. It is *outdated* once the process that compiled it has
// redefined a variable that it uses. That process can then neither read nor send the cell.

namespace alate {

/// Call it before the running process redefines a variable.
void record_redefinition(CallContext& call, size_t binding_index);

/// Returns `content`, which was read from `cell`. Throws SchemeError if it has an outdated
/// procedure.
Value require_current_procedures(CallContext& call, BoundObject& cell, Value content);

/// Throws SchemeError if `value` reaches a cell of this node that has an outdated procedure.
void check_sent_cells(CallContext& call, Value value);

}  // namespace alate
