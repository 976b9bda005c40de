#include "helper/sql/table_format.h"

namespace alate {
namespace {

ColumnHeader read_column_header(ByteReader& reader) {
  ColumnHeader header{std::string(reader.read_bytes()), reader.read_fixed<ColumnType>(),
                      reader.read_byte()};
  const bool is_decimal = header.type == ColumnType::kDecimal;
  if (header.type > ColumnType::kUtcTimestamp ||
      header.scale > (is_decimal ? kMaxDecimalDigitCount : kMaxTimestampScale))
    throw_decode_error("invalid column type");
  return header;
}

ColumnChunk read_column_chunk(ByteReader& reader, ColumnType type, size_t row_count) {
  ColumnChunk chunk{reader.read_bytes(), reader.read_raw(row_count * get_value_size(type))};
  if (!chunk.validity.empty() && chunk.validity.size() != get_validity_size(row_count))
    throw_decode_error("the validity bits do not match the count of rows");
  if (type == ColumnType::kString)
    chunk.text = reader.read_raw(chunk.get_value<uint64_t>(row_count - 1));
  return chunk;
}

}  // namespace

TableView read_table(ByteReader& reader) {
  TableView table;
  for (size_t count = reader.read_count(); count > 0; --count)
    table.headers.push_back(read_column_header(reader));
  while (const size_t row_count = reader.read_varint()) {
    if (row_count > kMaxChunkRowCount) throw_decode_error("a chunk has too many rows");
    table.row_count += row_count;
    TableChunk& chunk = table.chunks.emplace_back(TableChunk{row_count});
    for (const ColumnHeader& header : table.headers)
      chunk.columns.push_back(read_column_chunk(reader, header.type, row_count));
  }
  return table;
}

void write_column_headers(HelperChannel& channel, std::span<const ColumnHeader> headers) {
  channel.write_varint(headers.size());
  for (const ColumnHeader& header : headers) {
    channel.write_bytes(header.name);
    channel.write_fixed(header.type);
    channel.write_fixed(header.scale);
  }
}

}  // namespace alate
