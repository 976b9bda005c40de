#pragma once

#include <map>
#include <string>

#include "base/bytes.h"

namespace alate {

/// Returns the top-level duration fields of `message`, an Arrow IPC message with a schema. Each
/// name maps to the number of decimal places of its unit in seconds: 0, 3, 6 or 9. Parquet itself
/// stores such a field as an integer without a unit. Throws DecodeError.
std::map<std::string, int> list_duration_scales(ByteView message);

}  // namespace alate
