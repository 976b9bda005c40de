#pragma once

#include <array>
#include <boost/pfr/core.hpp>
#include <map>
#include <optional>
#include <type_traits>
#include <vector>

#include "cluster/wire_format.h"

// Derives the encoding of a frame, request or reply from its struct: the fields in their order.
//
//   number, Duration, std::array    its little-endian bytes
//   bool, enum                      one byte; an enum needs a get_last_enumerator() beside it
//   Varint                          LEB128
//   Bytes, ByteView, vector, map    the size as a varint, then the content
//   std::optional                   a bool, then the value if there is one
//   TrailingView, TrailingList,     the content up to the end of the frame, so only for the last
//   TrailingOptional                field
//   a type with write() and read()  whatever those do
//   std::pair, any other aggregate  its fields
//
// Specialize FieldCodec for anything else. A decoded view points into the input.

namespace alate {

struct Varint {
  Varint(uint64_t number = 0) : value(number) {}  // NOLINT(*-explicit-*)
  operator uint64_t() const { return value; }     // NOLINT(*-explicit-*)

  void write(ByteWriter& writer) const { writer.write_varint(value); }
  static Varint read(ByteReader& reader) { return reader.read_varint(); }

  uint64_t value;
};

struct TrailingView : ByteView {
  using ByteView::ByteView;
  TrailingView(ByteView bytes) : ByteView(bytes) {}      // NOLINT(*-explicit-*)
  TrailingView(const Bytes& bytes) : ByteView(bytes) {}  // NOLINT(*-explicit-*)

  void write(ByteWriter& writer) const { writer.write_raw(*this); }
  static TrailingView read(ByteReader& reader) {
    return reader.read_raw(reader.get_remaining().size());
  }
};

template <typename T>
struct FieldCodec;

template <typename T>
void write_field(ByteWriter& writer, const T& field) {
  FieldCodec<T>::write(writer, field);
}

/// Throws DecodeError.
template <typename T>
T read_field(ByteReader& reader) {
  return FieldCodec<T>::read(reader);
}

template <typename T>
Bytes encode_frame(const T& frame) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_field(writer, frame);
  return bytes;
}

/// Throws DecodeError unless `bytes` is exactly one T.
template <typename T>
T decode_frame(ByteView bytes) {
  ByteReader reader(bytes);
  T frame = read_field<T>(reader);
  if (!reader.is_at_end()) throw_decode_error("a frame has bytes after its last field");
  return frame;
}

/// An element must occupy at least one byte.
template <typename T>
struct TrailingList : std::vector<T> {
  using std::vector<T>::vector;
  TrailingList(std::vector<T> elements)  // NOLINT(*-explicit-*)
      : std::vector<T>(std::move(elements)) {}

  void write(ByteWriter& writer) const {
    for (const T& element : *this) write_field(writer, element);
  }
  static TrailingList read(ByteReader& reader) {
    TrailingList elements;
    while (!reader.is_at_end()) elements.push_back(read_field<T>(reader));
    return elements;
  }
};

/// The value must occupy at least one byte.
template <typename T>
struct TrailingOptional : std::optional<T> {
  using std::optional<T>::optional;

  void write(ByteWriter& writer) const {
    if (this->has_value()) write_field(writer, **this);
  }
  static TrailingOptional read(ByteReader& reader) {
    return reader.is_at_end() ? TrailingOptional() : TrailingOptional(read_field<T>(reader));
  }
};

template <typename T>
struct FieldCodec {
  static constexpr bool kHasOwnCodec = requires(ByteReader & reader) { T::read(reader); };
  static constexpr bool kIsArray = requires { std::tuple_size<T>::value; };
  static constexpr bool kIsStruct = std::is_aggregate_v<T> && !kIsArray;

  static void write(ByteWriter& writer, const T& value) {
    if constexpr (kHasOwnCodec) {
      value.write(writer);
    } else if constexpr (kIsStruct) {
      boost::pfr::for_each_field(value, [&](const auto& field) { write_field(writer, field); });
    } else {
      static_assert(std::is_floating_point_v<T> ||
                    (std::has_unique_object_representations_v<T> && !std::is_pointer_v<T>));
      writer.write_fixed(value);
    }
  }

  static T read(ByteReader& reader) {
    if constexpr (kHasOwnCodec) {
      return T::read(reader);
    } else if constexpr (kIsStruct) {
      T value{};
      boost::pfr::for_each_field(
          value, [&]<typename Field>(Field& field) { field = read_field<Field>(reader); });
      return value;
    } else if constexpr (std::is_enum_v<T>) {
      return read_enum(reader, get_last_enumerator(T()));
    } else if constexpr (std::is_same_v<T, bool>) {
      return read_enum(reader, uint8_t{1}) != 0;
    } else {
      return reader.read_fixed<T>();
    }
  }
};

template <typename T>
requires std::is_same_v<T, Bytes> || std::is_same_v<T, ByteView>
struct FieldCodec<T> {
  static void write(ByteWriter& writer, ByteView bytes) { writer.write_bytes(bytes); }
  static T read(ByteReader& reader) { return T(reader.read_bytes()); }
};

template <typename T>
struct FieldCodec<std::vector<T>> {
  static void write(ByteWriter& writer, const std::vector<T>& elements) {
    writer.write_varint(elements.size());
    for (const T& element : elements) write_field(writer, element);
  }
  static std::vector<T> read(ByteReader& reader) {
    std::vector<T> elements;
    for (size_t count = reader.read_count(); count > 0; --count)
      elements.push_back(read_field<T>(reader));
    return elements;
  }
};

template <typename First, typename Second>
struct FieldCodec<std::pair<First, Second>> {
  static void write(ByteWriter& writer, const std::pair<First, Second>& pair) {
    write_field(writer, pair.first);
    write_field(writer, pair.second);
  }
  static std::pair<First, Second> read(ByteReader& reader) {
    return {read_field<First>(reader), read_field<Second>(reader)};
  }
};

template <typename Key, typename T>
struct FieldCodec<std::map<Key, T>> {
  using Entries = std::vector<std::pair<Key, T>>;
  static void write(ByteWriter& writer, const std::map<Key, T>& map) {
    write_field(writer, Entries(map.begin(), map.end()));
  }
  static std::map<Key, T> read(ByteReader& reader) {
    const auto entries = read_field<Entries>(reader);
    return {entries.begin(), entries.end()};
  }
};

template <typename T>
struct FieldCodec<std::optional<T>> {
  static void write(ByteWriter& writer, const std::optional<T>& value) {
    write_field(writer, value.has_value());
    if (value) write_field(writer, *value);
  }
  static std::optional<T> read(ByteReader& reader) {
    if (!read_field<bool>(reader)) return std::nullopt;
    return read_field<T>(reader);
  }
};

}  // namespace alate
