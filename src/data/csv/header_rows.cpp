#include "data/csv/header_rows.h"

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <set>
#include <span>

#include "data/csv/cell_syntax.h"
#include "data/csv/literal_header.h"
#include "data/csv/row_comparison.h"
#include "data/errors.h"

namespace alate {
namespace {

using Fields = std::span<const CsvField>;
using Profiles = std::span<const ColumnProfile>;

bool is_text(const CsvField& field) { return (classify_cell(field.text) & kCellText) != 0; }
bool is_empty(const CsvField& field) { return field.text.empty(); }
bool is_date(const CsvField& field) { return classify_cell_kind(field.text) == CellKind::kDate; }
bool starts_with_date(const SampleRow& row) { return row.kinds[0] == CellKind::kDate; }

/// Whether `text` describes the form of a date, as "yyyy-mm-dd" does.
bool is_date_format(std::string_view text) {
  return text.find_first_not_of("yYmMdDhHsST-/.:()[] ") == std::string_view::npos;
}

/// Whether `row` may be where a data frame names its index: only its first cell is filled, and
/// those after it that are empty in `top`.
bool may_name_index(Fields top, Fields row) {
  size_t count = 1;
  while (count < row.size() && is_empty(top[count]) && is_text(row[count])) ++count;
  return is_text(row[0]) && !is_date(row[0]) && std::ranges::all_of(row.subspan(count), is_empty);
}

/// Whether a column that `lower` labels has an empty or repeated name in `top`.
bool needs_lower_row(Fields top, Fields lower) {
  std::set<std::string_view> names = {""};
  for (size_t index = is_empty(top[0]); index < top.size(); ++index) {
    if (!is_empty(lower[index]) && !names.insert(top[index].text).second) return true;
  }
  return false;
}

/// Whether `row` tells apart the repeated or merged names of `top`.
bool refines_names(Fields top, Fields row) {
  return needs_lower_row(top, row) && (has_repeated_names(top) || has_repeated_names(row) ||
                                       (is_empty(row[0]) && !is_empty(top[0])));
}

/// Whether `row` has units or date formats, refines `top`, or labels all the numbers beside an
/// empty key. With `is_description`, it suffices to label the dates and all the numbers.
bool continues_header(Fields top, Fields row, Profiles profiles, bool is_description = false) {
  size_t label_count = 0;  // Above numbers.
  bool has_unlabelled_numbers = false;
  bool has_only_units = true;
  bool has_empty_key = false;
  bool has_key = false;
  bool has_date_format = false;
  for (size_t index = 0; index < row.size(); ++index) {
    const CsvField& field = row[index];
    has_only_units &= !is_text(field) || is_unit_label(field.text);
    if (profiles[index].has_numbers() && (index > 0 || !is_empty(top[0]))) {
      label_count += is_text(field);
      has_unlabelled_numbers |= !is_text(field);
    } else if (profiles[index].has_dates() && is_text(field)) {
      if (is_date(field)) return false;
      has_date_format |= is_date_format(field.text);
    } else {
      (is_empty(field) ? has_empty_key : has_key) = true;
      // A currency in a column of text is a key.
      has_only_units &= !is_text(field) || !std::isupper(static_cast<uint8_t>(field.text[0]));
    }
  }
  if (label_count == 0) return has_date_format && !has_key;
  if (has_only_units) return true;
  return !has_unlabelled_numbers && (is_description || has_date_format || refines_names(top, row) ||
                                     (has_empty_key && !has_key && label_count > 1));
}

/// Whether `text` is one word with a digit or without lowercase letters, as "A-100" and "BP" are.
bool is_identifier(std::string_view text) {
  namespace algorithm = boost::algorithm;
  return std::ranges::all_of(text, algorithm::is_alnum() || algorithm::is_any_of("-._")) &&
         (std::ranges::any_of(text, is_ascii_digit) ||
          std::ranges::none_of(text, algorithm::is_lower()));
}

/// Whether `row`, which continues_header() accepts, may instead be data with identifiers above
/// integers. Short ones beside an empty first cell, such as "FY24", are labels.
bool may_hold_identifiers(Fields top, Fields row, Profiles profiles) {
  constexpr size_t kMaxLabelSize = 6;
  constexpr std::string_view kIdentifierNouns[] = {"ticker", "symbol", "code"};
  if (needs_lower_row(top, row)) return false;
  bool has_only_units = true;
  bool has_unlabelled_numbers = false;
  bool has_key = false;
  for (size_t index = 0; index < row.size(); ++index) {
    const CsvField& field = row[index];
    if (!is_text(field)) {
      has_unlabelled_numbers |= profiles[index].number_count > 0;
      continue;
    }
    if (profiles[index].fraction_count > 0 || !is_identifier(field.text)) return false;
    has_only_units &= is_unit_label(field.text);
    has_key |= index == 0 || field.text.size() > kMaxLabelSize ||
               std::ranges::any_of(kIdentifierNouns, [&](auto noun) {
                 return boost::algorithm::iends_with(top[index].text, noun);
               });
  }
  return has_key && (!has_only_units || has_unlabelled_numbers);
}

/// Row indexes are relative to the first row of the header.
class HeaderRowCounter {
 public:
  HeaderRowCounter(const RowSample& sample, size_t top_index)
      : sample_(sample),
        top_index_(top_index),
        rows_(std::span(sample.rows).subspan(top_index)),
        top_(read_row(0)) {}

