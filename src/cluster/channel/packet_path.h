#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace alate {

/// How the transport carries a packet.
enum class PacketPath : uint8_t {
  kOrdered,   ///< On the connection, behind the earlier packets of its lane.
  kPriority,  ///< On the connection, ahead of the data that is still queued for it.
  kDatagram,  ///< Beside the connection. It is dropped where datagrams do not pass.
};

/// `header` must have been written by PacketHeader::write().
inline PacketPath get_packet_path(ByteView header) { return static_cast<PacketPath>(header[1]); }

}  // namespace alate
