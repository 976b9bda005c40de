#pragma once

#include <cstdint>
#include <cstring>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>

namespace alate {

using Bytes = std::string;
using ByteView = std::string_view;

/// The object representations of `count` consecutive objects.
template <typename T>
ByteView view_as_bytes(const T* objects, size_t count = 1) {
  static_assert(std::is_trivially_copyable_v<T>);
  return {reinterpret_cast<const char*>(objects), count * sizeof(T)};
}

/// Thrown for truncated or malformed input from a peer.
class DecodeError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Appends little-endian fields and LEB128 varints to `output`, which must outlive it.
class ByteWriter {
 public:
  explicit ByteWriter(Bytes& output) : output_(output) {}

  void write_byte(uint8_t byte) { output_.push_back(static_cast<char>(byte)); }
  void write_varint(uint64_t number) {
    for (; number >= 0x80; number >>= 7) write_byte(number | 0x80);
    write_byte(number);
  }
  template <typename T>
  void write_fixed(const T& field) {
    output_.append(view_as_bytes(&field));
  }
  void write_raw(ByteView bytes) { output_.append(bytes); }
  /// Writes the length, then the bytes.
  void write_bytes(ByteView bytes) {
    write_varint(bytes.size());
    write_raw(bytes);
  }

 private:
  Bytes& output_;
};

/// Reads what ByteWriter wrote. Every method throws DecodeError instead of reading past the end.
class ByteReader {
 public:
  explicit ByteReader(ByteView input) : input_(input) {}

  uint8_t read_byte() { return read_raw(1)[0]; }
  uint64_t read_varint() {
    uint64_t number = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const uint64_t byte = read_byte();
      number |= (byte & 0x7F) << shift;
      if (byte < 0x80) return number;
    }
    throw DecodeError("varint is longer than 10 bytes");
  }
  /// Reads the number of following elements, each of which occupies at least one byte.
  size_t read_count() {
    const uint64_t count = read_varint();
    if (count > input_.size()) throw DecodeError("element count exceeds the input size");
    return count;
  }
  template <typename T>
  T read_fixed() {
    static_assert(std::is_trivially_copyable_v<T>);
    T field;
    std::memcpy(&field, read_raw(sizeof(T)).data(), sizeof(T));
    return field;
  }
  ByteView read_raw(size_t size) {
    if (size > input_.size()) throw DecodeError("input is truncated");
    const ByteView bytes(input_.data(), size);
    input_.remove_prefix(size);
    return bytes;
  }
  ByteView read_bytes() { return read_raw(read_varint()); }

  ByteView get_remaining() const { return input_; }
  bool is_at_end() const { return input_.empty(); }

 private:
  ByteView input_;
};

}  // namespace alate
