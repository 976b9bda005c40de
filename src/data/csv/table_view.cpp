#include "data/csv/table_view.h"

#include "data/dates.h"
#include "data/errors.h"
#include "value/symbol.h"

namespace alate {

std::vector<CsvField> CsvTableView::read_row(CsvCursor row) const {
  std::vector<CsvField> fields;
  CsvTokenizer(text, layout.delimiter, row).read_row(fields);
  return fields;
}

Value CsvTableView::get_name(size_t index) const {
  const Value name = names.load_slot(index);
  return name.is_false() ? intern_symbol(fmt::format("column-{}", index + 1)) : name;
}

std::string CsvTableView::suggest_footer_option(CsvCursor row) const {
  const auto is_number = [](const CsvField& field) {
    return classify_cell(field.text) & kCellNumber;
  };
  CsvTokenizer tokenizer(text, layout.delimiter, row);
  std::vector<CsvField> fields;
  tokenizer.read_row(fields);
  const bool has_key = is_date(fields[0].text) || std::ranges::any_of(fields, is_number);
  if (has_key && tokenizer.read_row(fields) && fields.size() == columns.size() &&
      std::ranges::any_of(fields, is_number)) {
    return "";
  }
  return fmt::format("; if the table ends above this row, pass the option (footer-rows . {})",
                     layout.footer_row_count + count_footer_rows(text.substr(row.offset)));
}

void CsvTableView::throw_cell_error(CsvCursor row, size_t index, std::string_view cause) const {
  const Value name = index < columns.size() ? names.load_slot(index) : kFalse;
  throw_error("row {}, column {}{}: {}", row.row_number, index + 1,
              name.is_false() ? "" : fmt::format(" ({})", get_symbol_name(name)), cause);
}

}  // namespace alate
