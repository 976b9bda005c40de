#pragma once

#include "data/csv/column.h"
#include "data/csv/layout.h"

namespace alate {

/// The text and the columns of a file that is being read. It points into the heap, and so is valid
/// for one step of the reader.
struct CsvTableView {
  std::vector<CsvField> read_row(CsvCursor row) const;

  /// The symbol that names column `index`, which is `column-N` if the header does not name it.
  Value get_name(size_t index) const;

  bool has_empty_header_cell(size_t index) const {
    return layout.has_header && names.load_slot(index).is_false();
  }

  /// The end of the message of an error at `row`, in case the table ends above it. Empty if both
  /// `row` and the next look like data, which the option would drop.
  std::string suggest_footer_option(CsvCursor row) const;

  [[noreturn]] void throw_cell_error(CsvCursor row, size_t index, std::string_view cause) const;

  std::string_view text;
  const CsvLayout& layout;
  std::span<CsvColumn> columns;
  VectorRef names;  ///< A symbol or #f for each column.
};

}  // namespace alate
