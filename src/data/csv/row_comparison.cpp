#include "data/csv/row_comparison.h"

#include <algorithm>
#include <set>

#include "data/csv/cell_syntax.h"
#include "data/number_text.h"

namespace alate {
namespace {

/// Whether the text `cell` in column `index` may be data above integers, as the ticker IBM and the
/// CUSIP 38259P508 are.
bool may_be_identifier(std::string_view cell, size_t index, const ColumnProfile& column) {
  constexpr size_t kMaxPeriodNameSize = 6;  // As in "FY2027".
  return column.fraction_count == 0 &&
         std::ranges::all_of(cell, [](char byte) { return upcase_ascii(byte) == byte; }) &&
         (index == 0 ||
          (cell.size() > kMaxPeriodNameSize && std::ranges::any_of(cell, is_ascii_digit)));
}

/// Whether the cell at `index` is a year, beside the next or the previous one.
bool is_in_year_sequence(const SampleRow& row, std::span<const CsvField> fields, size_t index) {
  const auto is_adjacent_year = [&](size_t other) {
    return row.get_kind(other) == CellKind::kYear &&
           std::abs(parse_double(fields[other].text) - parse_double(fields[index].text)) == 1;
  };
  return (index > 0 && is_adjacent_year(index - 1)) || is_adjacent_year(index + 1);
}

/// Whether the numbers of a row are the axis of a cross table: quoted above bare numbers, or
/// ascending integers or percentages above fractions.
bool has_numeric_names(const RowSample& sample, size_t row_index,
                       std::span<const ColumnProfile> profiles) {
  const SampleRow& row = sample.rows[row_index];
  const std::vector<CsvField> fields = sample.read_fields(row_index);
  std::vector<CsvField> lower_fields;
  if (row_index + 1 < sample.rows.size()) lower_fields = sample.read_fields(row_index + 1);
  lower_fields.resize(fields.size());
  bool are_quoted = true;
  bool is_axis = row.number_count > 1 && row.kinds[row.first_index] == CellKind::kText;
  double previous_number = -HUGE_VAL;
  std::string normalized;
  for (size_t index = 0; index < row.width; ++index) {
    if (!is_number_kind(row.kinds[index]) && row.kinds[index] != CellKind::kMissing) continue;
    are_quoted &= fields[index].is_quoted && !lower_fields[index].is_quoted &&
                  fields[index].text.find(',') == std::string_view::npos;
    const bool is_percentage =
        fields[index].text.ends_with('%') && !lower_fields[index].text.ends_with('%');
    is_axis = is_axis && (row.kinds[index] != CellKind::kFraction || is_percentage) &&
              profiles[index].fraction_count == profiles[index].number_count &&
              normalize_number(fields[index].text, '.', normalized) &&
              std::exchange(previous_number, parse_double(normalized)) < parse_double(normalized);
  }
  return are_quoted || is_axis;
}

bool is_common_name(std::string_view text) {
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
  constexpr std::string_view kLastWords[] = {"id", "name", "code", "type"};
  return matches_ignoring_case(text.substr(text.find_last_of('_') + 1), kNouns) ||
         matches_ignoring_case(text.substr(text.find_last_of(' ') + 1), kLastWords);
}

}  // namespace

RowComparison compare_with_columns(const RowSample& sample, size_t row_index,
                                   std::span<const ColumnProfile> profiles) {
  const SampleRow& row = sample.rows[row_index];
  std::vector<CsvField> fields;
  const auto load_fields = [&]() -> const std::vector<CsvField>& {
    if (fields.empty()) fields = sample.read_fields(row_index);
    return fields;
  };
  RowComparison comparison;
  for (size_t index = 0; index < row.width; ++index) {
    const ColumnProfile& column = profiles[index];
    const CellKind kind = row.kinds[index];
    if (!comparison.has_labels()) comparison.first_label_index = index;
    comparison.has_missing_value |= kind == CellKind::kMissing && column.has_values();
    if (column.has_dates()) {
      comparison.date_match_count += kind == CellKind::kDate;
      comparison.date_label_count += kind == CellKind::kText;
    } else if (!column.has_numbers()) {
      comparison.number_match_count += is_number_kind(kind) && column.number_count > 0 &&
                                       column.number_count >= column.text_count;
    } else if (kind == CellKind::kYear && 2 * column.year_count < column.number_count) {
      // A single year is no evidence either way, unless it may well be a quantity or a key.
      const bool is_label = is_in_year_sequence(row, load_fields(), index);
      comparison.number_label_count += is_label;
      comparison.number_match_count +=
          !is_label && (index == 0 || column.year_count > 1 || fields[index].text == "2000");
    } else {
      comparison.number_match_count += is_number_kind(kind);
      comparison.number_label_count +=
          kind == CellKind::kDate ||
          (kind == CellKind::kText && !may_be_identifier(load_fields()[index].text, index, column));
    }
  }
  return comparison;
}

bool is_data_row(const RowSample& sample, size_t row_index) {
  const SampleRow& row = sample.rows[row_index];
  const bool has_corner_cell = row_index + 1 < sample.rows.size() && row.text_count == 0 &&
                               row.first_index > sample.rows[row_index + 1].first_index;
  if (has_corner_cell) return false;
  const std::vector<ColumnProfile> profiles = sample.profile_rows_below(row_index);
  const RowComparison comparison = compare_with_columns(sample, row_index, profiles);
  if (comparison.date_match_count > 0) return true;
  const bool has_only_numbers = row.number_count > 0 && row.text_count + row.date_count == 0;
  const bool has_data = comparison.has_matches() || (comparison.has_missing_value && row.width > 1);
  return (has_only_numbers || (has_data && !comparison.has_labels())) &&
         !has_numeric_names(sample, row_index, profiles);
}

bool has_repeated_names(std::span<const CsvField> fields) {
  std::set<std::string_view> names;
  return std::ranges::any_of(fields, [&](const CsvField& field) {
    return classify_cell_kind(field.text) == CellKind::kText && !names.insert(field.text).second;
  });
}

bool has_only_common_names(std::span<const CsvField> fields) {
  return std::ranges::all_of(fields,
                             [](const CsvField& field) {
                               return field.text.empty() || is_common_name(field.text);
                             }) &&
         !has_repeated_names(fields);
}

}  // namespace alate
