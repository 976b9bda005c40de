#pragma once

#include "vm/call_context.h"

namespace alate {

/// Lets the running process, which starts a task, share the results of memoized procedures with the
/// other tasks on this node that have the same `group_ref`.
void join_memo_group(CallContext& call, Value group_ref);

}  // namespace alate
