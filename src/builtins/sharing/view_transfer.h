#pragma once

#include "compiler/top_level/known_definitions.h"
#include "vm/call_context.h"

// Passes the views of a process (see compiler/top_level/known_definitions.h) to other processes.
// A view always has all its changes, so that a receiver never takes an old definition for the
// newest. It has the new definitions that the cells on the sender's node need. The content of a
// cell on another node is unknown, so for such a cell it has those that are cheap to send.

namespace alate {

std::optional<KnownDefinitions> find_known_definitions(const CallContext& call);
KnownDefinitions obtain_known_definitions(CallContext& call);

/// Whether the running process knows a change of a definition. If not, it has no views to send.
bool has_definition_changes(const CallContext& call);

enum class ViewReceiver : uint8_t {
  kProcess,
  kDetachedProcess,  ///< A daemon or job, which may not refer to a client's cells.
};

/// Returns the list of views for a new process or task that gets `value`.
Value export_start_views(CallContext& call, Value value,
                         ViewReceiver receiver = ViewReceiver::kProcess);
/// As export_start_views, but returns the empty list unless `value` reaches a shared cell.
Value export_cell_views(CallContext& call, Value value);
/// Returns a read-only form of exported `views`, which many tasks share.
Value freeze_views(Heap& heap, Value views);
/// Makes the exported `views` apply to all cells. Throws SchemeError if they are malformed.
void install_start_views(CallContext& call, Value views);

/// Returns `message`, which may be a carrier, or a carrier with its export_cell_views.
Value attach_views(CallContext& call, Value message);
/// Makes the views of `message`, if it is a carrier, apply to the cells that it reaches.
void install_message_views(CallContext& call, Value message);
/// Call it when the running process gets `content` from the shared `cell`. Returns `content`.
Value apply_message_views(CallContext& call, Value cell, Value content);

}  // namespace alate
