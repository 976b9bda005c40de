#pragma once

#include "base/bytes.h"

// A trailer follows bytes whose length is not encoded, and ends with its own length.

namespace alate {

inline void append_trailer(Bytes& bytes, ByteView trailer) {
  ByteWriter writer(bytes);
  writer.write_raw(trailer);
  writer.write_fixed<uint32_t>(trailer.size());
}

/// Shortens `bytes`, and returns their trailer. Throws DecodeError.
inline ByteView remove_trailer(ByteView& bytes) {
  const auto take_suffix = [&](size_t size) {
    if (size > bytes.size()) throw_decode_error("a trailer is truncated");
    const ByteView suffix = bytes.substr(bytes.size() - size);
    bytes.remove_suffix(size);
    return suffix;
  };
  return take_suffix(ByteReader(take_suffix(sizeof(uint32_t))).read_fixed<uint32_t>());
}

}  // namespace alate
