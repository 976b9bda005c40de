#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "helper/channel.h"

// How a table travels between a node and a helper: a count of columns, and the name, ColumnType and
// scale of each. Chunks follow in any order, so that several threads can write them, and then a
// zero. A chunk is its count of rows, the index of its first row, and a ColumnChunk per column.
// See journal/table-conversion.md.

namespace alate {

enum class ColumnType : uint8_t {
  kNull,  ///< Of a column without rows or without a type.
  kBoolean,
  kInteger,
  kFloat,
  // The following have a dictionary.
  kDecimal,  ///< A Decimal, in units of 10^-scale.
  kString,
  kDate,          ///< Days since 1970, as an int64_t.
  kTimestamp,     ///< Since 1970, in units of 10^-scale seconds.
  kUtcTimestamp,  ///< Likewise.
};

using Decimal = __int128;

inline constexpr size_t kVectorRowCount = 2048;  ///< The most that DuckDB takes or gives at once.
inline constexpr size_t kMaxChunkRowCount = 65536;
inline constexpr uint8_t kMaxDecimalDigitCount = 38;
inline constexpr uint8_t kMaxTimestampScale = 9;

constexpr bool has_dictionary(ColumnType type) { return type >= ColumnType::kDecimal; }
constexpr size_t get_validity_size(size_t row_count) { return (row_count + 63) / 64 * 8; }

/// A multiple of kVectorRowCount. A wide table has shorter chunks, which bounds a thread's buffers.
constexpr size_t compute_chunk_row_count(size_t column_count) {
  constexpr size_t kVectorsPerChunk = 512;
  return std::clamp(kVectorsPerChunk / std::max<size_t>(column_count, 1) * kVectorRowCount,
                    kVectorRowCount, kMaxChunkRowCount);
}

constexpr Decimal compute_power_of_ten(uint8_t exponent) {
  Decimal power = 1;
  while (exponent-- > 0) power *= 10;
  return power;
}

template <typename T>
T load_element(const char* array, size_t index) {
  T element;
  std::memcpy(&element, array + index * sizeof(T), sizeof(T));
  return element;
}

/// Returns `visit.operator()<Offset>()`, where Offset is the unsigned type of `size` bytes.
decltype(auto) visit_offset_type(size_t size, auto&& visit) {
  if (size == 1) return visit.template operator()<uint8_t>();
  if (size == 2) return visit.template operator()<uint16_t>();
  if (size == 4) return visit.template operator()<uint32_t>();
  return visit.template operator()<uint64_t>();
}

/// 64-bit words, each stored as its offset from `base` in 1, 2, 4 or 8 bytes.
struct PackedWords {
  uint64_t base = 0;
  uint8_t offset_size = 1;
  const char* offsets = nullptr;

  /// Calls `visit(index, word)` for `count` words, of which the one at `start` has index 0.
  void visit_words(size_t start, size_t count, auto&& visit) const {
    visit_offset_type(offset_size, [&, base = base, offsets = offsets]<typename Offset> {
      for (size_t index = 0; index < count; ++index)
        visit(index, base + load_element<Offset>(offsets, start + index));
    });
  }
  uint64_t get_word(size_t index) const {
    return base + visit_offset_type(offset_size, [&]<typename Offset> {
             return uint64_t{load_element<Offset>(offsets, index)};
           });
  }
};

struct ColumnHeader {
  std::string name;
  ColumnType type = ColumnType::kNull;
  uint8_t scale = 0;
};

/// The part of one column that is in a chunk. The methods for entries throw DecodeError.
struct ColumnChunk {
  ByteView validity;  ///< A bit per row, which is zero for a null. Empty if there is none.
  /// For each row, the bits of its value or the index of its dictionary entry. Zero for a null.
  PackedWords words;
  size_t entry_count = 0;
  PackedWords entry_ends;  ///< Offsets in `entry_bytes`.
  ByteView entry_bytes;

  bool is_null(size_t row) const {
    return !validity.empty() && (validity[row / 8] >> (row % 8) & 1) == 0;
  }
  ByteView get_entry(size_t index) const {
    if (index >= entry_count) throw_decode_error("an index is outside its dictionary");
    const uint64_t begin = index == 0 ? 0 : entry_ends.get_word(index - 1);
    const uint64_t end = entry_ends.get_word(index);
    if (begin > end || end > entry_bytes.size())
      throw_decode_error("an entry is outside its chunk");
    return entry_bytes.substr(begin, end - begin);
  }
  template <typename T>
  T get_number_entry(size_t index) const {
    return ByteReader(get_entry(index)).read_fixed<T>();
  }
  /// Empty for a null.
  ByteView get_string(size_t row) const {
    return is_null(row) ? ByteView() : get_entry(words.get_word(row));
  }
  int64_t get_integer(size_t row) const { return static_cast<int64_t>(words.get_word(row)); }
};

struct TableChunk {
  size_t row_count;
  size_t first_row;
  std::vector<ColumnChunk> columns;
};

/// Refers to the bytes that it was read from. Its chunks are in order.
struct TableView {
  std::vector<ColumnHeader> headers;
  std::vector<TableChunk> chunks;
  size_t row_count = 0;
};

/// Throws DecodeError.
TableView read_table(ByteReader& reader);

}  // namespace alate
