#pragma once

#include "vm/call_context.h"

// The state behind `error-task-index`. An error object has a slot for its index. For other raised
// objects, each process remembers the last few that it has received from tasks.

namespace alate {

/// Call just before raising `raised` for a task. `index` is a fixnum or #f.
void record_task_index(CallContext& call, Value raised, Value index);
Value find_task_index(const CallContext& call, Value raised);

/// Call before each handler for `raised`. A symbol or number that a task raised is the same object
/// as one that is raised later, so its index is kept only while it passes from one handler to the
/// next outer one.
void track_handler_call(CallContext& call, Value raised);

}  // namespace alate
