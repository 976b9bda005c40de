#include "data/csv/footnotes.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "data/csv/cell_syntax.h"
#include "data/dates.h"

namespace alate {
namespace {

/// Whether `text` is what a report generator appends, such as "End of report" or "3 rows selected".
bool is_report_trailer(std::string_view text) {
  constexpr std::string_view kPrefixes[] = {"end of ",      "generated ", "exported ", "printed ",
                                            "prepared ",    "as of ",     "copyright", "\u00A9",
                                            "confidential", "unaudited",  "--",        "=="};
  constexpr std::string_view kCountedNouns[] = {" row", " record", " result", " item"};
  const auto starts_with = [&](auto prefix) {
    return boost::algorithm::istarts_with(text, prefix);
  };
  const auto contains = [&](auto noun) { return boost::algorithm::icontains(text, noun); };
  return std::ranges::any_of(kPrefixes, starts_with) ||
         (std::ranges::any_of(text, is_ascii_digit) &&
          (starts_with("page ") || starts_with("(") || starts_with("[") ||
           std::ranges::any_of(kCountedNouns, contains)));
}

}  // namespace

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
    key_index_ = std::min(key_index_, first - fields.begin());
    was_preceded_by_blank_row_ = is_separate;
  } else if (!footnote_ && max_key_size_ > 0 && (classify_cell(first->text) & kCellText) != 0 &&
             !is_date(first->text) &&
             ((is_separate && !was_preceded_by_blank_row_) || is_note(first->text) ||
              (first - fields.begin() <= key_index_ && is_report_trailer(first->text)))) {
    footnote_ = row;
  }
}

bool FootnoteFinder::is_note(std::string_view text) const {
  const bool is_sentence = text.size() > max_key_size_ && std::ranges::count(text, ' ') >= 3;
  return is_sentence || text.starts_with('*') || text.find(": ") != std::string_view::npos;
}

}  // namespace alate
