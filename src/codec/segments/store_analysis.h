#pragma once

#include "value/value.h"

namespace alate {

/// Estimates whether the code that `root` reaches stores in a cell anything but the result of an
/// atomic arithmetic update. It does not follow the contents of cells.
bool may_store_object(Value root);

}  // namespace alate
