#include "helper/sql/table_format.h"

#include <bit>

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

PackedWords read_packed_words(ByteReader& reader, size_t count) {
  PackedWords words{reader.read_fixed<uint64_t>(), reader.read_byte()};
  if (!std::has_single_bit(words.offset_size) || words.offset_size > sizeof(uint64_t))
    throw_decode_error("invalid size of packed words");
  words.offsets = reader.read_raw(count * words.offset_size).data();
  return words;
}

ColumnChunk read_column_chunk(ByteReader& reader, ColumnType type, size_t row_count) {
  ColumnChunk chunk{reader.read_bytes(), read_packed_words(reader, row_count)};
  if (!chunk.validity.empty() && chunk.validity.size() != get_validity_size(row_count))
    throw_decode_error("the validity bits do not match the count of rows");
  if (!has_dictionary(type)) return chunk;
  chunk.entry_count = reader.read_count();
  chunk.entry_ends = read_packed_words(reader, chunk.entry_count);
  chunk.entry_bytes = reader.read_bytes();
  return chunk;
}

}  // namespace

TableView read_table(ByteReader& reader) {
  TableView table;
  for (size_t count = reader.read_count(); count > 0; --count)
    table.headers.push_back(read_column_header(reader));
  while (const size_t row_count = reader.read_varint()) {
    if (row_count > kMaxChunkRowCount) throw_decode_error("a chunk has too many rows");
    TableChunk& chunk = table.chunks.emplace_back(TableChunk{row_count, reader.read_varint()});
    for (const ColumnHeader& header : table.headers)
      chunk.columns.push_back(read_column_chunk(reader, header.type, row_count));
  }
  std::ranges::sort(table.chunks, {}, &TableChunk::first_row);
  for (const TableChunk& chunk : table.chunks) {
    if (chunk.first_row != table.row_count) throw_decode_error("the chunks are not consecutive");
    table.row_count += chunk.row_count;
  }
  return table;
}

}  // namespace alate
