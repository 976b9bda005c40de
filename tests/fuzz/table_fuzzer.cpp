// Reads arbitrary bytes as a table from a helper process, and then each of its values.

#include "helper/sql/table_format.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace alate;
  try {
    ByteReader reader({data, size});
    const TableView table = read_table(reader);
    static Bytes value;
    for (const TableChunk& chunk : table.chunks) {
      for (size_t index = 0; index < table.headers.size(); ++index) {
        const ColumnType type = table.headers[index].type;
        const ColumnChunk& column = chunk.columns[index];
        for (size_t row = 0; row < chunk.row_count; ++row) {
          if (column.is_null(row)) continue;
          const size_t value_size = get_value_size(type);
          value = type == ColumnType::kString
                      ? column.get_string(row)
                      : ByteView(column.values.data() + row * value_size, value_size);
        }
      }
    }
  } catch (const DecodeError&) {
    return 0;
  }
  return 0;
}
