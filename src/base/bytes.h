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

inline constexpr size_t kMaxVarintSize = 10;

/// As memcpy, but inline for the short fields of a message. Returns the end of the copy.
inline char* copy_bytes(ByteView bytes, char* output) {
  const size_t size = bytes.size();
  const auto copy_both_ends = [&]<size_t kPartSize> {
    std::memcpy(output, bytes.data(), kPartSize);
    std::memcpy(output + size - kPartSize, bytes.data() + size - kPartSize, kPartSize);
  };
  if (size > 16) {
    std::memcpy(output, bytes.data(), size);
  } else if (size >= 8) {
    copy_both_ends.operator()<8>();
  } else if (size >= 4) {
    copy_both_ends.operator()<4>();
  } else if (size != 0) {
    copy_both_ends.operator()<1>();
    output[size / 2] = bytes[size / 2];
  }
  return output + size;
}

/// As `==`, but inline for the lengths of most names.
inline bool are_bytes_equal(ByteView left, ByteView right) {
  const size_t size = left.size();
  const auto are_both_ends_equal = [&]<size_t kPartSize> {
    const size_t offset = size - kPartSize;
    return std::memcmp(left.data(), right.data(), kPartSize) == 0 &&
           std::memcmp(left.data() + offset, right.data() + offset, kPartSize) == 0;
  };
  if (size != right.size() || size < 4 || size > 16) return left == right;
  return size >= 8 ? are_both_ends_equal.operator()<8>() : are_both_ends_equal.operator()<4>();
}

/// Thrown for truncated or malformed input from a peer.
class DecodeError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

[[noreturn, gnu::cold, gnu::noinline]] inline void throw_decode_error(const char* reason) {
  throw DecodeError(reason);
}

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

/// ByteWriter's encoding into memory that the caller has found to be large enough.
class UncheckedWriter {
 public:
  explicit UncheckedWriter(char* cursor) : cursor_(cursor) {}

  void write_byte(uint8_t byte) { write_fixed(byte); }
  void write_varint(uint64_t number) {
    char* cursor = cursor_;
    for (; number >= 0x80; number >>= 7) *cursor++ = static_cast<char>(number | 0x80);
    *cursor = static_cast<char>(number);
    cursor_ = cursor + 1;
  }
  template <typename T>
  void write_fixed(T field) {
    char* const cursor = cursor_;
    std::memcpy(cursor, &field, sizeof(T));
    cursor_ = cursor + sizeof(T);
  }
  void write_raw(ByteView bytes) { cursor_ = copy_bytes(bytes, cursor_); }
  void write_bytes(ByteView bytes) {
    write_varint(bytes.size());
    write_raw(bytes);
  }

  char* get_cursor() const { return cursor_; }

 private:
  char* cursor_;
};

/// Reads what ByteWriter wrote. Every method throws DecodeError instead of reading past the end.
class ByteReader {
 public:
  explicit ByteReader(ByteView input) : cursor_(input.data()), end_(cursor_ + input.size()) {}

  uint8_t read_byte() {
    if (cursor_ == end_) throw_decode_error("input is truncated");
    return *cursor_++;
  }
  uint64_t read_varint() {
    uint64_t number = read_byte();
    if (number < 0x80) return number;
    number &= 0x7F;
    for (int shift = 7; shift < 64; shift += 7) {
      const uint64_t byte = read_byte();
      number |= (byte & 0x7F) << shift;
      if (byte < 0x80) return number;
    }
    throw_decode_error("varint is longer than 10 bytes");
  }
  /// Reads the number of following elements, each of which occupies at least one byte.
  size_t read_count() {
    const uint64_t count = read_varint();
    if (count > get_remaining().size()) throw_decode_error("element count exceeds the input size");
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
    if (size > get_remaining().size()) throw_decode_error("input is truncated");
    const ByteView bytes(cursor_, size);
    cursor_ += size;
    return bytes;
  }
  ByteView read_bytes() { return read_raw(read_varint()); }

  ByteView get_remaining() const { return {cursor_, end_}; }
  bool is_at_end() const { return cursor_ == end_; }

 private:
  const char* cursor_;
  const char* end_;
};

}  // namespace alate