  size_t count_rows() const {
    size_t count = has_numeric_level() ? 2 : count_series_descriptions();
    const size_t max_count =
        std::ranges::find_if(rows_.subspan(count), &SampleRow::number_count) - rows_.begin();
    if (max_count == rows_.size()) return count;
    const std::vector<ColumnProfile> profiles = profile_rows_from(max_count);
    for (; count < max_count && continues_header(top_, read_row(count), profiles); ++count) {
      if (may_hold_identifiers(top_, read_row(count), profiles))
        throw_unclear_row(count, "start a row of labels");
    }
    if (count > 1 && may_name_index(top_, read_row(count)) &&
        std::ranges::none_of(read_row(count - 1), is_unit_label, &CsvField::text)) {
      if (!profiles[0].has_values()) throw_unclear_row(count, "name the first column");
      ++count;
    }
    if (count < max_count && profiles[0].has_dates() && rows_[count].kinds[0] == CellKind::kText &&
        rows_[count].text_count + rows_[count].date_count == 1) {
      throw_unclear_row(count, "label the dates");
    }
    return count;
  }

 private:
  /// Returns a field for each column of the header.
  std::vector<CsvField> read_row(size_t index) const {
    std::vector<CsvField> fields = sample_.read_fields(top_index_ + index);
    fields.resize(rows_[0].kinds.size());
    return fields;
  }

  std::vector<ColumnProfile> profile_rows_from(size_t index) const {
    return sample_.profile_rows_below(top_index_ + index - 1);
  }

  /// Whether the second row tells repeated names apart with numbers, such as years or tickers.
  bool has_numeric_level() const {
    return rows_.size() > 3 && rows_[1].number_count > 0 && !starts_with_date(rows_[1]) &&
           has_repeated_names(top_) && may_name_index(top_, read_row(2));
  }

  /// Counts the rows through the last that labels every series above a column of dates. A data
  /// frame puts the name of its index below them, and a statistical office has `key:` rows or an
  /// empty corner cell.
  size_t count_series_descriptions() const {
    const size_t end = std::ranges::find_if(rows_, starts_with_date) - rows_.begin();
    if (end < 3 || end == rows_.size()) return 1;
    const std::vector<ColumnProfile> profiles = profile_rows_from(end);
    const auto has_key_and_values = [&](const SampleRow& row) {
      return row.starts_with_key && row.filled_count > 2 && row.width == rows_[0].width;
    };
    if (!profiles[0].has_dates() ||
        !(is_empty(top_[0]) || may_name_index(top_, read_row(end - 1)) ||
          std::ranges::any_of(rows_.first(end), has_key_and_values))) {
      return 1;
    }
    size_t count = end;
    while (count > 1 && (rows_[count - 1].number_count > 0 ||
                         !continues_header(top_, read_row(count - 1), profiles, true))) {
      --count;
    }
    return count;
  }

  [[noreturn]] void throw_unclear_row(size_t index, std::string_view role) const {
    throw_error(
        "row {}, column 1: \"{:.60}\" may {} or start a row of missing values; pass the option "
        "(header-rows . {}) or (header-rows . {})",
        rows_[index].start.row_number, read_row(index)[0].text, role, index + 1, index);
  }

  const RowSample& sample_;
  size_t top_index_;
  std::span<const SampleRow> rows_;
  std::vector<CsvField> top_;
};

/// Reads the non-blank rows of the header, each with a field per column.
std::vector<std::vector<CsvField>> read_header_rows(std::string_view text,
                                                    const CsvLayout& layout) {
  std::vector<std::vector<CsvField>> rows;
  CsvTokenizer tokenizer(text, layout.delimiter, layout.header);
  for (std::vector<CsvField> fields;
       rows.size() < layout.header_row_count && tokenizer.read_row(fields);) {
    if (!is_blank_row(fields)) rows.emplace_back(fields).resize(layout.column_count);
  }
  if (layout.is_literal && has_literal_prefix(rows[0][0]))
    rows[0][0].text.remove_prefix(kLiteralPrefix.size());
  return rows;
}

}  // namespace

size_t count_header_rows(const RowSample& sample, size_t top_index) {
  return HeaderRowCounter(sample, top_index).count_rows();
}

std::vector<std::string> read_column_names(std::string_view text, const CsvLayout& layout) {
  const std::vector<std::vector<CsvField>> rows = read_header_rows(text, layout);
  const bool joins_rows = rows.size() > 1 && needs_lower_row(rows[0], rows[1]);
  const bool names_index = rows.size() > 2 && may_name_index(rows[0], rows.back());
  std::vector<std::string> names(layout.column_count);
  std::string buffer;
  for (size_t level = 0; level < rows.size(); ++level) {
    if (names_index && level + 1 == rows.size()) names[0].clear();
    const bool has_merged_cells = joins_rows && level + 1 + names_index < rows.size();
    CsvField cell;
    for (size_t index = 0; index < names.size(); ++index) {
      const CsvField& field = rows[level][index];
      const bool is_merged =
          has_merged_cells && is_empty(field) && !is_empty(rows[level + 1][index]);
      if (!is_merged) cell = field;
      if (is_empty(cell) || (!joins_rows && !names[index].empty())) continue;
      if (!names[index].empty()) names[index] += '-';
      names[index] += remove_formula_guard(cell.unescape_text(buffer));
    }
  }
  return names;
}

}  // namespace alate
