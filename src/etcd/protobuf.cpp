#include "etcd/protobuf.h"

namespace alate {
namespace {

/// etcd's messages use no other wire type.
enum WireType : uint8_t { kVarint = 0, kLengthDelimited = 2 };
constexpr uint64_t kWireTypeCount = 8;

template <typename Visitor>
void visit_fields(ByteView message, FieldNumber number, const Visitor& visit) {
  for (ByteReader reader(message); !reader.is_at_end();) {
    const uint64_t tag = reader.read_varint();
    const uint64_t type = tag % kWireTypeCount;
    if (type != kVarint && type != kLengthDelimited)
      throw DecodeError("unsupported Protocol Buffers wire type " + std::to_string(type));
    const uint64_t integer = reader.read_varint();
    const ByteView bytes = reader.read_raw(type == kLengthDelimited ? integer : 0);
    if (tag / kWireTypeCount == number) visit(integer, bytes);
  }
}

Bytes encode_field_header(FieldNumber number, WireType type, uint64_t integer) {
  Bytes header;
  ByteWriter writer(header);
  writer.write_varint(number * kWireTypeCount + type);
  writer.write_varint(integer);
  return header;
}

}  // namespace

Bytes encode_protobuf_field(FieldNumber number, uint64_t value) {
  return encode_field_header(number, kVarint, value);
}

Bytes encode_protobuf_field(FieldNumber number, ByteView value) {
  Bytes field = encode_field_header(number, kLengthDelimited, value.size());
  field += value;
  return field;
}

uint64_t ProtobufMessage::get_integer(FieldNumber number) const {
  uint64_t value = 0;
  visit_fields(bytes, number, [&](uint64_t integer, ByteView) { value = integer; });
  return value;
}

ProtobufMessage ProtobufMessage::get_message(FieldNumber number) const {
  ProtobufMessage message;
  visit_fields(bytes, number, [&](uint64_t, ByteView content) { message = {content}; });
  return message;
}

std::vector<ProtobufMessage> ProtobufMessage::list_messages(FieldNumber number) const {
  std::vector<ProtobufMessage> messages;
  visit_fields(bytes, number, [&](uint64_t, ByteView content) { messages.push_back({content}); });
  return messages;
}

}  // namespace alate
