#pragma once

#include "objects/bound_object.h"
#include "vm/call_context.h"

// Reads of a shared cell that need no round trip, and are still linearizable.
//
// An *interaction* is anything by which a process could learn or show what time it is: a built-in
// procedure with BuiltinTraits::is_interaction, an operation on a shared cell other than a read, or
// a read that finds a version that the process did not know. Every process knows version 0.
//
// 1. Nobody can tell when the steps between two interactions of a process ran, so all of its reads
//    there take effect at the first of the two.
// 2. A read uses the node's replica only for the version that the cell had at that time. The
// process
//    knows that version if it has read it since, or if its task started with it.
// 3. A task starts at its caller's last interaction, with versions that were current together then.
// 4. A replica that is in use is validated at the home, periodically and in the background. So a
//    process that only reads still sees each write, or the failure of the home.
// 5. Reading a dataset shows only that its put has happened. That is no interaction if the catalog
//    had reached the put's revision before the process's versions were current.

namespace alate {

/// Returns the content, or kSignal as the functions of operations.h do.
Value read_shared_cell(CallContext& call, BoundObject& cell);

/// The running process has read a dataset that was put at `revision` of the catalog.
void observe_revision(CallContext& call, uint64_t revision);
uint64_t get_process_revision(const CallContext& call);
/// The highest such revision that this node knows of. Each request passes it on to a cell's home,
/// so that the tasks which that node starts later need no request.
uint64_t get_observed_revision();
void raise_observed_revision(uint64_t revision);

/// Returns the known states of the shared cells that a task's `frozen_procedure` reaches.
Value capture_cell_states(CallContext& call, Value frozen_procedure);
/// Makes the running task start with a result of capture_cell_states.
void install_cell_states(CallContext& call, Value states);

}  // namespace alate
