// Reads arbitrary text as CSV, with options that its first byte selects. Whatever table is read
// must be written as text that reads back equal without options.

#include "base/check.h"
#include "data/csv/reader.h"
#include "data/csv/writer.h"
#include "data/equality.h"
#include "data/lists.h"
#include "fuzz/fuzz_process.h"
#include "value/error.h"
#include "value/symbol.h"

namespace alate {
namespace {

Value read_columns(Heap& heap, std::string_view text, Value column_types,
                   const CsvOptions& options) {
  const VectorRef state = start_csv_read(heap, heap.make_bytevector(text), column_types, options);
  Value columns = kFalse;
  while (columns.is_false()) columns = continue_csv_read(heap, state);
  return columns;
}

/// Whether the file shows the type of `column`. One without a value reads as missing numbers.
bool has_value(VectorRef column) {
  return std::ranges::any_of(column.get_slots(), [](Value cell) {
    return !cell.is_false() && !(StringRef::matches(cell) && StringRef(cell).get_length() == 0);
  });
}

void check_round_trip(Heap& heap, Value table) {
  std::vector<Value> names;
  std::vector<VectorRef> columns;
  for (const Value entry : ListElements(table)) {
    // An unnamed column can get the name of another, which make-table rejects.
    if (std::ranges::count(names, get_car(entry)) > 0) return;
    names.push_back(get_car(entry));
    if (!has_value(columns.emplace_back(get_cdr(entry)))) return;
  }
  if (columns.empty()) return;
  const std::string text = format_csv_header(heap, names, columns) +
                           format_csv_rows(columns, 0, columns[0].get_length());
  ALATE_CHECK(is_equal(read_columns(heap, text, kNull, {}), table));
}

void check_text(Heap& heap, uint8_t flags, std::string_view text) {
  CsvOptions options;
  if ((flags & 1) != 0) options.total_rows = TotalRowPolicy::kDropSuspected;
  if ((flags & 2) != 0) options.skipped_row_count = 1;
  if ((flags & 4) != 0) options.footer_row_count = 1;
  if ((flags & 8) != 0) options.header_row_count = 2;
  if ((flags & 16) != 0) options.has_header = (flags & 8) != 0;
  if ((flags & 32) != 0) options.delimiter = ' ';
  const bool has_dates = (flags & 64) != 0;
  Value column_types = has_dates ? heap.make_pair(intern_symbol("date"), kNull) : kNull;
  if ((flags & 128) != 0) {
    column_types =
        heap.make_pair(heap.make_pair(intern_symbol("a"), intern_symbol("string")), column_types);
  }
  Value table = kFalse;
  try {
    table = read_columns(heap, text, column_types, options);
  } catch (const SchemeError&) {
    return;
  }
  // A missing date is #f, which reads back as an empty string.
  if (!has_dates) check_round_trip(heap, table);
}

}  // namespace
}  // namespace alate

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  if (size > 0) alate::check_text(alate::reset_fuzz_process().heap, data[0], {data + 1, size - 1});
  return 0;
}
