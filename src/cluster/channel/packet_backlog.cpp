// Packets beyond 0.5 ms of work in one poll are applied in later polls, for at least half of the
// time. Their heartbeats are applied and answered on arrival.

#include "cluster/channel/packet_backlog.h"

namespace alate {

void PacketBacklog::push_packet(NodeId source, ByteView bytes) {
  uint64_t& tag = last_tags_.try_emplace(source, current_tag_).first->second;
  tag += bytes.size() + 1;
  packets_.emplace(tag, Packet{source, Bytes(bytes)});
}

PacketBacklog::Packet PacketBacklog::pop_packet() {
  auto entry = packets_.extract(packets_.begin());
  current_tag_ = entry.key();
  if (last_tags_.at(entry.mapped().source) == current_tag_) last_tags_.erase(entry.mapped().source);
  return std::move(entry.mapped());
}

}  // namespace alate
