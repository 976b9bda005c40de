#pragma once

#include <optional>
#include <string>
#include <vector>

#include "vm/call_context.h"

namespace alate {

/// For a process that ends its program: flushes its sends to services, and returns a message for
/// each error that it has not seen. Returns nothing while the built-in procedure must suspend.
std::optional<std::vector<std::string>> flush_program_sends(CallContext& call);

}  // namespace alate
