#pragma once

#include <functional>

#include "objects/bound_object.h"
#include "vm/call_context.h"

namespace alate {

/// Returns whether a `box-update!` of the proxy `box` should wait, because a drain may have moved
/// only one of the running daemon and `box`. A remote update would make the data that its procedure
/// captures read-only, which matters only if `may_mutate` returns true. It returns true at most
/// 1,000 times per migration of the process.
bool should_wait_for_drain(CallContext& call, BoundObject& box,
                           const std::function<bool()>& may_mutate);

}  // namespace alate
