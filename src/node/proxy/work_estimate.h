#pragma once

#include <span>

#include "base/payload.h"
#include "objects/bound_object.h"

// Which proxy work is brief enough to do under the NodeLock. Each function takes bounded time per
// argument.

namespace alate {

/// Whether the value is small, with all the segments that it reaches.
bool is_small_payload(const Payload& payload);

/// Likewise for the frozen operands of `operation`.
bool has_small_operands(const Operation& operation);

/// Whether applying `operations`, whose payload is small, and encoding their results is brief.
bool are_operations_brief(BoundObject& object, std::span<const Operation> operations);

}  // namespace alate
