#include "data/csv/header_rows.h"

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <set>
#include <span>

#include "data/csv/cell_syntax.h"
#include "data/dates.h"
#include "data/errors.h"

namespace alate {
namespace {

constexpr size_t kExaminedRowCount = 30;

struct Row {
  CsvCursor start;
  CsvCursor next;
  std::vector<CsvField> fields;
};

/// Reads up to `count` non-blank rows from the start of the header, each with a field per column.
std::vector<Row> read_rows(std::string_view text, const CsvLayout& layout, size_t count) {
  std::vector<Row> rows;
  CsvTokenizer tokenizer(text, layout.delimiter, layout.header);
  for (Row row{layout.header}; rows.size() < count && tokenizer.read_row(row.fields);
       row.start = row.next) {
    row.next = tokenizer.get_cursor();
    if (is_blank_row(row.fields)) continue;
    row.fields.resize(layout.column_count);
    rows.push_back(row);
  }
  return rows;
}

bool is_number(const CsvField& field) { return (classify_cell(field.text) & kCellNumber) != 0; }
bool is_text(const CsvField& field) { return (classify_cell(field.text) & kCellText) != 0; }
bool is_empty(const CsvField& field) { return field.text.empty(); }
bool has_date(const Row& row) { return is_date(row.fields[0].text); }
bool has_number(const Row& row) { return std::ranges::any_of(row.fields, is_number); }

/// Whether `text` describes the form of a date, as "yyyy-mm-dd" does.
bool is_date_format(std::string_view text) {
  return text.find_first_not_of("yYmMdDhHsST-/.:()[] ") == std::string_view::npos;
}

/// Whether `row` may be where a data frame names its index: only its first cell is filled, and
/// those after it that are empty in `top`.
bool may_name_index(const Row& top, const Row& row) {
  size_t count = 1;
  while (count < row.fields.size() && is_empty(top.fields[count]) && is_text(row.fields[count]))
    ++count;
  return is_text(row.fields[0]) && !has_date(row) &&
         std::ranges::all_of(std::span(row.fields).subspan(count), is_empty);
}

enum class ColumnKind : uint8_t { kOther, kNumbers, kDates };

std::vector<ColumnKind> classify_columns(std::span<const Row> rows) {
  std::vector<ColumnKind> kinds;
  for (size_t index = 0; index < rows[0].fields.size(); ++index) {
    const auto count_cells = [&](auto predicate) {
      return std::ranges::count_if(rows,
                                   [&](const Row& row) { return predicate(row.fields[index]); });
    };
    const auto date_count = count_cells([](const CsvField& field) { return is_date(field.text); });
    kinds.push_back(count_cells(is_number) > count_cells(is_text) ? ColumnKind::kNumbers
                    : 2 * date_count > count_cells(is_text)       ? ColumnKind::kDates
                                                                  : ColumnKind::kOther);
  }
  return kinds;
}

/// Whether a column that `lower` labels has an empty or repeated name in `top`.
bool needs_lower_row(const Row& top, const Row& lower) {
  std::set<std::string_view> names = {""};
  for (size_t index = is_empty(top.fields[0]); index < top.fields.size(); ++index) {
    if (!is_empty(lower.fields[index]) && !names.insert(top.fields[index].text).second) return true;
  }
  return false;
}

bool continues_header(const Row& top, const Row& row, std::span<const ColumnKind> kinds) {
  size_t label_count = 0;  // Above numbers.
  bool has_unlabelled_numbers = false;
  bool has_only_units = true;
  bool has_empty_key = false;
  bool has_key = false;
  bool labels_dates = false;
  bool has_date_format = false;
  for (size_t index = 0; index < kinds.size(); ++index) {
    const CsvField& field = row.fields[index];
    has_only_units &= !is_text(field) || (!field.is_quoted && is_unit_label(field.text));
    if (kinds[index] == ColumnKind::kNumbers && (index > 0 || !is_empty(top.fields[0]))) {
      label_count += is_text(field);
      has_unlabelled_numbers |= !is_text(field);
    } else if (kinds[index] == ColumnKind::kDates && is_text(field)) {
      if (is_date(field.text)) return false;
      labels_dates = true;
      has_date_format |= is_date_format(field.text);
    } else {
      (is_empty(field) ? has_empty_key : has_key) = true;
      // A currency in a column of text is a key.
      has_only_units &= !is_text(field) || !std::isupper(static_cast<uint8_t>(field.text[0]));
    }
  }
  if (label_count == 0) return has_date_format && !has_key;
  if (has_only_units) return true;
  return !has_unlabelled_numbers &&
         ((labels_dates && (!has_key || has_date_format || kinds[0] == ColumnKind::kDates)) ||
          needs_lower_row(top, row) || (has_empty_key && !has_key && label_count > 1));
}

/// Counts the rows through the last that labels every series, if they lie above a column of dates.
/// A statistical office puts units, multipliers and identifiers there.
size_t count_series_descriptions(std::span<const Row> rows) {
  const std::span data(std::ranges::find_if(rows, has_date), rows.end());
  if (data.size() < 2 || !has_date(data[1])) return 1;
  const std::vector<ColumnKind> kinds = classify_columns(data);
  if (kinds[0] != ColumnKind::kDates) return 1;
  size_t count = std::max<size_t>(rows.size() - data.size(), 1);
  while (count > 1 &&
         (has_number(rows[count - 1]) || !continues_header(rows[0], rows[count - 1], kinds)))
    --count;
  return count;
}

/// Whether the second row tells repeated names apart with numbers, such as years or tickers.
bool has_numeric_level(std::span<const Row> rows) {
  return rows.size() > 3 && has_number(rows[1]) && !has_date(rows[1]) &&
         std::ranges::adjacent_find(rows[0].fields,
                                    [](const CsvField& left, const CsvField& right) {
                                      return !is_empty(left) && left.text == right.text;
                                    }) != rows[0].fields.end() &&
         may_name_index(rows[0], rows[2]);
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
bool may_hold_identifiers(const Row& top, const Row& row, std::span<const Row> data) {
  constexpr size_t kMaxLabelSize = 6;
  constexpr std::string_view kIdentifierNouns[] = {"ticker", "symbol", "code"};
  if (needs_lower_row(top, row)) return false;
  bool has_only_units = true;
  bool has_unlabelled_numbers = false;
  bool has_key = false;
  for (size_t index = 0; index < row.fields.size(); ++index) {
    const CsvField& field = row.fields[index];
    uint32_t traits = 0;
    for (const Row& lower : data) traits |= classify_cell(lower.fields[index].text);
    if (!is_text(field)) {
      has_unlabelled_numbers |= (traits & kCellNumber) != 0;
      continue;
    }
    if ((traits & ~(kCellText | kCellNumber | kCellZeroPadded)) != 0 || !is_identifier(field.text))
      return false;
    has_only_units &= is_unit_label(field.text);
    has_key |= index == 0 || field.text.size() > kMaxLabelSize ||
               std::ranges::any_of(kIdentifierNouns, [&](auto noun) {
                 return boost::algorithm::iends_with(top.fields[index].text, noun);
               });
  }
  return has_key && (!has_only_units || has_unlabelled_numbers);
}

[[noreturn]] void throw_unclear_row(const Row& row, size_t header_row_count,
                                    std::string_view role) {
  throw_error(
      "row {}, column 1: \"{:.60}\" may {} or start a row of missing values; pass the option "
      "(header-rows . {}) or (header-rows . {})",
      row.start.row_number, row.fields[0].text, role, header_row_count + 1, header_row_count);
}

}  // namespace

void detect_header_rows(std::string_view text, const CsvOptions& options, CsvLayout& layout) {
  const std::vector<Row> rows = read_rows(
      text, layout, std::max<size_t>(options.header_row_count.value_or(kExaminedRowCount), 1));
  size_t count = options.header_row_count  ? rows.size()
                 : has_numeric_level(rows) ? 2
                                           : count_series_descriptions(rows);
  const auto first_numbers =
      std::find_if(rows.begin() + static_cast<ptrdiff_t>(count), rows.end(), has_number);
  if (first_numbers != rows.end()) {
    const std::vector<ColumnKind> kinds = classify_columns({first_numbers, rows.end()});
    const size_t max_count = first_numbers - rows.begin();
    while (count < max_count && continues_header(rows[0], rows[count], kinds)) {
      if (may_hold_identifiers(rows[0], rows[count], {first_numbers, rows.end()}))
        throw_unclear_row(rows[count], count, "start a row of labels");
      ++count;
    }
    if (count > 1 && may_name_index(rows[0], rows[count]) &&
        std::ranges::none_of(rows[count - 1].fields, is_unit_label, &CsvField::text)) {
      if (kinds[0] == ColumnKind::kOther)
        throw_unclear_row(rows[count], count, "name the first column");
      ++count;
    }
    if (count < max_count && kinds[0] == ColumnKind::kDates && is_text(rows[count].fields[0]) &&
        !has_date(rows[count]) &&
        std::ranges::none_of(std::span(rows[count].fields).subspan(1), is_text)) {
      throw_unclear_row(rows[count], count, "label the dates");
    }
    layout.first_row_with_numbers = first_numbers->start;
    layout.row_count_above_numbers = max_count;
  }
  layout.header_row_count = count;
  layout.first_data_row = rows[count - 1].next;
}

std::vector<std::string> read_column_names(std::string_view text, const CsvLayout& layout) {
  const std::vector<Row> rows = read_rows(text, layout, layout.header_row_count);
  const bool joins_rows = rows.size() > 1 && needs_lower_row(rows[0], rows[1]);
  const bool names_index = rows.size() > 2 && may_name_index(rows[0], rows.back());
  std::vector<std::string> names(layout.column_count);
  std::string buffer;
  for (size_t level = 0; level < rows.size(); ++level) {
    if (names_index && level + 1 == rows.size()) names[0].clear();
    const bool has_merged_cells = joins_rows && level + 1 + names_index < rows.size();
    CsvField cell;
    for (size_t index = 0; index < names.size(); ++index) {
      const CsvField& field = rows[level].fields[index];
      const bool is_merged =
          has_merged_cells && is_empty(field) && !is_empty(rows[level + 1].fields[index]);
      if (!is_merged) cell = field;
      if (is_empty(cell) || (!joins_rows && !names[index].empty())) continue;
      if (!names[index].empty()) names[index] += '-';
      names[index] += remove_formula_guard(cell.unescape_text(buffer));
    }
  }
  return names;
}

}  // namespace alate
