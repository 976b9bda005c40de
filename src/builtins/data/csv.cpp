#include <filesystem>

#include "builtins/ports/client_files.h"
#include "data/csv/encoding.h"
#include "data/csv/reader.h"
#include "data/csv/writer.h"
#include "data/equality.h"
#include "data/errors.h"
#include "data/lists.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

char convert_separator(Value value, std::string_view allowed, std::string_view description) {
  const auto character = convert_argument<char32_t>(value);
  if (character >= 0x80 || allowed.find(static_cast<char>(character)) == std::string_view::npos) {
    throw_type_error(description, value);
  }
  return static_cast<char>(character);
}

void apply_option(CsvOptions& options, Symbol& name, Value value) {
  if (name.get_name() == "delimiter") {
    options.delimiter =
        convert_separator(value, ",;\t |:^~", "a tab, a space or one of , ; | : ^ ~");
  } else if (name.get_name() == "decimal") {
    options.decimal_separator = convert_separator(value, ".,", "#\\. or #\\,");
  } else if (name.get_name() == "header") {
    if (!value.is_boolean()) throw_type_error("a boolean", value);
    options.has_header = !value.is_false();
  } else if (name.get_name() == "skip-rows") {
    options.skipped_row_count = convert_argument<size_t>(value);
  } else if (name.get_name() == "footer-rows") {
    options.footer_row_count = convert_argument<size_t>(value);
  } else if (name.get_name() == "header-rows") {
    options.header_row_count = convert_argument<size_t>(value);
    options.has_header = options.header_row_count != 0;
  } else if (name.get_name() == "total-rows") {
    const std::string_view choice = is_symbol(value) ? get_symbol_name(value) : "";
    // In the order of TotalRowPolicy.
    constexpr std::string_view kChoices[] = {"keep", "drop", "keep-suspected", "drop-suspected"};
    const auto* match = std::ranges::find(kChoices, choice);
    if (match == std::end(kChoices))
      throw_type_error("keep, drop, keep-suspected or drop-suspected", value);
    options.total_rows = static_cast<TotalRowPolicy>(match - kChoices);
  } else {
    throw_type_error(
        "one of the options delimiter, decimal, header, header-rows, skip-rows, footer-rows, "
        "total-rows and encoding",
        name.get_value());
  }
}

BytevectorRef allocate_file_buffer(Heap& heap, const std::string& path) {
  std::error_code error;
  const size_t size = is_client_path(path) ? 0 : std::filesystem::file_size(path, error);
  return heap.allocate_array<BytevectorRef>(error ? 0 : size);
}

Value open_reader(Heap& heap, StringRef label, BytevectorRef bytes, Value column_types,
                  Value option_alist) {
  return prefix_errors(encode_utf8(label), [&] {
    CsvOptions options;
    std::string encoding = has_utf16_byte_order_mark(get_raw_bytes(bytes)) ? "UTF-16" : "";
    for (const Value entry : ListElements(option_alist)) {
      auto& name = convert_argument<Symbol&>(convert_argument<PairRef>(entry).get_car());
      if (name.get_name() == "encoding") {
        encoding = convert_argument<std::string>(get_cdr(entry));
      } else {
        apply_option(options, name, get_cdr(entry));
      }
    }
    if (!encoding.empty()) {
      bytes = heap.make_bytevector(convert_to_utf8(get_raw_bytes(bytes), encoding));
    }
    return start_csv_read(heap, bytes, column_types, options);
  });
}

Value advance_reader(Heap& heap, StringRef label, VectorRef reader) {
  return prefix_errors(encode_utf8(label), [&] { return continue_csv_read(heap, reader); });
}

std::vector<VectorRef> convert_columns(Value columns, size_t row_count) {
  std::vector<VectorRef> vectors;
  for (const Value column : ListElements(columns)) {
    const size_t length = vectors.emplace_back(convert_argument<VectorRef>(column)).get_length();
    if (length < row_count) throw_index_error(static_cast<int64_t>(row_count - 1), length);
  }
  return vectors;
}

std::string format_header(Heap& heap, Value names, Value columns) {
  return format_csv_header(heap, get_list_elements(names), convert_columns(columns, 0));
}

BytevectorRef format_rows(Heap& heap, Value columns, size_t start, size_t end) {
  const std::string text = format_csv_rows(convert_columns(columns, end), start, end);
  heap.charge_fuel(4 * text.size());
  return heap.make_bytevector(text);
}

constexpr Builtin kCsvBuiltins[] = {
    {.signature = "(%allocate-file-buffer path)",
     .summary = "Returns an uninitialized bytevector of the file's size; an empty one for a pipe.",
     .entry = invoke_builtin<allocate_file_buffer>},
    {.signature = "(%open-csv-reader label bytes column-types options)",
     .summary = "Returns the state for reading `bytes`. `label` starts each error message.",
     .entry = invoke_builtin<open_reader>},
    {.signature = "(%advance-csv-reader! label reader)",
     .summary = "Does one step of reading. Returns the alist of columns after the last, else #f.",
     .entry = invoke_builtin<advance_reader>},
    {.signature = "(%format-csv-header names columns)",
     .summary = "Returns the header line for the lists `names` and `columns`.",
     .entry = invoke_builtin<format_header>},
    {.signature = "(%format-csv-rows columns start end)",
     .summary = "Returns the lines for the rows [`start`, `end`), as UTF-8.",
     .entry = invoke_builtin<format_rows>},
};

const BuiltinTopic kTopic("Tables", kCsvBuiltins);

}  // namespace
}  // namespace alate
