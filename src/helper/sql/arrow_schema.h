#pragma once

#include <map>
#include <string>

#include "base/bytes.h"

namespace alate {

/// What Arrow declares about a field that Parquet stores only as its underlying type.
struct ArrowField {
  int duration_scale = 0;  ///< The decimal places of a duration's unit in seconds: 0, 3, 6 or 9.
  std::string extension_name;  ///< Such as "pandas.period". Empty for a built-in type.
};

/// Returns the top-level fields of `message`, an Arrow IPC message with a schema, by name. Throws
/// DecodeError.
std::map<std::string, ArrowField> list_arrow_fields(ByteView message);

}  // namespace alate
