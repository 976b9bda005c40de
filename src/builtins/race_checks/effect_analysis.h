#pragma once

#include "heap/heap.h"

namespace alate {

/// Returns false only if `value` reaches no node-bound value, parameter or continuation, and the
/// code that it reaches can do nothing but compute, mutate heap objects and raise.
bool may_have_effects(Heap& heap, Value value);

/// Whether code that `value` reaches calls a procedure whose name ends in `!`, other than to assign
/// a variable.
bool may_mutate_data(Heap& heap, Value value);

}  // namespace alate
