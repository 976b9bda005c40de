#pragma once

#include <span>
#include <string>
#include <vector>

#include "value/object.h"

namespace alate {

/// A row that is the sum of other rows. Read as data, it would double a sum of its column.
struct TotalRow {
  size_t row_index;
  size_t column_index;  ///< Among the number columns, of a cell that is such a sum.
  std::string label;
};

/// Finds the totals and subtotals in columns of equal lengths, in row order. A row
/// qualifies by a label with a word such as "total", or as the first or last row by its sums alone.
std::vector<TotalRow> find_total_rows(std::span<const std::span<const Value>> number_columns,
                                      std::span<const std::span<const Value>> text_columns);

}  // namespace alate
