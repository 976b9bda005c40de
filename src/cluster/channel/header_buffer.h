#pragma once

#include "base/bytes.h"

namespace alate {

/// ByteWriter's encoding in a stack buffer, for the headers on the message path. There is no bounds
/// check: the caller writes a fixed set of fields whose largest encoding fits in kCapacity.
class HeaderBuffer : public UncheckedWriter {
 public:
  static constexpr size_t kCapacity = 96;

  HeaderBuffer() : UncheckedWriter(bytes_) {}
  HeaderBuffer(const HeaderBuffer&) = delete;
  HeaderBuffer& operator=(const HeaderBuffer&) = delete;

  ByteView get_bytes() const { return {bytes_, get_cursor()}; }

 private:
  char bytes_[kCapacity];
};

}  // namespace alate
