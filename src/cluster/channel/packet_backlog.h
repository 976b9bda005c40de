#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "base/bytes.h"
#include "base/ids.h"

namespace alate {

/// Received packets that a busy node has not yet applied. The channels' windows bound its size.
///
/// Invariants:
/// 1. The packets of one source leave in their order of arrival.
/// 2. Sources get equal byte rates, so a small request does not wait for another source's backlog.
class PacketBacklog {
 public:
  struct Packet {
    NodeId source = kNoNode;
    Bytes bytes;
  };

  bool is_empty() const { return packets_.empty(); }
  bool has_source(NodeId source) const { return !is_empty() && last_tags_.contains(source); }
  void push_packet(NodeId source, ByteView bytes);
  /// The backlog is not empty.
  Packet pop_packet();

 private:
  // Self-clocked fair queuing: a packet's tag is the byte count at which its source's turn ends.
  std::multimap<uint64_t, Packet> packets_;
  boost::unordered_flat_map<NodeId, uint64_t> last_tags_;
  uint64_t current_tag_ = 0;
};

}  // namespace alate
