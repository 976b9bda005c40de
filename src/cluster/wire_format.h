#pragma once

#include <type_traits>
#include <vector>

#include "base/bytes.h"

namespace alate {

/// The concatenated ByteWriter::write_fixed() encodings of `fields`.
template <typename... Fields>
Bytes encode_fields(const Fields&... fields) {
  static_assert((std::has_unique_object_representations_v<Fields> && ...), "a field has padding");
  Bytes bytes;
  (ByteWriter(bytes).write_fixed(fields), ...);
  return bytes;
}

/// Reads an enumerator, and throws DecodeError if it is past `last`.
template <typename Enum>
Enum read_enum(ByteReader& reader, Enum last) {
  const auto value = reader.read_fixed<Enum>();
  if (value > last) throw DecodeError("enumerator is out of range");
  return value;
}

/// Writes the count, then each element of `elements` with ByteWriter::write_fixed().
template <typename Range>
void write_fixed_list(ByteWriter& writer, const Range& elements) {
  writer.write_varint(elements.size());
  for (const auto& element : elements) writer.write_fixed(element);
}

template <typename T>
std::vector<T> read_fixed_list(ByteReader& reader) {
  std::vector<T> elements;
  for (size_t count = reader.read_count(); count > 0; --count) {
    elements.push_back(reader.read_fixed<T>());
  }
  return elements;
}

}  // namespace alate
