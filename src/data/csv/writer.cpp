#include "data/csv/writer.h"

#include <cmath>
#include <utility>

#include "data/arithmetic.h"
#include "data/csv/literal_header.h"
#include "data/csv/row_sample.h"
#include "data/csv/total_rows.h"
#include "data/csv/type_inference.h"
#include "data/errors.h"
#include "data/number_text.h"
#include "data/printer.h"
#include "value/symbol.h"
#include "value/utf8.h"

namespace alate {
namespace {

std::string get_cell_text(Value cell) {
  if (is_differentiated(cell)) throw_type_error("a plain value", cell);
  return format_value(cell, {.is_display = true});
}

bool needs_quotes(std::string_view text) {
  return may_need_quotes(text) ||
         (!text.empty() && (classify_cell(text) & (kCellText | kCellIdentifier)) == 0);
}

void append_text(std::string& output, std::string_view text, bool forces_quotes = false) {
  const bool is_quoted = forces_quotes || needs_quotes(text);
  if (is_quoted) output += '"';
  if (needs_formula_guard(text)) output += '\'';
  for (size_t quote = 0; is_quoted && (quote = text.find('"')) != std::string_view::npos;) {
    output.append(text.substr(0, quote + 1)).push_back('"');
    text.remove_prefix(quote + 1);
  }
  output += text;
  if (is_quoted) output += '"';
}

void append_cell(std::string& output, Value cell) {
  if (StringRef::matches(cell)) {
    append_text(output, encode_utf8(StringRef(cell)));
  } else if (is_symbol(cell)) {
    append_text(output, get_symbol_name(cell));
  } else if (cell.is_boolean()) {
    if (!cell.is_false()) output += "true";
  } else if (is_exact_integer(cell)) {
    append_number(output, cell);
  } else if (!is_number(cell)) {
    append_text(output, get_cell_text(cell));
  } else if (const double number = convert_to_double(cell); std::isfinite(number)) {
    append_float(output, number);  // A spreadsheet would take the ratio 1/2 for a date.
  } else {
    output += std::isnan(number) ? "NaN" : number > 0 ? "inf" : "-inf";
  }
}

/// Returns the field that the reader gets for `text`, a result of append_cell.
CsvField remove_quotes(std::string_view text) {
  if (!text.starts_with('"')) return {.text = text};
  return {.text = text.substr(1, text.size() - 2), .is_quoted = true};
}

bool is_empty_cell(Value cell) {
  return cell.is_false() || (StringRef::matches(cell) && StringRef(cell).get_length() == 0);
}

bool has_only_numbers(VectorRef column) {
  return std::ranges::all_of(column.get_slots(),
                             [](Value cell) { return cell.is_false() || is_number(cell); });
}

/// Returns the header, in which the name at `quoted_index` has quotes even if it needs none.
std::string format_names(std::span<const std::string> names, size_t quoted_index = SIZE_MAX) {
  std::string output;
  for (size_t index = 0; index < names.size(); ++index) {
    if (index > 0) output += ',';
    append_text(output, names[index], index == quoted_index);
    check_printed_size(output.size());
  }
  return output + '\n';
}

std::vector<CsvField> split_header(std::string_view header) {
  std::vector<CsvField> fields;
  CsvTokenizer(header, ',', {}).read_row(fields);
  return fields;
}

std::string format_literal_header(std::span<const std::string> names) {
  // The quotes are the most evidently needless around a name without a space. The second candidate
  // is for a table whose other names are dates.
  size_t candidate_count = 0;
  for (const bool has_space : {false, true}) {
    for (size_t index = 0; index < names.size() && candidate_count < 2; ++index) {
      if (needs_quotes(names[index]) || (names[index].find(' ') != std::string::npos) != has_space)
        continue;
      ++candidate_count;
      std::string header = format_names(names, index);
      const std::vector<CsvField> fields = split_header(header);
      if (is_literal_header(fields) && !has_literal_prefix(fields[0])) return header;
    }
  }
  return format_names(names, 0).insert(1, kLiteralPrefix);
}

/// Applies the reader's checks to a table with at least one column.
class ReadBackCheck {
 public:
  ReadBackCheck(Heap& heap, std::span<const std::string> names, std::span<const VectorRef> columns)
      : heap_(heap), names_(names), columns_(columns), row_count_(columns[0].get_length()) {
    for (const VectorRef column : columns) is_numeric_.push_back(has_only_numbers(column));
  }

  /// Whether the reader would return the table from a file that starts with `header`.
  bool accepts_header(const std::string& header) const {
    const std::string sample =
        header + format_csv_rows(columns_, 0, std::min(row_count_, RowSample::kMaxRowCount));
    const CsvLayout layout = detect_csv_layout(sample, {}, {});
    if (layout.is_literal) return !has_literal_prefix(split_header(header)[0]);
    return layout.header.offset == 0 && layout.first_data_row.offset == header.size() &&
           layout.column_count == columns_.size() && !may_have_footnote() &&
           keeps_text_columns(sample, layout) && !has_totals();
  }

