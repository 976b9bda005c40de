#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

namespace alate {

struct CsvField {
  std::string_view text;  ///< Without the enclosing quotes, or else without surrounding spaces.
  bool is_quoted = false;
  bool has_doubled_quotes = false;

  /// Returns `text` with doubled quotes undone, using `buffer` as storage if there are any.
  std::string_view unescape_text(std::string& buffer) const;
};

/// The start of a row. Rows are numbered from 1 as a spreadsheet does, blank rows included.
struct CsvCursor {
  size_t offset = 0;
  size_t row_number = 1;
};

/// Splits RFC 4180 text into rows. Accepts LF, CRLF and CR line ends, and spaces around fields.
class CsvTokenizer {
 public:
  CsvTokenizer(std::string_view text, char delimiter, CsvCursor cursor)
      : text_(text), delimiter_(delimiter), cursor_(cursor) {}

  /// Replaces `fields` with the next row, or returns false at the end of the text.
  /// Throws SchemeError for a malformed quoted field.
  bool read_row(std::vector<CsvField>& fields);

  CsvCursor get_cursor() const { return cursor_; }

 private:
  size_t find_field_end(size_t offset) const;
  size_t skip_spaces(size_t offset) const;
  size_t read_quoted_field(size_t offset, size_t column_number, CsvField& field) const;

  std::string_view text_;
  char delimiter_;
  CsvCursor cursor_;
};

/// True for an empty line or a row of bare delimiters. A row in which only some of the empty
/// fields are quoted is not blank: that is how a row of missing values is written.
bool is_blank_row(const std::vector<CsvField>& fields);

}  // namespace alate
