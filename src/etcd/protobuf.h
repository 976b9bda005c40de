#pragma once

#include <vector>

#include "base/bytes.h"

namespace alate {

// The Protocol Buffers encoding. A message is the concatenation of its fields.

using FieldNumber = uint32_t;

Bytes encode_protobuf_field(FieldNumber number, uint64_t value);
Bytes encode_protobuf_field(FieldNumber number, ByteView value);

/// A view of an encoded message. A missing field is zero or empty. Methods throw DecodeError.
struct ProtobufMessage {
  uint64_t get_integer(FieldNumber number) const;
  ProtobufMessage get_message(FieldNumber number) const;
  ByteView get_bytes(FieldNumber number) const { return get_message(number).bytes; }
  /// For a repeated field of messages or strings.
  std::vector<ProtobufMessage> list_messages(FieldNumber number) const;

  ByteView bytes;
};

}  // namespace alate
