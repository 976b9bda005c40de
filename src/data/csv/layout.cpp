#include "data/csv/layout.h"

#include <algorithm>
#include <bitset>
#include <boost/algorithm/string/find.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "data/csv/cell_syntax.h"
#include "data/csv/header_rows.h"
#include "data/dates.h"
#include "data/errors.h"

namespace alate {
namespace {

constexpr size_t kSampleRowCount = 100;
constexpr size_t kMaxTitleRowCount = 30;
constexpr std::string_view kBlankBytes = "\r\n\t ,;|";

/// In order of preference on a tie: a comma also occurs inside the numbers of the first two.
constexpr char kDelimiters[] = {'\t', ';', ',', '|'};

using ColumnMask = std::bitset<64>;  // By column index, modulo the size.

/// The summary of a non-blank row.
struct SampleRow {
  CsvCursor start;
  CsvCursor next;
  size_t field_count = 0;
  size_t width = 0;  // The field count without trailing empty fields.
  size_t filled_count = 0;
  size_t number_count = 0;
  size_t text_count = 0;
  size_t year_count = 0;
  ColumnMask text_mask;
  ColumnMask number_mask;
  ColumnMask date_mask;
  ColumnMask common_name_mask;
  ColumnMask key_mask;  // The cells that end with a colon.
  bool follows_blank_row = false;
  bool is_comment = false;
  bool has_duplicates = false;
  bool starts_with_label = false;  // Its first cell is text other than a date.
  bool has_colon = false;          // After the first label only, as in "Source: vendor".
  bool starts_with_key = false;    // Its first cell ends with a colon, as in "Account:,ABC".
  bool starts_with_empty_cell = false;
  bool starts_with_date_name = false;
  std::string_view identifier_prefix;  // Its first cell without the final digits: "T" for "T17".

