#include "cluster/channel/channel.h"

namespace alate {

void PacketHeader::write(HeaderBuffer& buffer) const {
  buffer.write_fixed(flags);
  buffer.write_fixed(path);
  for (const uint64_t field :
       {epoch, timestamp_ms, echo_timestamp_ms, body_offset, received_offset, partial_size}) {
    buffer.write_varint(field);
  }
}

PacketHeader PacketHeader::read(ByteReader& reader) {
  const PacketHeader header{.flags = reader.read_byte(),
                            .path = reader.read_fixed<PacketPath>(),
                            .epoch = reader.read_varint(),
                            .timestamp_ms = reader.read_varint(),
                            .echo_timestamp_ms = reader.read_varint(),
                            .body_offset = reader.read_varint(),
                            .received_offset = reader.read_varint(),
                            .partial_size = reader.read_varint()};
  if (header.path > PacketPath::kDatagram) throw DecodeError("the path of a packet is unknown");
  if (header.partial_size > header.received_offset) {
    throw DecodeError("partial_size exceeds received_offset");
  }
  return header;
}

void LaneState::release_waiters(uint64_t offset) {
  auto& [attachments, callbacks] = *waiters;
  while (!attachments.empty() && attachments.front().end_offset <= offset) {
    // The destructor may call the endpoint, so it runs after the queue is updated.
    const auto attachment = std::move(attachments.front().value);
    attachments.pop_front();
  }
  while (!callbacks.empty() && callbacks.front().end_offset <= offset) {
    const auto callback = std::move(callbacks.front().value);
    callbacks.pop_front();
    callback(true);
  }
  if (attachments.empty() && callbacks.empty()) waiters.reset();
}

Channel::Channel(NodeId peer_id, const DormantChannel& dormant)
    : peer(peer_id), epoch(dormant.epoch) {
  for (size_t index = 0; index < kLaneCount; ++index) {
    lanes[index].output.reset(dormant.sent_offsets[index]);
    lanes[index].received_offset = lanes[index].applied_offset = lanes[index].reported_offset =
        dormant.received_offsets[index];
  }
}

DormantChannel Channel::make_dormant() const {
  return {epoch,
          {lanes[0].output.get_end_offset(), lanes[1].output.get_end_offset()},
          {lanes[0].received_offset, lanes[1].received_offset}};
}

}  // namespace alate
