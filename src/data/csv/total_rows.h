#pragma once

#include <span>
#include <string>
#include <vector>

#include "value/object.h"

namespace alate {

enum class TotalEvidence : uint8_t {
  kLabel,        ///< Only a label, which may be a name, as Total and MAX are.
  kFooterLabel,  ///< Such a label, and no data row follows.
  kCertain,
};

/// A row that aggregates other rows. Read as data, it would double a sum of its column.
struct TotalRow {
  size_t row_index;
  size_t column_index;  ///< Among the number columns, of a cell that is such a sum, or else 0.
  std::string label;
  TotalEvidence evidence = TotalEvidence::kCertain;
  size_t term_count = 0;  ///< Of the sum that it matches.
};

/// Finds the totals and subtotals in columns of equal lengths, in row order. The weaker a row's
/// TotalLabel, the more its numbers must agree with the sums of other rows. A pivot table labels
/// its last row with `last_column_name`.
std::vector<TotalRow> find_total_rows(std::span<const std::span<const Value>> number_columns,
                                      std::span<const std::span<const Value>> text_columns,
                                      std::string_view last_column_name);

}  // namespace alate