  bool has_only_common_names() const {
    return common_name_mask.count() == width && !has_duplicates;
  }
  bool has_dates() const { return date_mask.any(); }
  bool has_values() const { return number_count > 0 || has_dates(); }
  bool has_only_names() const { return text_count == filled_count && !has_dates(); }
  /// As "As of,2027-01-08" and "Account:,ABC" are, whatever the width of the table.
  bool is_marked_title() const { return is_comment || has_colon || has_dates(); }
};

bool is_year(std::string_view text) {
  return text.size() == 4 && text >= "1950" && text < "2100" &&
         std::ranges::all_of(text, is_ascii_digit);
}

/// "Unnamed: 0" is the column name that pandas gives to an index.
bool is_key_and_value(std::string_view text) {
  return text.find(": ") != std::string_view::npos && !text.starts_with("Unnamed: ");
}

/// Whether `text` is a usual name of a text column, such as "Sector" or "account_id".
bool is_common_column_name(std::string_view text) {
  constexpr std::string_view kNouns[] = {
      "account", "address",  "book",    "broker",  "category", "city",         "class",
      "client",  "code",     "comment", "company", "country",  "counterparty", "currency",
      "cusip",   "customer", "desk",    "email",   "exchange", "department",   "description",
      "id",      "industry", "isin",    "issuer",  "key",      "instrument",   "kind",
      "label",   "location", "manager", "name",    "owner",    "portfolio",    "product",
      "rating",  "region",   "role",    "sector",  "sedol",    "security",     "side",
      "state",   "status",   "symbol",  "team",    "ticker",   "strategy",     "title",
      "trader",  "type",     "user",    "value",   "venue"};
  // Other last words also end values, as in "Ford Motor Company".
  constexpr std::string_view kSuffixes[] = {" id", " name", " code", " type"};
  const std::string_view last_part = text.substr(text.find_last_of('_') + 1);
  return std::ranges::any_of(
             kNouns, [&](auto noun) { return boost::algorithm::iequals(last_part, noun); }) ||
         std::ranges::any_of(
             kSuffixes, [&](auto suffix) { return boost::algorithm::iends_with(text, suffix); });
}

SampleRow summarize_row(const std::vector<CsvField>& fields) {
  SampleRow row{.field_count = fields.size(), .starts_with_empty_cell = fields[0].text.empty()};
  row.is_comment = !fields[0].is_quoted && fields[0].text.starts_with("# ");
  const std::string_view key = fields[0].text;
  if (!key.empty() && is_ascii_digit(key.back()))
    row.identifier_prefix = key.substr(0, key.find_last_not_of("0123456789") + 1);
  row.starts_with_date_name = boost::algorithm::iends_with(key, "date");
  std::set<std::string_view> texts;
  for (size_t index = 0; index < fields.size(); ++index) {
    if (fields[index].text.empty()) continue;
    const uint32_t traits = classify_cell(fields[index].text);
    row.width = index + 1;
    ++row.filled_count;
    row.has_duplicates |= !texts.insert(fields[index].text).second;
    row.number_count += (traits & kCellNumber) != 0;
    row.text_count += (traits & kCellText) != 0;
    const bool is_date_cell = (traits & kCellText) != 0 && is_date(fields[index].text);
    row.starts_with_label |= index == 0 && (traits & kCellText) != 0 && !is_date_cell;
    if (is_date_cell) row.date_mask.set(index % row.date_mask.size());
    const bool ends_with_colon = fields[index].text.ends_with(':');
    if (ends_with_colon) row.key_mask.set(index % row.key_mask.size());
    row.starts_with_key |= index == 0 && ends_with_colon;
    row.has_colon = row.filled_count > 1 ? row.has_colon && !ends_with_colon
                                         : ends_with_colon || is_key_and_value(fields[index].text);
    row.year_count += is_year(fields[index].text);
    if (is_common_column_name(fields[index].text))
      row.common_name_mask.set(index % row.common_name_mask.size());
    if ((traits & kCellText) != 0) row.text_mask.set(index % row.text_mask.size());
    if ((traits & kCellNumber) != 0) row.number_mask.set(index % row.number_mask.size());
  }
  return row;
}

struct Sample {
  std::vector<SampleRow> rows;
  std::exception_ptr error;  // Why the sample ended early, which a wrong delimiter can cause.
};

Sample sample_rows(std::string_view text, char delimiter, CsvCursor cursor) {
  Sample sample;
  CsvTokenizer tokenizer(text, delimiter, cursor);
  std::vector<CsvField> fields;
  try {
    for (; sample.rows.size() < kSampleRowCount && tokenizer.read_row(fields);
         cursor = tokenizer.get_cursor()) {
      if (is_blank_row(fields)) continue;
      SampleRow row = summarize_row(fields);
      row.start = cursor;
      row.next = tokenizer.get_cursor();
      row.follows_blank_row =
          !sample.rows.empty() && sample.rows.back().next.offset != cursor.offset;
      sample.rows.push_back(row);
    }
  } catch (const SchemeError&) {
    sample.error = std::current_exception();
  }
  return sample;
}

struct Mode {
  size_t value = 0;
  size_t frequency = 0;
};

/// Returns the most frequent field count; the greatest on a tie.
Mode find_usual_field_count(std::span<const SampleRow> rows) {
  std::map<size_t, size_t> frequencies;
  for (const SampleRow& row : rows) ++frequencies[row.field_count];
  Mode mode;
  for (const auto& [value, frequency] : frequencies) {
    if (frequency >= mode.frequency) mode = {value, frequency};
  }
  return mode;
}

/// Returns the width of the rows that have most of the cells, since titles can outnumber the rows
/// of a short table.
size_t find_data_width(std::span<const SampleRow> rows) {
  std::map<size_t, size_t, std::greater<>> cell_counts;
  for (const SampleRow& row : rows) cell_counts[row.width] += row.width;
  return std::ranges::max_element(cell_counts, {}, [](auto entry) { return entry.second; })->first;
}

/// Drops the leading rows that have one cell, which can outnumber the rows of a short table.
std::span<const SampleRow> skip_single_cell_rows(std::span<const SampleRow> rows) {
  while (!rows.empty() && rows[0].width <= 1 && rows[0].number_count == 0) rows = rows.subspan(1);
  return rows;
}

/// Whether `rows` start with an empty corner cell, beside names of one kind and above a row's name.
bool starts_cross_table(std::span<const SampleRow> rows) {
  if (rows.size() < 2 || rows[1].starts_with_empty_cell) return false;
  const SampleRow& row = rows[0];
  return row.starts_with_empty_cell && row.filled_count + 1 == row.width &&
         (row.text_count == 0 || row.number_count == 0);
}

/// Returns the number of rows that `delimiter` splits alike, or 0 if the file is one column.
size_t score_delimiter(std::string_view text, char delimiter, CsvCursor cursor) {
  const Sample sample = sample_rows(text, delimiter, cursor);
  const auto rows = skip_single_cell_rows(sample.rows);
  const Mode mode = find_usual_field_count(rows.empty() ? sample.rows : rows);
  if (mode.value < 2) {
    // A split header directly above unsplit rows is a damaged table, which the reader reports.
    return sample.rows.size() > 1 && sample.rows[0].text_count > 1 &&
           !sample.rows[1].follows_blank_row;
  }
  const size_t title_count = sample.rows.size() - rows.size();
  if (title_count == 0 || sample.rows[title_count - 1].field_count > 1) return mode.frequency;
  // Unsplit rows are titles only if a header follows them. Otherwise the delimiter is inside the
  // values of a single column, as a decimal comma is.
  std::string_view line = text.substr(rows[0].start.offset);
  line = line.substr(0, line.find_first_of("\r\n"));
  const bool is_header =
      (rows[0].text_count > 0 && (classify_cell(line) & kCellNumber) == 0) ||
      (starts_cross_table(rows) && (rows[0].width > 2 || rows[1].starts_with_label));
  return is_header && mode.frequency > 1 ? mode.frequency : 0;
}

char detect_delimiter(std::string_view text, CsvCursor cursor) {
  char best_delimiter = kDelimiters[0];
  size_t best_score = 0;
  for (const char delimiter : kDelimiters) {
    const size_t score = score_delimiter(text, delimiter, cursor);
    if (score <= best_score) continue;
    best_delimiter = delimiter;
    best_score = score;
  }
  return best_delimiter;
}

/// Whether numbers start at `index`, or after a row of units or further rows of a header.
bool leads_to_numbers(std::span<const SampleRow> rows, size_t index) {
  constexpr size_t kMaxLowerHeaderRowCount = 3;
  const auto following =
      rows.subspan(index, std::min(rows.size() - index, kMaxLowerHeaderRowCount + 1));
  const auto numbers = std::ranges::find_if(following, &SampleRow::number_count);
  return numbers != following.end() &&
         std::all_of(following.begin(), numbers, [&](const SampleRow& row) {
           return !row.follows_blank_row && row.width <= rows[index - 1].width;
         });
}

/// Whether `rows` start with a header and several rows of numbers of its width, unlike any title.
bool starts_with_table(std::span<const SampleRow> rows) {
  if (rows[0].is_marked_title() && starts_cross_table(rows.subspan(1))) return false;
  const size_t row_count = rows[0].width > 2 ? 2 : 3;
  return rows[0].text_count > 1 && !rows[0].is_comment && rows.size() > row_count &&
         std::ranges::all_of(rows.subspan(1, row_count), [&](const SampleRow& row) {
           return row.number_count > rows[0].number_count && row.width == rows[0].width &&
                  !row.is_comment;
         });
}

[[noreturn]] void throw_unclear_header(const SampleRow& upper, const SampleRow& lower) {
  throw_error(
      "row {}, column 1: either this row or row {} may be the header; pass the option "
      "(skip-rows . {}) or (skip-rows . {})",
      upper.start.row_number, lower.start.row_number, upper.start.row_number - 1,
      lower.start.row_number - 1);
}

/// Returns the columns in which `rows[index]` has a name above the first numbers or dates. Numbers
/// in the first column are left out, since they may be identifiers like the text above them.
ColumnMask find_labelled_columns(std::span<const SampleRow> rows, size_t index) {
  const auto following = rows.subspan(index + 1);
  const auto values = std::ranges::find_if(following, &SampleRow::has_values);
  if (values == following.end()) return {};
  return rows[index].text_mask & ((values->number_mask & ~ColumnMask(1)) | values->date_mask);
}

/// Whether `rows[index]` is the header although the rows above it may be a header and data rows.
/// Throws if both readings fit.
bool supersedes_upper_rows(std::span<const SampleRow> rows, size_t index, size_t data_width) {
  // The first data row can have a comment in a column without a name.
  const SampleRow& previous = rows[index - 1];
  const size_t upper_name_count = previous.common_name_mask.count();
  const size_t lower_name_count = rows[index].common_name_mask.count();
  const bool may_be_header =
      previous.filled_count == data_width
          ? upper_name_count + (data_width > 2) > lower_name_count
          : previous.filled_count + 1 == data_width && upper_name_count > lower_name_count + 1;
  if (may_be_header && rows[index].width > previous.width && !rows[index].follows_blank_row &&
      previous.has_only_names() && !previous.is_marked_title()) {
    throw_unclear_header(previous, rows[index]);
  }
  const ColumnMask labelled_columns = find_labelled_columns(rows, index);
  const size_t name_count = labelled_columns.any() ? rows[index].width : data_width;
  size_t upper = index;
  for (size_t other = index; other-- > 0 && rows[other].filled_count > 1;) {
    if (rows[other].has_only_names() && !rows[other].is_marked_title() &&
        rows[other].filled_count >= name_count) {
      upper = other;
    }
  }
  if (upper == index) return true;
  if (labelled_columns.none()) return false;
  // As data, the row above would have text among the numbers too.
  if (upper + 1 < index && (labelled_columns & rows[index - 1].text_mask).none())
    throw_unclear_header(rows[upper], rows[index]);
  return true;
}

/// Throws if only its words show that a lower row of a table of text is the header. They are no
/// proof, since a table can list column names.
void reject_lower_column_names(std::span<const SampleRow> rows) {
  constexpr ptrdiff_t kMaxFullTitleCount = 4;
  const auto names = std::ranges::find_if(rows, &SampleRow::has_only_common_names);
  const ptrdiff_t index = names - rows.begin();
  if (index == 0 || index > kMaxFullTitleCount || index + 1 >= std::ssize(rows) ||
      names->width < std::max<size_t>(rows[0].width, 2)) {
    return;
  }
  if (std::none_of(names + 1, rows.end(), [](const SampleRow& row) {
        return row.has_values() || row.common_name_mask[0];
      })) {
    throw_unclear_header(rows[0], *names);
  }
}

/// Returns `index` if that row, which does not start with a label, is the header below the titles,
/// and otherwise 0. Throws if both readings fit.
size_t find_unlabelled_header(std::span<const SampleRow> rows, size_t index) {
  const SampleRow& row = rows[index];
  const auto is_marked = [](const SampleRow& title) {
    return title.starts_with_label && title.is_marked_title();
  };
  const bool is_narrower = rows[0].width < row.width;
  const bool is_separate = row.follows_blank_row && !rows[index + 1].follows_blank_row;
  const bool has_corner = starts_cross_table(rows.subspan(index));
  // A row with a date may instead be a header, above a data row without a key.
  const auto is_certain_title = [&](const SampleRow& title) {
    return title.is_comment || title.has_colon ||
           (is_marked(title) && title.width == 2 && row.width > 3);
  };
  if (has_corner && std::ranges::all_of(rows.first(index), is_certain_title) &&
      (is_narrower || is_separate)) {
    return index;
  }
  if (!is_narrower && !is_separate && row.year_count == 0) return 0;
  const bool continues_header = row.has_only_names() && leads_to_numbers(rows, index + 1);
  if ((is_narrower || has_corner) &&
      (is_marked(rows[0]) || is_separate || (has_corner && !continues_header))) {
    throw_unclear_header(rows[0], row);
  }
  return 0;
}

/// Whether `row` alternates several keys and values, as "Desk:,FX,Book:,G10" does. It needs two of
/// these: colons, a date or number, and a name such as "Date" at the start of `lower`.
bool has_key_value_pairs(const SampleRow& row, const SampleRow& lower) {
  if (row.width < 4 || row.width % 2 != 0 || row.width > row.key_mask.size()) return false;
  ColumnMask keys;
  for (size_t index = 0; index < row.width; index += 2) keys.set(index);
  if (row.key_mask == keys) return row.has_values() || lower.starts_with_date_name;
  return lower.starts_with_date_name && row.has_dates() &&
         (row.text_mask & ~row.date_mask & keys) == keys;
}

/// Returns the index of the header where no numbers show it, as in a table of text or one with
/// numeric names. `rows` start with the first that has several cells.
size_t find_header_below_titles(std::span<const SampleRow> rows, size_t data_width) {
  if (rows.size() < 2) return 0;
  if (rows[0].starts_with_key && rows[0].width >= data_width && !rows[1].follows_blank_row &&
      starts_cross_table(rows.subspan(1))) {
    throw_unclear_header(rows[0], rows[1]);
  }
  if (rows.size() > 2 && data_width > 2 && has_key_value_pairs(rows[0], rows[1]) &&
      rows[0].width >= data_width && !rows[0].is_comment && !rows[1].follows_blank_row &&
      rows[1].has_only_names() && rows[1].filled_count == rows[0].width &&
      !rows[1].has_duplicates && (rows[1].text_mask & rows[2].date_mask).any()) {
    throw_unclear_header(rows[0], rows[1]);
  }
  const auto keys_end = std::ranges::find_if_not(rows, [](const SampleRow& row) {
    return row.starts_with_key && row.has_colon && row.width == 2 && !row.follows_blank_row;
  });
  const size_t key_count = keys_end - rows.begin();
  if (data_width == 2 && key_count > 1 && key_count + 1 < rows.size() &&
      keys_end->filled_count == 2 && keys_end->has_only_names()) {
    // Unless dates follow, the last key row may be a header whose first name ends with a colon.
    if (!rows[key_count + 1].date_mask[0]) throw_unclear_header(rows[key_count - 1], *keys_end);
    return key_count;
  }
  const auto is_title = [&](const SampleRow& row) {
    return row.is_comment || row.width < data_width ||
           (&row == rows.data() && row.is_marked_title() &&
            (data_width == 2 || rows[1].follows_blank_row));
  };
  const size_t index = std::ranges::find_if_not(rows, is_title) - rows.begin();
  const auto is_separate = [&](size_t row_index) {
    return rows[row_index].follows_blank_row && !rows[row_index + 1].follows_blank_row;
  };
  if (index == 0) {
    // Titles such as "Desk,FX" have the shape of the rows of a table with two columns.
    for (size_t other = 1; data_width == 2 && 2 * other < rows.size() - 1; ++other) {
      if (rows[other].has_dates()) break;
      const bool labels_dates =
          rows[other + 1].date_mask[1] &&
          (rows[other].width > 1 || rows[other + 1].number_count == 0) &&
          (other > 1 || rows[other].identifier_prefix.empty() ||
           rows[other].identifier_prefix != rows[other + 1].identifier_prefix);
      const bool names_date_column = rows[other].width == 2 && rows[other].starts_with_date_name &&
                                     !rows[0].starts_with_date_name && rows[0].starts_with_label &&
                                     rows[other + 1].date_mask[0];
      if (rows[other].has_only_names() && (is_separate(other) || labels_dates || names_date_column))
        throw_unclear_header(rows[0], rows[other]);
    }
    reject_lower_column_names(rows);
    return 0;
  }
  if (index + 1 >= rows.size()) return 0;
  if (!rows[index].starts_with_label) return find_unlabelled_header(rows, index);
  const SampleRow& row = rows[index];
  const bool is_narrower = rows[0].width < data_width;
  const bool is_marked = rows[0].has_colon || rows[0].has_dates();
  if (row.has_only_names()) {
    const bool labels_values = leads_to_numbers(rows, index + 1) || rows[index + 1].has_dates();
    // Text above the values of one column alone may be data, as "IBM,halted" is.
    const bool labels_second_column = leads_to_numbers(rows, index + 1) || row.common_name_mask[1];
    const bool is_unambiguous =
        rows[0].starts_with_key ||
        (rows[index + 1].date_mask[0] &&
         (rows[0].has_colon || row.starts_with_date_name || labels_second_column));
    if (is_narrower || rows[0].is_comment
            ? is_separate(index) || is_marked || (rows[0].is_comment && labels_values)
            : data_width == 2 && (is_separate(index) || (labels_values && is_unambiguous))) {
      return index;
    }
    // A narrower row above names and values is the upper row of the header.
    if (!labels_values || !is_narrower) throw_unclear_header(rows[0], row);
  } else if (is_narrower && (is_marked || index > 1 || rows[0].width + 1 < data_width)) {
    throw_unclear_header(rows[0], row);
  }
  return 0;
}

/// Returns the index of the header. A row with several cells counts as a title if a later row is
/// clearly the header: it has no numbers, and numbers follow it.
size_t find_header(std::span<const SampleRow> rows) {
  const auto body = skip_single_cell_rows(rows);
  const bool has_several_columns = !body.empty() && body[0].width > 1;
  const size_t first = has_several_columns ? rows.size() - body.size() : 0;
  if (starts_with_table(rows.subspan(first))) return first;
  const size_t data_width = find_data_width(rows.subspan(first));
  for (size_t index = first + 1; index + 1 < std::min(rows.size(), kMaxTitleRowCount); ++index) {
    const SampleRow& previous = rows[index - 1];
    const SampleRow& row = rows[index];
    if (previous.number_count > 0 && previous.width >= data_width && !previous.is_comment) break;
    const bool has_year_names = row.year_count > 1 && row.text_count > 0;
    const bool has_only_names =
        row.text_count + (has_year_names ? row.year_count : 0) == row.filled_count &&
        row.width >= data_width && row.width >= std::min(rows[first].width, row.field_count);
    const bool starts_table =
        leads_to_numbers(rows, index + 1) || (previous.is_comment && previous.width != row.width);
    if (row.is_comment || !has_only_names || !starts_table) continue;
    const bool are_titles_narrower =
        std::ranges::all_of(rows.first(index), [&](const SampleRow& title) {
          return title.is_comment || title.width < row.width ||
                 title.filled_count + 1 < row.filled_count;
        });
    // Merged cells above repeated names are the first row of the header.
    const bool has_merged_cells =
        row.has_duplicates && !row.follows_blank_row && previous.filled_count > 1;
    // A data row whose numbers are missing has the header's width, but fewer cells.
    const bool may_be_data = row.width == rows[first].width &&
                             row.filled_count < rows[first].filled_count &&
                             (row.text_mask & rows[index + 1].number_mask).none();
    if ((are_titles_narrower || (row.follows_blank_row && !may_be_data)) &&
        (has_merged_cells || supersedes_upper_rows(rows, index, data_width))) {
      return index - has_merged_cells;
    }
  }
  return first + find_header_below_titles(rows.subspan(first), data_width);
}

CsvCursor skip_lines(std::string_view text, CsvCursor cursor, size_t line_count) {
  for (; line_count > 0 && cursor.offset < text.size(); --line_count) {
    const size_t end = std::min(text.find_first_of("\r\n", cursor.offset), text.size() - 1);
    cursor = {end + (text.substr(end, 2) == "\r\n" ? 2 : 1), cursor.row_number + 1};
  }
  return cursor;
}

std::string_view remove_footer(std::string_view text, size_t line_count) {
  for (; line_count > 0 && !text.empty(); --line_count) {
    text = text.substr(0, text.find_last_not_of(kBlankBytes) + 1);
    text = text.substr(0, text.find_last_of("\r\n") + 1);
  }
  return text;
}

bool is_separator_line(std::string_view text) {
  return text.starts_with("sep=") && text.size() > 5 && (text[5] == '\r' || text[5] == '\n');
}

}  // namespace

CsvLayout detect_csv_layout(std::string_view text, const CsvOptions& options) {
  text = remove_footer(text, options.footer_row_count.value_or(0));
  CsvCursor cursor;
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (text.starts_with(kByteOrderMark)) cursor.offset = kByteOrderMark.size();
  if (text.starts_with("PK\x03\x04")) throw_error("the file is a workbook or ZIP archive, not CSV");
  cursor = skip_lines(text, cursor, options.skipped_row_count.value_or(0));
  std::optional<char> delimiter = options.delimiter;
  if (is_separator_line(text.substr(cursor.offset))) {
    delimiter = delimiter.value_or(text[cursor.offset + 4]);
    cursor = skip_lines(text, cursor, 1);
  }

  CsvLayout layout{.delimiter = delimiter ? *delimiter : detect_delimiter(text, cursor),
                   .has_header = options.has_header.value_or(true),
                   .end_offset = text.size(),
                   .footer_row_count = options.footer_row_count.value_or(0)};
  const auto [rows, error] = sample_rows(text, layout.delimiter, cursor);
  if (error) std::rethrow_exception(error);
  if (rows.empty()) throw_error("row 1, column 1: expected a header, but the input is empty");
  const size_t index = options.skipped_row_count || !layout.has_header ? 0 : find_header(rows);
  const SampleRow& header = rows[index];
  const bool has_names =
      header.has_dates() ? index + 1 == rows.size() || header.date_mask != rows[index + 1].date_mask
                         : header.text_count > 0;
  if (!options.has_header && !has_names && header.has_values() &&
      text[header.start.offset] != '"' && header.filled_count == header.width) {
    throw_error(
        "row {}, column 1: expected column names, but the row has only numbers, or dates above "
        "dates; pass the "
        "option "
        "(header . #f) if there is no header, or (header . #t) if these are the names",
        header.start.row_number);
  }
  layout.column_count = header.field_count;
  layout.header = header.start;
  layout.first_data_row = cursor;
  if (layout.has_header) detect_header_rows(text, options, layout);
  return layout;
}

std::vector<double> list_missing_numbers(std::string_view text, const CsvLayout& layout) {
  const std::string_view titles = text.substr(0, layout.header.offset);
  std::vector<double> numbers;
  for (size_t start = titles.find("-99"); start < titles.size();
       start = titles.find("-99", start + 1)) {
    std::string_view line = titles.substr(0, titles.find_first_of("\r\n", start));
    line.remove_prefix(line.find_last_of("\r\n") + 1);
    const bool ends_range = start > 0 && is_ascii_digit(titles[start - 1]);
    if (!ends_range && boost::algorithm::ifind_first(line, "missing"))
      std::from_chars(titles.data() + start, line.data() + line.size(), numbers.emplace_back());
  }
  return numbers;
}

size_t count_footer_rows(std::string_view text) {
  size_t count = 0;
  for (; text.find_last_not_of(kBlankBytes) != std::string_view::npos; ++count) {
    text = remove_footer(text, 1);
  }
  return count;
}

}  // namespace alate
