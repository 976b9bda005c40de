#pragma once

#include <cstdint>
#include <cstring>

#include "base/bytes.h"

namespace alate {

/// ByteWriter's encoding in a stack buffer, for the headers on the message path. There is no bounds
/// check: the caller writes a fixed set of fields whose largest encoding fits in kCapacity.
class HeaderBuffer {
 public:
  static constexpr size_t kCapacity = 96;

  void write_varint(uint64_t number) {
    size_t size = size_;
    for (; number >= 0x80; number >>= 7) bytes_[size++] = static_cast<char>(number | 0x80);
    bytes_[size] = static_cast<char>(number);
    size_ = size + 1;
  }
  template <typename T>
  void write_fixed(T field) {
    std::memcpy(bytes_ + size_, &field, sizeof(T));
    size_ += sizeof(T);
  }

  ByteView get_bytes() const { return {bytes_, size_}; }

 private:
  char bytes_[kCapacity];
  size_t size_ = 0;
};

}  // namespace alate
