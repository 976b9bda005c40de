#include "helper/sql/result_writer.h"

#include <fmt/format.h>

#include <array>

#include "helper/protocol.h"

namespace alate {
namespace {

using duckdb::get_api;
using duckdb::Handle;
using duckdb::TypeId;

using ChunkWriter = void (*)(HelperChannel&, size_t row_count, ByteView validity, const char* data);

struct ColumnConversion {
  ColumnType type;
  ChunkWriter write_chunk;
  uint8_t scale = 0;
};

template <typename Source, typename Target>
void write_numbers(HelperChannel& channel, size_t row_count, ByteView validity, const char* data) {
  const ColumnChunk source{.values = {data, row_count * sizeof(Source)}};
  write_column_chunk<Target>(channel, row_count, validity,
                             [&](size_t row) { return source.get_value<Source>(row); });
}

void write_strings(HelperChannel& channel, size_t row_count, ByteView validity, const char* data) {
  write_column_chunk<ByteView>(channel, row_count, validity, [&](size_t row) {
    const char* const address = data + row * sizeof(duckdb::String);
    const auto& string = *reinterpret_cast<const duckdb::String*>(address);
    const bool is_inline = string.size <= duckdb::String::kMaxInlineSize;
    return ByteView(is_inline ? address + offsetof(duckdb::String, prefix) : string.pointer,
                    string.size);
  });
}

ChunkWriter select_decimal_writer(TypeId storage_type) {
  switch (storage_type) {
    case TypeId::kSmallint:
      return write_numbers<int16_t, Decimal>;
    case TypeId::kInteger:
      return write_numbers<int32_t, Decimal>;
    case TypeId::kBigint:
      return write_numbers<int64_t, Decimal>;
    default:
      return write_numbers<Decimal, Decimal>;
  }
}

std::optional<ColumnConversion> select_conversion(Handle type) {
  constexpr ChunkWriter kWriteInt64 = write_numbers<int64_t, int64_t>;
  static constexpr std::pair<TypeId, ColumnConversion> kConversions[] = {
      {TypeId::kNull, {ColumnType::kNull, write_numbers<bool, bool>}},
      {TypeId::kBoolean, {ColumnType::kBoolean, write_numbers<uint8_t, bool>}},
      {TypeId::kTinyint, {ColumnType::kInteger, write_numbers<int8_t, int64_t>}},
      {TypeId::kSmallint, {ColumnType::kInteger, write_numbers<int16_t, int64_t>}},
      {TypeId::kInteger, {ColumnType::kInteger, write_numbers<int32_t, int64_t>}},
      {TypeId::kBigint, {ColumnType::kInteger, kWriteInt64}},
      {TypeId::kUtinyint, {ColumnType::kInteger, write_numbers<uint8_t, int64_t>}},
      {TypeId::kUsmallint, {ColumnType::kInteger, write_numbers<uint16_t, int64_t>}},
      {TypeId::kUinteger, {ColumnType::kInteger, write_numbers<uint32_t, int64_t>}},
      {TypeId::kUbigint, {ColumnType::kDecimal, write_numbers<uint64_t, Decimal>}},
      {TypeId::kHugeint, {ColumnType::kDecimal, write_numbers<Decimal, Decimal>}},
      {TypeId::kFloat, {ColumnType::kFloat, write_numbers<float, double>}},
      {TypeId::kDouble, {ColumnType::kFloat, write_numbers<double, double>}},
      {TypeId::kVarchar, {ColumnType::kString, write_strings}},
      {TypeId::kDate, {ColumnType::kDate, write_numbers<int32_t, int64_t>}},
      {TypeId::kTimestampSeconds, {ColumnType::kTimestamp, kWriteInt64, 0}},
      {TypeId::kTimestampMilliseconds, {ColumnType::kTimestamp, kWriteInt64, 3}},
      {TypeId::kTimestamp, {ColumnType::kTimestamp, kWriteInt64, 6}},
      {TypeId::kTimestampNanoseconds, {ColumnType::kTimestamp, kWriteInt64, 9}},
      {TypeId::kTimestampWithZone, {ColumnType::kUtcTimestamp, kWriteInt64, 6}},
      {TypeId::kTimestampNanosecondsWithZone, {ColumnType::kUtcTimestamp, kWriteInt64, 9}}};
  const duckdb::Api& api = get_api();
  const TypeId type_id = api.get_type_id(type);
  if (type_id == TypeId::kDecimal) {
    return {{ColumnType::kDecimal, select_decimal_writer(api.decimal_internal_type(type)),
             api.decimal_scale(type)}};
  }
  for (const auto& [id, conversion] : kConversions) {
    if (id == type_id) return conversion;
  }
  return std::nullopt;
}

}  // namespace

void write_query_result(const QueryResult& result, HelperChannel& channel, std::string_view advice,
                        std::span<const std::string> names) {
  const duckdb::Api& api = get_api();
  std::vector<ColumnHeader> headers;
  std::vector<ChunkWriter> writers;
  for (size_t index = 0; index < api.column_count(result.get()); ++index) {
    const std::string name =
        index < names.size() ? names[index] : api.column_name(result.get(), index);
    const duckdb::LogicalType type(api.column_logical_type(result.get(), index));
    const std::optional<ColumnConversion> conversion = select_conversion(type.get());
    if (!conversion) {
      throw HelperError(fmt::format(
          "the column {} has an unsupported type; expected numbers, strings, booleans, dates or "
          "timestamps. {}",
          name, advice));
    }
    headers.push_back({name, conversion->type, conversion->scale});
    writers.push_back(conversion->write_chunk);
  }
  write_column_headers(channel, headers);
  using Chunk = duckdb::OwnedHandle<&duckdb::Api::destroy_data_chunk>;
  while (const Chunk chunk{api.fetch_chunk(*result)}) {
    const size_t row_count = api.data_chunk_get_size(chunk.get());
    if (row_count == 0) continue;
    channel.write_varint(row_count);
    for (size_t index = 0; index < writers.size(); ++index) {
      Handle vector = api.data_chunk_get_vector(chunk.get(), index);
      static constexpr std::array<char, get_validity_size(kMaxChunkRowCount)> kAllNull{};
      const auto* const bits = headers[index].type == ColumnType::kNull
                                   ? kAllNull.data()
                                   : static_cast<char*>(api.vector_get_validity(vector));
      writers[index](channel, row_count, {bits, bits != nullptr ? get_validity_size(row_count) : 0},
                     static_cast<char*>(api.vector_get_data(vector)));
    }
  }
  if (const char* message = api.result_error(result.get())) throw HelperError(message);
  channel.write_varint(0);
}

}  // namespace alate
