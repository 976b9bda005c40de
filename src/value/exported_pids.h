#pragma once

#include "value/value.h"

// The pids that other nodes may know. Only a client records them, so that a loss during its sleep
// is not reported to a process that nothing can have sent to. Every function is thread-safe.

namespace alate {

void enable_pid_export_tracking();
/// `value` may be a pid or a ref, of any node.
void record_pid_export(Value value);
bool is_pid_exported(Value pid);

}  // namespace alate
