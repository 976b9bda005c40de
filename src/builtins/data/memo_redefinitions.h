#pragma once

#include "vm/call_context.h"

// A procedure follows the definitions of its top-level variables, so a redefinition outdates the
// results of each memoized procedure that reaches the variable, and each stored argument that does.

namespace alate {

/// Returns a value that stands for the definitions that the running process knows now.
Value make_definition_mark(CallContext& call);

/// Whether the process has learned of any redefinition since `mark` was made.
bool has_any_redefinition(const CallContext& call, Value mark);

/// Whether a procedure that `object` reaches may use a definition
/// that has changed since `mark` was made.
bool reaches_redefinition(CallContext& call, Value object, Value mark);

}  // namespace alate
