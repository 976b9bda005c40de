#include "data/csv/writer.h"

#include <cmath>

#include "data/arithmetic.h"
#include "data/csv/cell_syntax.h"
#include "data/number_text.h"
#include "data/printer.h"

namespace alate {
namespace {

std::string get_cell_text(Value cell) { return format_value(cell, {.is_display = true}); }

bool is_evidently_text(std::string_view text) {
  return (classify_cell(text) & (kCellText | kCellZeroPadded)) != 0;
}

bool needs_quotes(std::string_view text) {
  const auto is_special = [](char byte) {
    return byte == '"' || byte == ',' || byte == ';' || byte == '|' || (byte >= 0 && byte < ' ');
  };
  return std::ranges::any_of(text, is_special) || text.starts_with(' ') || text.ends_with(' ') ||
         text.starts_with('#') || (!text.empty() && !is_evidently_text(text));
}

void append_text(std::string& output, std::string_view text, bool forces_quotes,
                 bool guards_number = false) {
  const bool is_quoted = forces_quotes || needs_quotes(text);
  if (is_quoted) output += '"';
  if (needs_formula_guard(text) || (guards_number && is_number_with_comma(text))) output += '\'';
  for (const char byte : text) {
    if (byte == '"') output += byte;
    output += byte;
  }
  if (is_quoted) output += '"';
}

void append_cell(std::string& output, Value cell, bool is_first_row, bool guards_number) {
  if (cell.is_boolean()) {
    if (!cell.is_false()) output += "true";
  } else if (is_exact_integer(cell)) {
    append_number(output, cell);
  } else if (!is_number(cell)) {
    const std::string text = get_cell_text(cell);
    append_text(output, text, is_first_row && is_unit_label(text), guards_number);
  } else if (const double number = convert_to_double(cell); std::isfinite(number)) {
    append_float(output, number);  // A spreadsheet would take the ratio 1/2 for a date.
  } else {
    output += std::isnan(number) ? "NaN" : number > 0 ? "inf" : "-inf";
  }
}

/// True for a column of text that only quotes distinguish from numbers.
bool is_numeric_text(VectorRef column) {
  bool has_text = false;
  for (const Value cell : column.get_slots()) {
    if (cell.is_false()) continue;
    if (is_number(cell) || is_evidently_text(get_cell_text(cell))) return false;
    has_text = true;
  }
  return has_text;
}

/// Whether every number in `column` has a comma, and so has quotes even if it is not text.
bool has_required_quotes(VectorRef column) {
  return std::ranges::all_of(column.get_slots(), [](Value cell) {
    const uint32_t traits = cell.is_false() ? 0 : classify_cell(get_cell_text(cell));
    return (traits & kCellNumber) == 0 || (traits & kCellHasComma) != 0;
  });
}

/// Whether the file would have the bytes of a spreadsheet's export of formatted numbers.
bool has_only_grouped_digits(std::span<const VectorRef> columns) {
  return std::ranges::all_of(columns, [](VectorRef column) {
    return is_numeric_text(column) && has_required_quotes(column);
  });
}

}  // namespace

std::string format_csv_header(std::span<const Value> names, std::span<const VectorRef> columns) {
  // If every field were quoted, the quotes would no longer mark text.
  bool quotes_names = false;
  for (size_t index = 0; index < std::min(names.size(), columns.size()); ++index) {
    quotes_names |= !is_numeric_text(columns[index]) &&
                    (!needs_quotes(get_cell_text(names[index])) ||
                     !std::ranges::all_of(columns[index].get_slots(), &Value::is_false));
  }
  bool has_bare_name = false;
  for (size_t index = 0; index < std::min(names.size(), columns.size()); ++index) {
    has_bare_name |= !quotes_names && !needs_quotes(get_cell_text(names[index])) &&
                     !has_required_quotes(columns[index]);
  }
  std::string output;
  for (size_t index = 0; index < std::min(names.size(), columns.size()); ++index) {
    if (index > 0) output += ',';
    append_text(output, get_cell_text(names[index]),
                quotes_names ? is_numeric_text(columns[index])
                             : has_bare_name && has_required_quotes(columns[index]));
    check_printed_size(output.size());
  }
  return output + '\n';
}

std::string format_csv_rows(std::span<const VectorRef> columns, size_t start, size_t end) {
  // One apostrophe makes a column text, so later blocks need not examine the table again.
  const bool guards_numbers = start == 0 && has_only_grouped_digits(columns);
  std::string output;
  for (size_t row = start; row < end; ++row) {
    const size_t row_offset = output.size();
    for (size_t index = 0; index < columns.size(); ++index) {
      if (index > 0) output += ',';
      append_cell(output, columns[index].load_slot(row), row == 0, guards_numbers);
      check_printed_size(output.size());
    }
    const bool looks_blank = output.size() - row_offset < columns.size();
    if (looks_blank) output.insert(row_offset, 2, '"');
    output += '\n';
  }
  return output;
}

}  // namespace alate
