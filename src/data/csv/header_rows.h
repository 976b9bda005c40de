#pragma once

#include <string>
#include <vector>

#include "data/csv/layout.h"

// A header of several rows: a row of units, merged cells, or the column levels of a data frame.

namespace alate {

/// Sets the header's row counts and `first_data_row` in `layout`, whose `header` is the first row
/// of the header. A further row belongs to the header only if it cannot be data. Throws SchemeError
/// if that is ambiguous.
void detect_header_rows(std::string_view text, const CsvOptions& options, CsvLayout& layout);

/// The names in the first row of the header if they tell the columns apart, and otherwise the cells
/// of all its rows joined by hyphens. An unnamed column has an empty name.
std::vector<std::string> read_column_names(std::string_view text, const CsvLayout& layout);

}  // namespace alate
