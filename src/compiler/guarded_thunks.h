#pragma once

#include "compiler/parameter_uses.h"

namespace alate {

/// Whether `lambda` only computes, prints, sleeps and uses cells, apart from its calls of
/// `called_parameters`. No other process then acts on its behalf.
bool is_isolated_procedure(const Expression& lambda,
                           const std::set<size_t>& called_parameters = {});

/// Whether `lambda`, or a top-level procedure that it names, writes a cell.
bool contains_store(const Expression& lambda);

/// Sets Expression::is_guarded for each thunk that overwrites a cell under a test of that cell, and
/// that runs before the branch continues: as in (await (async thunk)), or as an argument that the
/// callee only calls. It omits a thunk if anything since the start of the test may have stored or
/// communicated, because the branch's own tasks and servers may write the cell with no race.
void mark_guarded_thunks(Arena& arena, Expression& root);

}  // namespace alate
