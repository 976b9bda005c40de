#pragma once

#include <optional>
#include <span>

#include "data/csv/layout.h"

namespace alate {

/// Finds a footnote that a spreadsheet has padded to the table's width, so that it has the form of
/// a data row with missing values. It is trivially copyable, so it can be stored in a bytevector
/// between steps.
///
/// Below the last row with several cells, a row of one text cell in the first column is a footnote,
/// unless that text is the key of another row or is a short word below other text, like a ticker.
class FootnoteFinder {
 public:
  /// Takes each data row of the table in turn. `next_row` is where it ends.
  void observe_row(std::span<const CsvField> fields, CsvCursor row, CsvCursor next_row);

  /// Whether blank rows or possible titles separate `row` from the last row with several cells.
  bool follows_gap(CsvCursor row) const { return has_rows() && table_end_.offset != row.offset; }

  /// Returns the first footnote, once every row of `text` has been observed.
  std::optional<CsvCursor> find_footnote(std::string_view text, const CsvLayout& layout) const;

 private:
  bool has_rows() const { return table_end_.offset != 0; }

  CsvCursor last_row_;             // The last row with several cells.
  CsvCursor table_end_;            // The end of that row.
  size_t key_index_ = SIZE_MAX;    // The leftmost column that such a row fills.
  bool is_double_spaced_ = false;  // A gap is above that row.
};

}  // namespace alate
