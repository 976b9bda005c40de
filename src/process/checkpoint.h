#pragma once

#include <string_view>

#include "value/value.h"

// Copies a process that is waiting in a built-in procedure, so that another process can continue in
// its place, with another pid. Call each function in a ProcessAction. See migration_snapshot.cpp.

namespace alate {

/// Names a part of the running process that the copy would lack, or returns an empty string.
std::string_view find_checkpoint_obstacle();
/// Returns a graph for the codec's migration mode. The process is unchanged.
Value export_checkpoint_state();
/// Replaces the running process's stack and dynamic state. It then executes the built-in procedure
/// again.
void import_checkpoint_state(Value state);

}  // namespace alate
