#pragma once

#include <vector>

#include "value/value.h"

namespace alate {

/// Returns the boxes and assigned variables that `value` reaches, other than through a cell or a
/// top-level variable. A shared cell may be listed more than once.
std::vector<Value> list_reached_cells(Value value);

/// Whether `object` is a cell, or lies in a segment that reaches one.
bool may_reach_cell(Value object);

}  // namespace alate
