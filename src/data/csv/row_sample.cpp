#include "data/csv/row_sample.h"

#include <algorithm>

#include "data/csv/cell_syntax.h"
#include "data/dates.h"
#include "data/errors.h"

namespace alate {
namespace {

SampleRow summarize_row(std::span<const CsvField> fields) {
  SampleRow row{.is_comment = starts_comment(fields[0])};
  row.kinds.reserve(fields.size());
  for (const CsvField& field : fields) {
    const CellKind kind = row.kinds.emplace_back(classify_cell_kind(field.text));
    if (kind == CellKind::kEmpty) continue;
    row.width = row.kinds.size();
    if (row.filled_count++ == 0) {
      row.first_index = row.width - 1;
      row.starts_with_key = kind == CellKind::kText && field.text.ends_with(':');
    }
    row.text_count += kind == CellKind::kText;
    row.date_count += kind == CellKind::kDate;
    row.number_count += is_number_kind(kind);
  }
  return row;
}

}  // namespace

CellKind classify_cell_kind(std::string_view text) {
  if (text.empty()) return CellKind::kEmpty;
  const uint32_t traits = classify_cell(text);
  if ((traits & kCellText) != 0) return is_date(text) ? CellKind::kDate : CellKind::kText;
  if ((traits & kCellNumber) == 0) return CellKind::kMissing;
  if ((traits & kCellIdentifier) != 0) return CellKind::kInteger;
  if ((traits & (kCellFractional | kCellAmbiguousPoint)) != 0) return CellKind::kFraction;
  const bool is_year = text.size() == 4 && text >= "1950" && text < "2100" &&
                       std::ranges::all_of(text, is_ascii_digit);
  return is_year ? CellKind::kYear : CellKind::kInteger;
}

void ColumnProfile::count_cell(CellKind kind, int increment) {
  if (kind == CellKind::kText) text_count += increment;
  if (kind == CellKind::kDate) date_count += increment;
  if (is_number_kind(kind)) number_count += increment;
  if (kind == CellKind::kYear) year_count += increment;
  if (kind == CellKind::kFraction) fraction_count += increment;
}

RowSample::RowSample(std::string_view source_text, char field_delimiter, CsvCursor cursor)
    : text(source_text), delimiter(field_delimiter) {
  CsvTokenizer tokenizer(text, delimiter, cursor);
  std::vector<CsvField> fields;
  try {
    for (; rows.size() < kMaxRowCount && tokenizer.read_row(fields);
         cursor = tokenizer.get_cursor()) {
      if (is_blank_row(fields)) continue;
      const bool follows_blank_row = !rows.empty() && rows.back().next.offset != cursor.offset;
      SampleRow& row = rows.emplace_back(summarize_row(fields));
      row.start = cursor;
      row.next = tokenizer.get_cursor();
      row.follows_blank_row = follows_blank_row;
      column_count = std::max(column_count, fields.size());
    }
  } catch (const SchemeError&) {
    error = std::current_exception();
  }
}

std::vector<CsvField> RowSample::read_fields(size_t row_index) const {
  std::vector<CsvField> fields;
  CsvTokenizer(text, delimiter, rows[row_index].start).read_row(fields);
  return fields;
}

std::vector<ColumnProfile> RowSample::profile_rows_below(size_t row_index) const {
  std::vector<ColumnProfile> profiles(column_count);
  for (const SampleRow& row : std::span(rows).subspan(row_index + 1)) {
    for (size_t index = 0; index < row.width; ++index)
      profiles[index].count_cell(row.kinds[index], 1);
  }
  return profiles;
}

std::span<const SampleRow> RowSample::skip_single_cell_rows() const {
  const auto is_title = [](const SampleRow& row) {
    return row.width <= 1 && row.number_count == 0;
  };
  return {std::ranges::find_if_not(rows, is_title), rows.end()};
}

}  // namespace alate
