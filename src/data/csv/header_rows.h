#pragma once

#include <string>
#include <vector>

#include "data/csv/layout.h"
#include "data/csv/row_sample.h"

// A header of several rows: a row of units, merged cells, or the column levels of a data frame.

namespace alate {

/// Returns the row count of the header that starts at `top_index`. A further row needs evidence
/// that it is neither data nor the header below a title. Throws SchemeError if that is ambiguous.
size_t count_header_rows(const RowSample& sample, size_t top_index);

/// The names in the first row of the header if they tell the columns apart, and otherwise the cells
/// of all its rows joined by hyphens. An unnamed column has an empty name.
std::vector<std::string> read_column_names(std::string_view text, const CsvLayout& layout);

}  // namespace alate
