#include "helper/sql/result_writer.h"

#include <fmt/format.h>

#include <bit>

#include "base/mix_bits.h"
#include "base/parallel_steps.h"
#include "helper/protocol.h"
#include "helper/sql/table_writer.h"

namespace alate {
namespace {

using duckdb::get_api;
using duckdb::Handle;
using duckdb::TypeId;

/// Up to kVectorRowCount values of one column.
struct ResultVector {
  size_t row_count;
  const uint64_t* validity;  ///< May be null if no value is.
  const char* data;
};

using ColumnEncoder = void (*)(ChunkEncoder&, std::span<const ResultVector>);

struct ColumnConversion {
  ColumnType type;
  ColumnEncoder encode_column;
  uint8_t scale = 0;
};

/// `convert` returns the word for a Source.
template <typename Source>
void append_vectors(ChunkEncoder& encoder, std::span<const ResultVector> vectors, auto&& convert) {
  for (const auto [row_count, validity, data] : vectors) {
    encoder.append_rows(
        row_count,
        [bits = validity](size_t row) {
          return bits != nullptr && (bits[row / 64] >> row % 64 & 1) == 0;
        },
        [&, array = data](size_t row) { return convert(load_element<Source>(array, row)); });
  }
}

void encode_nulls(ChunkEncoder& encoder, std::span<const ResultVector> vectors) {
  for (const ResultVector& vector : vectors)
    encoder.append_rows(
        vector.row_count, [](size_t) { return true; }, [](size_t) { return 0; });
}

template <typename Source, typename Target = int64_t>
void encode_words(ChunkEncoder& encoder, std::span<const ResultVector> vectors) {
  append_vectors<Source>(encoder, vectors, [](Source value) {
    return std::bit_cast<uint64_t>(static_cast<Target>(value));
  });
}

/// The map mixes the bits of these hashes.
struct NumberHash {
  size_t operator()(Decimal number) const {
    return static_cast<uint64_t>(number) + static_cast<uint64_t>(number >> 64) * kGoldenRatio;
  }
};

template <typename Source, typename Target = Decimal>
void encode_number_entries(ChunkEncoder& encoder, std::span<const ResultVector> vectors) {
  ChunkEncoder::EntryIndexes<Target, NumberHash> indexes;
  append_vectors<Source>(encoder, vectors, [&](Source value) {
    const auto number = static_cast<Target>(value);
    return encoder.obtain_entry(indexes, number,
                                [&](Bytes& bytes) { bytes += view_as_bytes(&number); });
  });
}

void encode_strings(ChunkEncoder& encoder, std::span<const ResultVector> vectors) {
  ChunkEncoder::EntryIndexes<Decimal, NumberHash> inline_indexes;
  ChunkEncoder::EntryIndexes<ByteView, std::hash<ByteView>> long_indexes;
  append_vectors<duckdb::String>(encoder, vectors, [&](const duckdb::String& string) {
    const auto append_entry = [&](Bytes& bytes) { bytes += string.get_text(); };
    return string.is_inline()
               ? encoder.obtain_entry(inline_indexes, std::bit_cast<Decimal>(string), append_entry)
               : encoder.obtain_entry(long_indexes, string.get_text(), append_entry);
  });
}

ColumnEncoder select_decimal_encoder(TypeId storage_type) {
  switch (storage_type) {
    case TypeId::kSmallint:
      return encode_number_entries<int16_t>;
    case TypeId::kInteger:
      return encode_number_entries<int32_t>;
    case TypeId::kBigint:
      return encode_number_entries<int64_t>;
    default:
      return encode_number_entries<Decimal>;
  }
}

std::optional<ColumnConversion> select_conversion(Handle type) {
  constexpr ColumnEncoder kEncodeTimes = encode_number_entries<int64_t, int64_t>;
  static constexpr std::pair<TypeId, ColumnConversion> kConversions[] = {
      {TypeId::kNull, {ColumnType::kNull, encode_nulls}},
      {TypeId::kBoolean, {ColumnType::kBoolean, encode_words<uint8_t>}},
      {TypeId::kTinyint, {ColumnType::kInteger, encode_words<int8_t>}},
      {TypeId::kSmallint, {ColumnType::kInteger, encode_words<int16_t>}},
      {TypeId::kInteger, {ColumnType::kInteger, encode_words<int32_t>}},
      {TypeId::kBigint, {ColumnType::kInteger, encode_words<int64_t>}},
      {TypeId::kUtinyint, {ColumnType::kInteger, encode_words<uint8_t>}},
      {TypeId::kUsmallint, {ColumnType::kInteger, encode_words<uint16_t>}},
      {TypeId::kUinteger, {ColumnType::kInteger, encode_words<uint32_t>}},
      {TypeId::kUbigint, {ColumnType::kDecimal, encode_number_entries<uint64_t>}},
      {TypeId::kHugeint, {ColumnType::kDecimal, encode_number_entries<Decimal>}},
      {TypeId::kFloat, {ColumnType::kFloat, encode_words<float, double>}},
      {TypeId::kDouble, {ColumnType::kFloat, encode_words<double, double>}},
      {TypeId::kVarchar, {ColumnType::kString, encode_strings}},
      {TypeId::kDate, {ColumnType::kDate, encode_number_entries<int32_t, int64_t>}},
      {TypeId::kTimestampSeconds, {ColumnType::kTimestamp, kEncodeTimes, 0}},
      {TypeId::kTimestampMilliseconds, {ColumnType::kTimestamp, kEncodeTimes, 3}},
      {TypeId::kTimestamp, {ColumnType::kTimestamp, kEncodeTimes, 6}},
      {TypeId::kTimestampNanoseconds, {ColumnType::kTimestamp, kEncodeTimes, 9}},
      {TypeId::kTimestampWithZone, {ColumnType::kUtcTimestamp, kEncodeTimes, 6}},
      {TypeId::kTimestampNanosecondsWithZone, {ColumnType::kUtcTimestamp, kEncodeTimes, 9}}};
  const duckdb::Api& api = get_api();
  const TypeId type_id = api.get_type_id(type);
  if (type_id == TypeId::kDecimal) {
    return {{ColumnType::kDecimal, select_decimal_encoder(api.decimal_internal_type(type)),
             api.decimal_scale(type)}};
  }
  for (const auto& [id, conversion] : kConversions) {
    if (id == type_id) return conversion;
  }
  return std::nullopt;
}

/// Consecutive rows of a result, which become one chunk.
struct ResultPart {
  size_t row_count = 0;
  size_t first_row = 0;
  std::vector<duckdb::OwnedHandle<&duckdb::Api::destroy_data_chunk>> data_chunks;
};

/// Thread-safe.
class ResultReader {
 public:
  ResultReader(duckdb::Result& result, size_t column_count)
      : result_(result), max_row_count_(compute_chunk_row_count(column_count)) {}

