#pragma once

#include <memory>

#include "objects/bound_object.h"
#include "process/messaging/request.h"

namespace alate {

/// If the running process's request `token` ends while the result exists, as by a kill, asks the
/// home of `proxy` to abandon the operation whose id is that of `token.ref`. Keep the result until
/// the operation has been answered.
[[nodiscard]] std::shared_ptr<void> withdraw_if_abandoned(BoundObject& proxy, RequestToken token);

}  // namespace alate
