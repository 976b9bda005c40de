#pragma once

#include <span>
#include <string>

#include "value/object.h"

// Writes comma-separated UTF-8 with LF line ends. Text stays text: what a spreadsheet would
// evaluate as a formula gets a leading apostrophe, which the reader removes, and what the reader
// would take for a number is quoted.

namespace alate {

std::string format_csv_header(std::span<const Value> names, std::span<const VectorRef> columns);

/// Every column must have at least `end` elements. #f is written as an empty field.
std::string format_csv_rows(std::span<const VectorRef> columns, size_t start, size_t end);

}  // namespace alate
