#pragma once

#include "compiler/parameter_uses.h"

namespace alate {

/// Sets Expression::is_guarded for each thunk that overwrites a cell under a test of that cell, and
/// that runs before the branch continues: as in (await (async thunk)), or as an argument that the
/// callee only calls. It omits a thunk if the branch may have stored to the cell before, as in a
/// sequence of tasks that each report a status.
void mark_guarded_thunks(Arena& arena, Expression& root);

}  // namespace alate