  /// Has no rows at the end.
  ResultPart fetch_part() {
    const std::lock_guard guard(mutex_);
    ResultPart part{.first_row = next_row_};
    while (!is_at_end_ && part.row_count + kVectorRowCount <= max_row_count_) {
      Handle chunk = get_api().fetch_chunk(result_);
      is_at_end_ = chunk == nullptr;
      if (is_at_end_) break;
      part.data_chunks.emplace_back(chunk);
      part.row_count += get_api().data_chunk_get_size(chunk);
    }
    next_row_ += part.row_count;
    return part;
  }
  bool is_at_end() const { return is_at_end_; }

 private:
  duckdb::Result& result_;
  const size_t max_row_count_;
  std::mutex mutex_;
  size_t next_row_ = 0;
  std::atomic<bool> is_at_end_ = false;
};

void write_part(const ResultPart& part, std::span<const ColumnConversion> conversions,
                TableWriter& writer) {
  if (part.row_count == 0) return;
  const duckdb::Api& api = get_api();
  ChunkEncoder encoder(part.row_count, part.first_row);
  for (size_t index = 0; index < conversions.size(); ++index) {
    std::vector<ResultVector> vectors;
    for (const auto& chunk : part.data_chunks) {
      Handle vector = api.data_chunk_get_vector(chunk.get(), index);
      vectors.push_back({api.data_chunk_get_size(chunk.get()),
                         static_cast<uint64_t*>(api.vector_get_validity(vector)),
                         static_cast<char*>(api.vector_get_data(vector))});
    }
    conversions[index].encode_column(encoder, vectors);
    encoder.finish_column(conversions[index].type);
  }
  writer.append_chunk(encoder);
}

}  // namespace

void write_query_result(const QueryResult& result, HelperChannel& channel, size_t thread_count,
                        std::string_view advice, std::span<const std::string> names) {
  const duckdb::Api& api = get_api();
  std::vector<ColumnHeader> headers;
  std::vector<ColumnConversion> conversions;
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
    conversions.push_back(*conversion);
  }
  TableWriter writer(channel, headers);
  ResultReader reader(*result, headers.size());
  write_part(reader.fetch_part(), conversions, writer);  // A short result starts no thread.
  run_parallel_steps(thread_count, reader.is_at_end() ? 0 : thread_count, [&](size_t) {
    while (!reader.is_at_end()) write_part(reader.fetch_part(), conversions, writer);
  });
  if (const char* message = api.result_error(result.get())) throw HelperError(message);
  writer.finish_table();
}

}  // namespace alate
