#pragma once

#include <atomic>

#include "objects/bound_object.h"
#include "vm/call_context.h"

// A procedure in a shared cell is a read-only copy, which a `define` cannot update, and which the
// processes that are running must keep. It is *outdated* once the process that compiled it has
// redefined a variable that it uses. That process reads the content with current definitions, and
// never sends the cell while the content has an outdated procedure.

namespace alate {

/// Whether any process on this node has called record_stored_redefinition.
inline std::atomic<bool> has_stored_redefinition = false;
/// The calls of `async` on this node whose task has not finished.
inline std::atomic<size_t> unfinished_async_count = 0;

/// The running process is about to redefine a variable that a procedure in a shared cell uses.
void record_stored_redefinition(CallContext& call, size_t binding_index);

/// Returns `content`, which was read from `cell`, or a read-only copy without outdated procedures.
/// May throw CollectionRequest.
Value update_outdated_procedures(CallContext& call, const BoundObject& cell, Value content);

/// The general case of prepare_cells_for_send.
void update_reached_cells(CallContext& call, Value value);

/// Stores the updated content in each cell of this node that `value` reaches and that has an
/// outdated procedure. Throws SchemeError instead if another process could observe the store. May
/// throw CollectionRequest.
inline void prepare_cells_for_send(CallContext& call, Value value) {
  if (has_stored_redefinition.load(std::memory_order_relaxed)) [[unlikely]]
    update_reached_cells(call, value);
}

}  // namespace alate
