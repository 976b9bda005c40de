#pragma once

#include "base/bytes.h"

namespace alate {

/// Writes what ByteWriter does, several times faster for short fields, by collecting them in a
/// fixed buffer. The bytes reach `output` only at flush_bytes.
class BufferedWriter {
 public:
  explicit BufferedWriter(Bytes& output) : output_(output) {}
  BufferedWriter(const BufferedWriter&) = delete;
  BufferedWriter& operator=(const BufferedWriter&) = delete;

  void write_byte(uint8_t byte) { write_fixed(byte); }
  void write_varint(uint64_t number) {
    UncheckedWriter writer(reserve_bytes(10));
    writer.write_varint(number);
    cursor_ = writer.get_cursor();
  }
  template <typename T>
  void write_fixed(T field) {
    char* cursor = reserve_bytes(sizeof(T));
    std::memcpy(cursor, &field, sizeof(T));
    cursor_ = cursor + sizeof(T);
  }
  void write_raw(ByteView bytes) {
    if (bytes.size() > sizeof(buffer_) / 2) {
      // With room for a few more fields, which would otherwise double the output.
      output_.reserve(get_size() + bytes.size() + 64);
      flush_bytes();
      output_.append(bytes);
    } else {
      char* cursor = reserve_bytes(bytes.size());
      cursor_ = cursor + bytes.copy(cursor, bytes.size());
    }
  }
  void write_bytes(ByteView bytes) {
    write_varint(bytes.size());
    write_raw(bytes);
  }

  /// Calls `write(UncheckedWriter&)`, which writes at most `max_size` bytes of short fields.
  void write_unchecked(size_t max_size, auto&& write) {
    UncheckedWriter writer(reserve_bytes(max_size));
    write(writer);
    cursor_ = writer.get_cursor();
  }

  /// The size that the output has after flush_bytes.
  size_t get_size() const { return output_.size() + (cursor_ - buffer_); }

  [[gnu::noinline]] void flush_bytes() {
    output_.append(buffer_, cursor_ - buffer_);
    cursor_ = buffer_;
  }

 private:
  char* reserve_bytes(size_t size) {
    if (cursor_ > std::end(buffer_) - size) [[unlikely]] {
      flush_bytes();
    }
    return cursor_;
  }

  Bytes& output_;
  char* cursor_ = buffer_;
  char buffer_[2048];
};

}  // namespace alate
