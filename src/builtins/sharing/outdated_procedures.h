#pragma once

#include <atomic>

#include "objects/bound_object.h"
#include "vm/call_context.h"

// A procedure in a shared cell is a read-only copy, which a `define` cannot update, and which the
// processes that are running must keep. It is *outdated* once the process that compiled it has
// redefined a variable that it uses. That process can then neither read nor send the cell.

namespace alate {

/// Whether any process on this node has called record_stored_redefinition.
inline std::atomic<bool> has_stored_redefinition = false;

/// The running process is about to redefine a variable that a procedure in a shared cell uses.
void record_stored_redefinition(CallContext& call, size_t binding_index);

/// Returns `content`, which was read from `cell`. Throws SchemeError if it has an outdated
/// procedure.
Value require_current_procedures(CallContext& call, const BoundObject& cell, Value content);

/// The general case of check_sent_cells.
void check_reached_cells(CallContext& call, Value value);

/// Throws SchemeError if `value` reaches a cell of this node that has an outdated procedure.
inline void check_sent_cells(CallContext& call, Value value) {
  if (has_stored_redefinition.load(std::memory_order_relaxed)) [[unlikely]]
    check_reached_cells(call, value);
}

}  // namespace alate
