#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "data/csv/tokenizer.h"

namespace alate {

/// What to do with totals. A suspected total is a row above the footer with only a total's label.
enum class TotalRowPolicy : uint8_t {
  kKeep,
  kDrop,           ///< Drops totals, and raises on a suspected total.
  kKeepSuspected,  ///< Drops only the certain totals.
  kDropSuspected,
  kRaise,
};

/// What the caller knows about a file. Everything left empty is detected.
struct CsvOptions {
  std::optional<char> delimiter;
  std::optional<char> decimal_separator;
  std::optional<bool> has_header;
  std::optional<size_t> skipped_row_count;  ///< Lines above the header.
  std::optional<size_t> footer_row_count;   ///< Non-blank lines below the data.
  std::optional<size_t> header_row_count;   ///< Non-blank rows of the header.
  TotalRowPolicy total_rows = TotalRowPolicy::kRaise;
};

/// Where the table is in a file.
struct CsvLayout {
  char delimiter = ',';
  bool has_header = true;
  bool is_literal = false;  ///< See literal_header.h.
  size_t column_count = 0;
  CsvCursor header;
  CsvCursor first_data_row;
  size_t end_offset = 0;
  size_t header_row_count = 1;
  size_t footer_row_count = 0;
  // The non-blank rows above the first number may all be a header, which an error can suggest.
  CsvCursor first_row_with_numbers;
  size_t row_count_above_numbers = 0;
};

/// Finds the delimiter and the header from the first rows of the UTF-8 `text`, skipping a byte
/// order mark, a `sep=` line and title rows. `declared_names` are column names that the caller
/// expects. Throws SchemeError if the header is ambiguous or absent.
CsvLayout detect_csv_layout(std::string_view text, const CsvOptions& options,
                            std::span<const std::string_view> declared_names);

/// The value of the option `skip-rows` that skips all of `text`.
size_t count_csv_lines(std::string_view text);

/// Returns the numbers in a title such as "Missing data are indicated by -99.99 or -999".
std::vector<double> list_missing_numbers(std::string_view text, const CsvLayout& layout);

/// The value of the option `footer-rows` that removes all of `text`.
size_t count_footer_rows(std::string_view text);

}  // namespace alate
