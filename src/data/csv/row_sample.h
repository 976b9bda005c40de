#pragma once

#include <exception>
#include <span>
#include <vector>

#include "data/csv/tokenizer.h"

// The first rows of a file with the type of each cell, from which its layout is determined.

namespace alate {

enum class CellKind : uint8_t { kEmpty, kMissing, kText, kDate, kYear, kInteger, kFraction };

constexpr bool is_number_kind(CellKind kind) { return kind >= CellKind::kYear; }
constexpr bool is_value_kind(CellKind kind) { return kind >= CellKind::kDate; }

/// kYear is an integer in [1950, 2099], and kMissing a marker such as `#N/A`.
CellKind classify_cell_kind(std::string_view text);

/// Whether a row that starts with `field` is a comment.
inline bool starts_comment(const CsvField& field) {
  return !field.is_quoted && field.text.starts_with("# ");
}

struct SampleRow {
  CellKind get_kind(size_t index) const {
    return index < kinds.size() ? kinds[index] : CellKind::kEmpty;
  }
  bool has_values() const { return number_count + date_count > 0; }
  bool has_only_text() const { return text_count > 0 && text_count == filled_count; }
  bool is_marked() const { return is_comment || starts_with_key; }

  CsvCursor start;
  CsvCursor next;
  std::vector<CellKind> kinds;  ///< One for each field.
  size_t first_index = 0;       ///< Of the first non-empty field.
  size_t width = 0;             ///< The field count without trailing empty fields.
  size_t filled_count = 0;
  size_t text_count = 0;
  size_t date_count = 0;
  size_t number_count = 0;
  bool follows_blank_row = false;
  bool is_comment = false;
  bool starts_with_key = false;  ///< Its first cell ends with a colon, as in "Account:,ABC".
};

/// The counts of the cells of one column in some rows. Its type is that of the majority.
struct ColumnProfile {
  /// `increment` is 1 to add a cell, and -1 to remove one.
  void count_cell(CellKind kind, int increment);
  bool has_numbers() const { return number_count > text_count + date_count; }
  bool has_dates() const { return date_count > text_count + number_count; }
  bool has_values() const { return has_numbers() || has_dates(); }

  int text_count = 0;
  int date_count = 0;
  int number_count = 0;
  int year_count = 0;
  int fraction_count = 0;
};

struct RowSample {
  static constexpr size_t kMaxRowCount = 100;

  /// Samples the non-blank rows of `source_text` from `cursor` on.
  RowSample(std::string_view source_text, char field_delimiter, CsvCursor cursor);

  std::vector<CsvField> read_fields(size_t row_index) const;

  /// Returns a profile of the rows below `row_index` for each column of the sample.
  std::vector<ColumnProfile> profile_rows_below(size_t row_index) const;

  /// The rows without the leading ones of one text cell, which can outnumber a short table's.
  std::span<const SampleRow> skip_single_cell_rows() const;

  std::string_view text;
  char delimiter;
  std::vector<SampleRow> rows;
  size_t column_count = 0;   ///< The greatest field count.
  std::exception_ptr error;  ///< Why the sample ended early, which a wrong delimiter can cause.
};

}  // namespace alate
