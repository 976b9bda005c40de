#pragma once

#include <span>
#include <string>

#include "heap/heap.h"

// Writes comma-separated UTF-8 with LF line ends. Text stays text: what a spreadsheet would
// evaluate as a formula gets a leading apostrophe, which the reader removes, and what the reader
// would take for a number is quoted. If the reader would still raise or return another table, the
// header marks the file as literal (literal_header.h).

namespace alate {

std::string format_csv_header(Heap& heap, std::span<const Value> name_values,
                              std::span<const VectorRef> columns);

/// Every column must have at least `end` elements. #f is written as an empty field.
std::string format_csv_rows(std::span<const VectorRef> columns, size_t start, size_t end);

}  // namespace alate
