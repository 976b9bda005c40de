#include "cluster/membership/member.h"

#include <charconv>

#include "cluster/wire_format.h"

namespace alate {
namespace {

constexpr uint8_t kClientFlag = 1;
constexpr uint8_t kEphemeralFlag = 2;

}  // namespace

void write_member(ByteWriter& writer, const Member& member) {
  writer.write_fixed(member.id);
  writer.write_bytes(member.name);
  writer.write_bytes(member.address);
  writer.write_bytes(member.machine);
  writer.write_bytes(member.user);
  writer.write_varint(member.thread_count);
  writer.write_byte((member.is_client ? kClientFlag : 0) |
                    (member.is_ephemeral ? kEphemeralFlag : 0));
  writer.write_byte(member.is_draining);
  writer.write_fixed(member.state);
  writer.write_varint(member.version);
  writer.write_varint(member.join_order);
  writer.write_fixed(member.store_id);
  writer.write_fixed(member.drain_backlog);
  if (member.is_draining) writer.write_fixed(member.daemon_destination);
}

Member read_member(ByteReader& reader) {
  Member member;
  member.id = reader.read_fixed<NodeId>();
  member.name = reader.read_bytes();
  member.address = reader.read_bytes();
  member.machine = reader.read_bytes();
  member.user = reader.read_bytes();
  member.thread_count = reader.read_varint();
  const uint8_t flags = reader.read_byte();
  member.is_client = (flags & kClientFlag) != 0;
  member.is_ephemeral = (flags & kEphemeralFlag) != 0;
  member.is_draining = reader.read_byte() != 0;
  member.state = reader.read_fixed<MemberState>();
  member.version = reader.read_varint();
  member.join_order = reader.read_varint();
  member.store_id = reader.read_fixed<uint64_t>();
  member.drain_backlog = read_enum(reader, DrainBacklog::kUnrepeatableWork);
  if (member.is_draining) member.daemon_destination = reader.read_fixed<NodeId>();
  if (member.id == kNoNode || member.state > MemberState::kExited) {
    throw DecodeError("member record has an invalid id or state");
  }
  return member;
}

std::string format_client_name(NodeId node) {
  char digits[16];
  return "client-" + std::string(digits, std::to_chars(digits, std::end(digits), node, 16).ptr);
}

NodeId parse_client_name(std::string_view name) {
  const std::string_view digits = name.substr(name.find('-') + 1);
  NodeId node = kNoNode;
  std::from_chars(digits.begin(), digits.end(), node, 16);
  return node > UINT32_MAX && format_client_name(node) == name ? node : kNoNode;
}

}  // namespace alate
