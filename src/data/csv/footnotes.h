#pragma once

#include <optional>
#include <span>

#include "data/csv/tokenizer.h"

namespace alate {

/// Finds a footnote that a spreadsheet has padded to the table's width. Such a row has one cell of
/// text, as a data row with missing values may, so it must also stand apart or read as a note. It
/// is trivially copyable, so it can be stored in a bytevector between steps.
class FootnoteFinder {
 public:
  /// Takes each data row of the table in turn. It ends at `end_offset`.
  void observe_row(std::span<const CsvField> fields, CsvCursor row, size_t end_offset);

  /// Whether blank rows separate `row` from the last observed one.
  bool follows_blank_row(CsvCursor row) const {
    return previous_end_offset_ != 0 && previous_end_offset_ != row.offset;
  }

  /// The first footnote below the last row with several cells.
  std::optional<CsvCursor> get_footnote() const { return footnote_; }

 private:
  bool is_note(std::string_view text) const;

  std::optional<CsvCursor> footnote_;
  size_t previous_end_offset_ = 0;
  size_t max_key_size_ = 0;                 // Of the first cells of the rows with several cells.
  ptrdiff_t key_index_ = PTRDIFF_MAX;       // The leftmost column of those cells.
  bool was_preceded_by_blank_row_ = false;  // The last such row, as in a double-spaced file.
};

}  // namespace alate
