#pragma once

#include <vector>

#include "base/bytes.h"

namespace alate {

/// Reads an enumerator, and throws DecodeError if it is past `last`.
template <typename Enum>
Enum read_enum(ByteReader& reader, Enum last) {
  const auto value = reader.read_fixed<Enum>();
  if (value > last) throw DecodeError("enumerator is out of range");
  return value;
}

/// Writes the size of a container of trivially copyable elements, then the elements.
template <typename Container>
void write_elements(ByteWriter& writer, const Container& elements) {
  writer.write_varint(elements.size());
  for (const auto& element : elements) writer.write_fixed(element);
}

template <typename Element>
std::vector<Element> read_elements(ByteReader& reader) {
  std::vector<Element> elements(reader.read_count());
  for (Element& element : elements) element = reader.read_fixed<Element>();
  return elements;
}

}  // namespace alate
