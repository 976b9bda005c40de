#pragma once

#include "loops/lowering/exports.h"

// The passes for a Translation whose graph has Graph::tape_nodes. Each throws Unsupported for a
// loop that would lose a derivative.
namespace alate::loops {

/// Leaves the stores of active floats to the commit, and their recurrences to the tail. Precedes
/// the other passes of schedule_loop.
void constrain_active_floats(Translation& translation, Schedule& schedule);

/// As emit_loop, after adding the nodes that compute and log the partial derivatives.
LoweredLoop emit_differentiated_loop(Translation& translation, Schedule& schedule,
                                     size_t register_count, int vector_width);

}  // namespace alate::loops
