#pragma once

#include "objects/bound_object.h"
#include "objects/shared_cell.h"
#include "objects/standard_ports.h"
#include "vm/call_context.h"

// Operations on node-bound objects for built-in procedures, the same at the home and on a proxy.
// Each may return kSignal or throw a request to retry, so it must be the procedure's only effect.

namespace alate {

/// Returns the result of `operation`, whose operands may be any values. Not for reading a cell.
/// See also returns_version.
Value perform_operation(CallContext& call, BoundObject& object, Operation operation);

/// Completes a built-in procedure whose result `content` has been in a cell or weak table, and may
/// therefore reach a copy of a receipt that the process has captured; see
/// codec/segments/receipts.h.
Value return_content(CallContext& call, Value content);

/// The content of the result may be kSignal.
CellState read_cell_at_home(CallContext& call, BoundObject& original);

/// Executes the built-in procedure again when `object`, at its home, may be ready. Call it also
/// while has_started_request().
Value wait_until_ready(CallContext& call, BoundObject& object);

/// Writes to an output port, as one operation.
Value write_to_port(CallContext& call, BoundObject& original, ByteView bytes);
/// Waits until the home of the console `port` has written the earlier output, unless the home is
/// unreachable, which does not raise.
Value flush_console(CallContext& call, BoundObject& port);
/// False in a critical section, where a port buffers its output without a limit instead.
bool can_suspend();

/// Applies `procedure` to the list `arguments` in a process at the home of the proxy `box`, and
/// returns its result. What they reach is read-only there. Returns kAbsent if `box` has moved to
/// this node.
Value update_remote_box(CallContext& call, BoundObject& box, Value procedure, Value arguments);

/// The port for `stream` of the running process's client, or of this node if it has no client.
BoundObject& get_console_port(StandardStream stream);

/// Records that the running process made `object`, and returns its Value.
Value adopt_object(BoundObject& object);

/// A client's work must finish although the client sleeps, so it waits for the client's objects.
bool is_resumable(const BoundObject& proxy);

/// As acquire_effect_permission, unless the running process's task attempt made `object`.
bool may_change(const BoundObject& object);

/// Whether the running process may read or write `port` with nothing but its lock.
bool can_access_directly(const BoundObject& port);

}  // namespace alate
