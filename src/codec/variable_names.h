#pragma once

#include <functional>

#include "value/value.h"

namespace alate {

/// The name of the variable that slot `index` of `object` holds, or #f.
Value get_slot_name(Value object, size_t index);

/// Visits what `root` reaches, breadth first, to name objects in error messages. `visit` gets each
/// pointer with the symbol of the last variable on a shortest path to it, or #f, and returns
/// whether to follow that object's slots.
void visit_with_variable_names(Value root,
                               const std::function<bool(Value pointer, Value name)>& visit);

}  // namespace alate
