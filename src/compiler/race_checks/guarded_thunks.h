#pragma once

#include "compiler/race_checks/parameter_uses.h"

namespace alate {

/// Sets Expression::is_guarded for each (await (async (lambda () ...))) that overwrites a cell
/// under a test of that cell. It omits a thunk if anything since the start of the test may have
/// stored or communicated, because the branch's own tasks and servers may write the cell with no
/// race.
void mark_guarded_thunks(Expression& root);

}  // namespace alate
