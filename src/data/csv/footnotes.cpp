#include "data/csv/footnotes.h"

#include <algorithm>

#include "data/csv/cell_syntax.h"
#include "data/dates.h"

namespace alate {

void FootnoteFinder::observe_row(std::span<const CsvField> fields, CsvCursor row,
                                 size_t end_offset) {
  const bool is_separate = follows_blank_row(row);
  previous_end_offset_ = end_offset;
  const auto is_filled = [](const CsvField& field) { return !field.text.empty(); };
  const auto first = std::ranges::find_if(fields, is_filled);
  if (first == fields.end()) return;
  if (std::any_of(first + 1, fields.end(), is_filled)) {
    footnote_.reset();
    max_key_size_ = std::max(max_key_size_, first->text.size());
    was_preceded_by_blank_row_ = is_separate;
  } else if (!footnote_ && max_key_size_ > 0 && (classify_cell(first->text) & kCellText) != 0 &&
             !is_date(first->text) &&
             ((is_separate && !was_preceded_by_blank_row_) || is_note(first->text))) {
    footnote_ = row;
  }
}

bool FootnoteFinder::is_note(std::string_view text) const {
  const bool is_sentence = text.size() > max_key_size_ && std::ranges::count(text, ' ') >= 3;
  return is_sentence || text.starts_with('*') || text.find(": ") != std::string_view::npos;
}

}  // namespace alate
