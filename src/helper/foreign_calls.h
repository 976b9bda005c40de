#pragma once

#include "helper/protocol.h"

// A helper's side of native libraries. Both functions throw HelperError.

namespace alate {

std::string locate_library(const std::string& name);
void answer_foreign_calls(ByteReader& request, HelperChannel& channel);

}  // namespace alate
