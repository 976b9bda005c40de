#include "data/csv/footnotes.h"

#include <algorithm>
#include <map>

#include "data/csv/cell_syntax.h"
#include "data/csv/row_sample.h"

namespace alate {
namespace {

bool is_filled(const CsvField& field) { return !field.text.empty(); }

/// Returns the fields from the first non-empty one on.
std::span<const CsvField> skip_empty_fields(std::span<const CsvField> fields) {
  return {std::ranges::find_if(fields, is_filled), fields.end()};
}

/// Whether `cells`, whose first is filled, are several and are no comment or `key:` row of text.
bool is_table_row(std::span<const CsvField> cells) {
  if (cells.empty() || std::ranges::none_of(cells.subspan(1), is_filled)) return false;
  return !(cells[0].text.ends_with(':') || starts_comment(cells[0])) ||
         std::ranges::any_of(cells, [](const CsvField& cell) {
           return is_number_kind(classify_cell_kind(cell.text));
         });
}

/// Whether `text` has the form of a ticker. The word list only adds errors.
bool is_short_word(std::string_view text) {
  constexpr size_t kMaxSize = 6;
  constexpr std::string_view kTrailerWords[] = {"end",  "ende",  "eof",    "fin",    "fine", "page",
                                                "note", "notes", "source", "quelle", "draft"};
  const auto is_alphanumeric = [](char byte) {
    return is_ascii_digit(byte) || upcase_ascii(byte) != downcase_ascii(byte);
  };
  return text.size() <= kMaxSize && is_alphanumeric(text.front()) && is_alphanumeric(text.back()) &&
         text.find(' ') == std::string_view::npos && !matches_ignoring_case(text, kTrailerWords);
}

}  // namespace

void FootnoteFinder::observe_row(std::span<const CsvField> fields, CsvCursor row,
                                 CsvCursor next_row) {
  const std::span<const CsvField> cells = skip_empty_fields(fields);
  if (!is_table_row(cells)) return;
  is_double_spaced_ = follows_gap(row);
  last_row_ = row;
  table_end_ = next_row;
  key_index_ = std::min(key_index_, fields.size() - cells.size());
}

std::optional<CsvCursor> FootnoteFinder::find_footnote(std::string_view text,
                                                       const CsvLayout& layout) const {
  if (!has_rows()) return std::nullopt;
  std::vector<CsvField> fields;
  CsvTokenizer tokenizer(text, layout.delimiter, last_row_);
  tokenizer.read_row(fields);
  const bool has_text_keys =
      key_index_ < fields.size() && !is_value_kind(classify_cell_kind(fields[key_index_].text));
  std::optional<CsvCursor> footnote;
  std::map<std::string_view, CsvCursor> unknown_keys;
  bool is_separate = false;
  for (CsvCursor row = table_end_; !footnote && tokenizer.read_row(fields);
       row = tokenizer.get_cursor()) {
    is_separate |= is_blank_row(fields) && !is_double_spaced_;
    const std::span<const CsvField> cells = skip_empty_fields(fields);
    if (is_blank_row(fields) || cells.empty() ||
        classify_cell_kind(cells[0].text) != CellKind::kText) {
      continue;
    }
    const std::string_view cell = cells[0].text;
    const bool is_key = fields.size() - cells.size() <= key_index_;
    if (is_separate || cell.starts_with('*') || cell.find(": ") != std::string_view::npos ||
        (!is_key && std::ranges::count(cell, ' ') >= 3)) {
      footnote = row;
    } else if (is_key && !(has_text_keys && is_short_word(cell))) {
      unknown_keys.try_emplace(cell, row);
    }
  }
  tokenizer = CsvTokenizer(text, layout.delimiter, layout.first_data_row);
  while (!unknown_keys.empty() && tokenizer.read_row(fields)) {
    const std::span<const CsvField> cells = skip_empty_fields(fields);
    if (is_table_row(cells)) unknown_keys.erase(cells[0].text);
  }
  for (const auto& [key, row] : unknown_keys) {
    if (!footnote || row.offset < footnote->offset) footnote = row;
  }
  return footnote;
}

}  // namespace alate
