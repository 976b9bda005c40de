#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace alate {

inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
inline constexpr std::string_view kNoBreakSpace = "\u00a0";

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
/// If the delimiter is a space, a run of them is one delimiter.
class CsvTokenizer {
 public:
  CsvTokenizer(std::string_view text, char delimiter, CsvCursor cursor)
      : text_(text), delimiter_(delimiter), cursor_(cursor) {
    load_block(cursor.offset);
  }

  /// Replaces `fields` with the next row, or returns false at the end of the text.
  /// Throws SchemeError for a malformed quoted field.
  bool read_row(std::vector<CsvField>& fields);

  CsvCursor get_cursor() const { return cursor_; }

 private:
  /// The end of the text counts as a line end.
  char get_byte(size_t offset) const { return offset < text_.size() ? text_[offset] : '\n'; }
  void load_block(size_t offset);
  /// Returns the offset of the next delimiter, quote or line end.
  size_t take_special_offset();
  /// Returns the offset of the field's terminator.
  size_t read_field_with_quote(size_t start, size_t quote, size_t column_number, CsvField& field);

  std::string_view text_;
  char delimiter_;
  CsvCursor cursor_;
  size_t block_offset_ = 0;
  uint64_t special_bits_ = 0;  // The special bytes of the block that have not been taken.
};

/// True for an empty line or a row of bare delimiters. A row in which only some of the empty
/// fields are quoted is not blank: that is how a row of missing values is written.
bool is_blank_row(const std::vector<CsvField>& fields);

}  // namespace alate
