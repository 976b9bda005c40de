#include "data/csv/table_view.h"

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
  return fmt::format("if the table ends above this row, pass the option (footer-rows . {})",
                     layout.footer_row_count + count_footer_rows(text.substr(row.offset)));
}

void CsvTableView::throw_cell_error(CsvCursor row, size_t index, std::string_view cause) const {
  const Value name = index < columns.size() ? names.load_slot(index) : kFalse;
  throw_error("row {}, column {}{}: {}", row.row_number, index + 1,
              name.is_false() ? "" : fmt::format(" ({})", get_symbol_name(name)), cause);
}

}  // namespace alate
