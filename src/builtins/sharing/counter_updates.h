#pragma once

#include <optional>

#include "value/value.h"

namespace alate {

/// Returns `increment` if `procedure` is (lambda (count) (+ count increment)), with the operands in
/// either order, and `increment` is a literal or an unassigned variable that holds a number. The
/// home of a box can apply such an update without a process.
std::optional<Value> find_increment(Value procedure);

}  // namespace alate
