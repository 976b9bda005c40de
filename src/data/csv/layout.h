#pragma once

#include <optional>
#include <string_view>

#include "data/csv/tokenizer.h"

namespace alate {

/// What the caller knows about a file. Everything left empty is detected.
struct CsvOptions {
  std::optional<char> delimiter;
  std::optional<char> decimal_separator;
  std::optional<bool> has_header;
  std::optional<size_t> skipped_row_count;  ///< Lines above the header.
  std::optional<size_t> footer_row_count;   ///< Non-blank lines below the data.
};

/// Where the table is in a file.
struct CsvLayout {
  char delimiter = ',';
  bool has_header = true;
  size_t column_count = 0;
  CsvCursor header;
  CsvCursor first_data_row;
  size_t end_offset = 0;
};

/// Finds the delimiter and the header from the first rows of the UTF-8 `text`, skipping a byte
/// order mark, a `sep=` line, title rows and a row of units. Throws SchemeError if there is no
/// header.
CsvLayout detect_csv_layout(std::string_view text, const CsvOptions& options);

}  // namespace alate