 private:
  /// Whether the row has fewer than two cells, or starts with a key such as "Source:".
  bool may_be_note(size_t row) const {
    bool has_cell = false;
    for (const VectorRef column : columns_) {
      const Value cell = column.load_slot(row);
      if (is_empty_cell(cell)) continue;
      if (std::exchange(has_cell, true)) return false;
      const bool is_key = StringRef::matches(cell)
                              ? StringRef(cell).get_elements().back() == ':'
                              : !is_number(cell) && get_cell_text(cell).ends_with(':');
      if (is_key) break;
    }
    return true;
  }

  /// Whether a note is last, or is above a row that repeats a name as a second table's header does.
  bool may_have_footnote() const {
    for (size_t row = 0; row < row_count_ && columns_.size() > 1; ++row) {
      if (!may_be_note(row)) continue;
      if (row + 1 == row_count_) return true;
      for (size_t index = 0; index < columns_.size(); ++index) {
        std::string text;
        append_cell(text, columns_[index].load_slot(row + 1));
        if (remove_quotes(text).text == names_[index]) return true;
      }
    }
    return false;
  }

  CsvColumn observe_column(size_t index, CsvCursor header) const {
    const std::span<const Value> cells = columns_[index].get_slots();
    if (is_numeric_[index]) {
      return {.type = CsvColumnType::kSkip,
              .has_unquoted_value = !std::ranges::all_of(cells, is_empty_cell)};
    }
    CsvColumn column;
    std::string text;
    for (const Value cell : cells) {
      if (column.is_decisively_text() && column.has_unquoted_value) break;
      text.clear();
      append_cell(text, cell);
      check_printed_size(text.size());
      column.observe_cell(remove_quotes(text), header);
    }
    return column;
  }

  bool keeps_text_columns(std::string_view sample, const CsvLayout& layout) const {
    std::vector<CsvColumn> columns;
    columns.reserve(columns_.size());
    for (size_t index = 0; index < columns_.size(); ++index)
      columns.push_back(observe_column(index, layout.header));
    resolve_column_types({sample, layout, columns, heap_.make_vector(columns.size(), kFalse)}, '.');
    return std::ranges::none_of(columns, &CsvColumn::is_numeric);
  }

  bool has_totals() const {
    std::vector<std::span<const Value>> number_columns;
    std::vector<std::span<const Value>> text_columns;
    std::vector<Value> missing_cells;
    for (size_t index = 0; index < columns_.size(); ++index) {
      const std::span<const Value> cells = columns_[index].get_slots();
      if (is_numeric_[index]) {
        number_columns.push_back(cells);
      } else if (std::ranges::all_of(cells, is_empty_cell)) {
        missing_cells.resize(row_count_, kFalse);
        number_columns.emplace_back(missing_cells);
      } else {
        text_columns.push_back(cells);
      }
    }
    return !find_total_rows(number_columns, text_columns, names_.back()).empty();
  }

  Heap& heap_;
  std::span<const std::string> names_;
  std::span<const VectorRef> columns_;
  size_t row_count_;
  std::vector<bool> is_numeric_;
};

}  // namespace

std::string format_csv_header(Heap& heap, std::span<const Value> name_values,
                              std::span<const VectorRef> columns) {
  if (name_values.size() != columns.size() ||
      std::ranges::adjacent_find(columns, std::not_equal_to(), &VectorRef::get_length) !=
          columns.end()) {
    throw_error("expected a name for each column, and columns of equal length");
  }
  std::vector<std::string> names;
  std::ranges::transform(name_values, std::back_inserter(names), get_cell_text);
  std::string header = format_names(names);
  if (columns.empty()) return header;
  heap.charge_fuel(columns.size() * columns[0].get_length());
  try {
    return ReadBackCheck(heap, names, columns).accepts_header(header)
               ? header
               : format_literal_header(names);
  } catch (const SchemeError&) {
    // The reader would raise this error. A limit error occurs again when the rows are written.
    return format_literal_header(names);
  }
}

std::string format_csv_rows(std::span<const VectorRef> columns, size_t start, size_t end) {
  std::string output;
  for (size_t row = start; row < end; ++row) {
    const size_t row_offset = output.size();
    for (size_t index = 0; index < columns.size(); ++index) {
      if (index > 0) output += ',';
      append_cell(output, columns[index].load_slot(row));
      check_printed_size(output.size());
    }
    const bool looks_blank = output.size() - row_offset < columns.size();
    if (looks_blank) output.insert(row_offset, 2, '"');
    output += '\n';
  }
  return output;
}

}  // namespace alate
