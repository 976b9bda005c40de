#pragma once

#include "cluster/channel/packet_path.h"
#include "cluster/service.h"
#include "net/transport.h"

namespace alate {

/// The lane of the transport for a packet of `lane` that starts with `header`.
inline TransportLane select_transport_lane(Lane lane, ByteView header) {
  const PacketPath path = get_packet_path(header);
  if (path == PacketPath::kDatagram) return TransportLane::kDatagram;
  if (path == PacketPath::kPriority) return TransportLane::kPriority;
  return lane == Lane::kBulk ? TransportLane::kBulk : TransportLane::kNormal;
}

}  // namespace alate
