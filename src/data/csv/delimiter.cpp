#include "data/csv/delimiter.h"

#include <algorithm>
#include <map>

#include "data/csv/cell_syntax.h"
#include "data/errors.h"

namespace alate {
namespace {

struct Mode {
  size_t value = 0;
  size_t frequency = 0;
};

/// Returns the most frequent field count; the greatest on a tie.
Mode find_usual_field_count(std::span<const SampleRow> rows) {
  std::map<size_t, size_t> frequencies;
  for (const SampleRow& row : rows) ++frequencies[row.kinds.size()];
  Mode mode;
  for (const auto& [value, frequency] : frequencies) {
    if (frequency >= mode.frequency) mode = {value, frequency};
  }
  return mode;
}

/// Whether the first of `rows` has names, and is not one number that contains the delimiter.
bool starts_with_header(std::string_view text, std::span<const SampleRow> rows) {
  std::string_view line = text.substr(rows[0].start.offset);
  line = line.substr(0, line.find_first_of("\r\n"));
  if (rows[0].text_count + rows[0].date_count > 0 && (classify_cell(line) & kCellNumber) == 0)
    return true;
  return rows.size() > 1 && rows[0].first_index == 1 && rows[1].first_index == 0 &&
         (rows[0].width > 2 || rows[1].kinds[0] == CellKind::kText);
}

/// Returns the number of rows that the delimiter splits alike, or 0 if the file is one column.
size_t score_delimiter(const RowSample& sample) {
  const auto rows = sample.skip_single_cell_rows();
  const Mode mode = find_usual_field_count(rows.empty() ? sample.rows : rows);
  if (mode.value < 2) {
    // A split header directly above unsplit rows is a damaged table, which the reader reports.
    return sample.rows.size() > 1 && sample.rows[0].text_count > 1 &&
           !sample.rows[1].follows_blank_row;
  }
  const size_t title_count = sample.rows.size() - rows.size();
  if (title_count == 0 || rows.empty() || sample.rows[title_count - 1].kinds.size() > 1)
    return mode.frequency;
  // Unsplit rows are titles only if a header follows them. Otherwise the delimiter is inside the
  // values of a single column, as a decimal comma is.
  return mode.frequency > 1 && starts_with_header(sample.text, rows) ? mode.frequency : 0;
}

/// Throws if spaces split the text rows of `single_column` alike, into values and other cells.
void reject_space_delimiter(const RowSample& single_column, CsvCursor cursor) {
  const auto is_text = [](const SampleRow& row) { return row.number_count == 0; };
  if (single_column.rows.size() < 2 || !std::ranges::all_of(single_column.rows, is_text)) return;
  const RowSample sample(single_column.text, ' ', cursor);
  const Mode mode = find_usual_field_count(sample.rows);
  if (sample.error || mode.value < 2 || 2 * mode.frequency <= sample.rows.size()) return;
  // Names such as "Fund 1" and dates such as "8 Jan 2027" are one cell.
  const auto has_several_cells = [&](const ColumnProfile& column) {
    return column.has_values() &&
           (mode.value > 2 || column.fraction_count > 0 || column.has_dates());
  };
  if (single_column.profile_rows_below(0)[0].has_dates() &&
      !std::ranges::any_of(sample.profile_rows_below(0), &ColumnProfile::fraction_count)) {
    return;
  }
  if (std::ranges::none_of(sample.profile_rows_below(0), has_several_cells)) return;
  throw_error(
      "row {}, column 1: the file has either one column or {} that spaces separate; pass the "
      "option (delimiter . #\\,) or (delimiter . #\\space)",
      sample.rows[0].start.row_number, mode.value);
}

}  // namespace

RowSample sample_with_detected_delimiter(std::string_view text, CsvCursor cursor) {
  // In order of preference on a tie: a comma also occurs inside the numbers of the first two.
  RowSample best_sample(text, '\t', cursor);
  size_t best_score = score_delimiter(best_sample);
  for (const char delimiter : {';', ',', '|'}) {
    RowSample sample(text, delimiter, cursor);
    const size_t score = score_delimiter(sample);
    if (score <= best_score) continue;
    best_sample = std::move(sample);
    best_score = score;
  }
  if (best_score == 0) reject_space_delimiter(best_sample, cursor);
  return best_sample;
}

}  // namespace alate
