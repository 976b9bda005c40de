#pragma once

#include <span>
#include <vector>

#include "helper/channel.h"

// How a table travels between a node and a helper: a count of columns, and the name, ColumnType and
// scale of each. Chunks follow, and then a zero. A chunk is its count of rows, and for each column
// its validity bits, if any value is null, and its values. A string's value is the offset of its
// end in the text that follows.

namespace alate {

enum class ColumnType : uint8_t {
  kNull,  ///< Of a column without rows or without a type.
  kBoolean,
  kInteger,
  kFloat,
  kDecimal,  ///< A Decimal, in units of 10^-scale.
  kString,
  kDate,          ///< Days since 1970.
  kTimestamp,     ///< Since 1970, in units of 10^-scale seconds.
  kUtcTimestamp,  ///< Likewise.
};

using Decimal = __int128;

inline constexpr size_t kMaxChunkRowCount = 2048;
inline constexpr uint8_t kMaxDecimalDigitCount = 38;
inline constexpr uint8_t kMaxTimestampScale = 9;

constexpr size_t get_value_size(ColumnType type) {
  return type <= ColumnType::kBoolean ? 1 : type == ColumnType::kDecimal ? sizeof(Decimal) : 8;
}
constexpr size_t get_validity_size(size_t row_count) { return (row_count + 63) / 64 * 8; }

constexpr Decimal compute_power_of_ten(uint8_t exponent) {
  Decimal power = 1;
  while (exponent-- > 0) power *= 10;
  return power;
}

struct ColumnHeader {
  std::string name;
  ColumnType type = ColumnType::kNull;
  uint8_t scale = 0;
};

/// The part of one column that is in a chunk.
struct ColumnChunk {
  ByteView validity;  ///< A bit per row, which is zero for a null. Empty if there is none.
  ByteView values;
  ByteView text;

  bool is_null(size_t row) const {
    return !validity.empty() && (validity[row / 8] >> (row % 8) & 1) == 0;
  }
  template <typename T>
  T get_value(size_t row) const {
    T value;
    std::memcpy(&value, values.data() + row * sizeof(T), sizeof(T));
    return value;
  }
  /// Throws DecodeError.
  ByteView get_string(size_t row) const {
    const auto begin = row == 0 ? 0 : get_value<uint64_t>(row - 1);
    const auto end = get_value<uint64_t>(row);
    if (begin > end || end > text.size()) throw_decode_error("a string is outside its chunk");
    return text.substr(begin, end - begin);
  }
};

struct TableChunk {
  size_t row_count;
  std::vector<ColumnChunk> columns;
};

/// Refers to the bytes that it was read from.
struct TableView {
  std::vector<ColumnHeader> headers;
  std::vector<TableChunk> chunks;
  size_t row_count = 0;
};

/// Throws DecodeError.
TableView read_table(ByteReader& reader);

void write_column_headers(HelperChannel& channel, std::span<const ColumnHeader> headers);

/// Appends a ColumnChunk. `get_value(row)` returns a T, or for a string a ByteView that is valid
/// until the next call. It is not called for a null.
template <typename T>
void write_column_chunk(HelperChannel& channel, size_t row_count, ByteView validity,
                        auto&& get_value) {
  const ColumnChunk chunk{.validity = validity};
  channel.write_bytes(validity);
  if constexpr (std::same_as<T, ByteView>) {
    const size_t values_offset = channel.get_size();
    channel.extend(row_count * sizeof(uint64_t));
    const size_t text_offset = channel.get_size();
    for (size_t row = 0; row < row_count; ++row) {
      if (!chunk.is_null(row)) channel.write_raw(get_value(row));
      UncheckedWriter(channel.get_data() + values_offset + row * sizeof(uint64_t))
          .write_fixed<uint64_t>(channel.get_size() - text_offset);
    }
  } else {
    UncheckedWriter writer(channel.extend(row_count * sizeof(T)));
    for (size_t row = 0; row < row_count; ++row)
      writer.write_fixed<T>(chunk.is_null(row) ? T{} : static_cast<T>(get_value(row)));
  }
}

}  // namespace alate
