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
          value = has_dictionary(type) ? column.get_string(row)
                                       : std::to_string(column.get_integer(row));
        }
      }
    }
  } catch (const DecodeError&) {
    return 0;
  }
  return 0;
}
