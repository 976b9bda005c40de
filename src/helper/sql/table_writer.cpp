#include "helper/sql/table_writer.h"

#include <bit>

#include "base/check.h"

namespace alate {
namespace {

void write_packed_words(Bytes& output, std::span<const uint64_t> words) {
  int64_t minimum = words.empty() ? 0 : static_cast<int64_t>(words[0]);
  int64_t maximum = minimum;
  for (const uint64_t word : words) {
    minimum = std::min(minimum, static_cast<int64_t>(word));
    maximum = std::max(maximum, static_cast<int64_t>(word));
  }
  const auto base = static_cast<uint64_t>(minimum);
  const size_t bit_count = std::bit_width(static_cast<uint64_t>(maximum) - base);
  const size_t offset_size = std::bit_ceil((bit_count + 7) / 8);
  ByteWriter(output).write_fixed(base);
  ByteWriter(output).write_byte(offset_size);
  const size_t start = output.size();
  output.resize(start + words.size() * offset_size);
  visit_offset_type(offset_size, [&]<typename Offset> {
    UncheckedWriter writer(output.data() + start);
    for (const uint64_t word : words) writer.write_fixed(static_cast<Offset>(word - base));
  });
}

}  // namespace

ChunkEncoder::ChunkEncoder(size_t row_count, size_t first_row)
    : row_count_(row_count), words_(std::make_unique_for_overwrite<uint64_t[]>(row_count)) {
  ByteWriter(content_).write_varint(row_count);
  ByteWriter(content_).write_varint(first_row);
}

void ChunkEncoder::finish_column(ColumnType type) {
  ALATE_CHECK(word_count_ == row_count_);
  ByteWriter writer(content_);
  writer.write_bytes(validity_);
  write_packed_words(content_, {words_.get(), row_count_});
  if (has_dictionary(type)) {
    writer.write_varint(entry_ends_.size());
    write_packed_words(content_, entry_ends_);
    writer.write_bytes(entry_bytes_);
  }
  word_count_ = reuse_count_ = 0;
  validity_.clear();
  entry_ends_.clear();
  entry_bytes_.clear();
}

TableWriter::TableWriter(HelperChannel& channel, std::span<const ColumnHeader> headers)
    : channel_(channel) {
  channel.write_varint(headers.size());
  for (const ColumnHeader& header : headers) {
    channel.write_bytes(header.name);
    channel.write_fixed(header.type);
    channel.write_fixed(header.scale);
  }
}

size_t TableWriter::append_chunk(const ChunkEncoder& chunk) {
  const std::lock_guard guard(mutex_);
  channel_.write_raw(chunk.get_content());
  return channel_.get_size();
}

}  // namespace alate
