#include "cluster/groups/group_frames.h"

#include "cluster/wire_format.h"

namespace alate {
namespace {

template <typename Element>
Bytes append_list(Bytes bytes, const std::vector<Element>& elements) {
  ByteWriter writer(bytes);
  write_fixed_list(writer, elements);
  return bytes;
}

}  // namespace

Bytes BeginLookupRequest::encode() const { return encode_fields(group); }

BeginLookupRequest BeginLookupRequest::decode(ByteView bytes) {
  return {ByteReader(bytes).read_fixed<GroupId>()};
}

Bytes BeginLookupReply::encode() const {
  return append_list(encode_fields(departure_count), members_in_transit);
}

BeginLookupReply BeginLookupReply::decode(ByteView bytes) {
  ByteReader reader(bytes);
  return {reader.read_fixed<uint64_t>(), read_fixed_list<Location>(reader)};
}

Bytes ListMembersRequest::encode() const {
  return append_list(encode_fields(group, departure_count), arrivals);
}

ListMembersRequest ListMembersRequest::decode(ByteView bytes) {
  ByteReader reader(bytes);
  return {reader.read_fixed<GroupId>(), reader.read_fixed<uint64_t>(),
          read_fixed_list<Location>(reader)};
}

Bytes ListMembersReply::encode() const { return members ? append_list({}, *members) : Bytes(); }

ListMembersReply ListMembersReply::decode(ByteView bytes) {
  if (bytes.empty()) return {};
  ByteReader reader(bytes);
  return {read_fixed_list<GlobalId>(reader)};
}

Bytes StartArrivalsRequest::encode() const { return append_list({}, arrivals); }

StartArrivalsRequest StartArrivalsRequest::decode(ByteView bytes) {
  ByteReader reader(bytes);
  return {read_fixed_list<Location>(reader)};
}

}  // namespace alate
