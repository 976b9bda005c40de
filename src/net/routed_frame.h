#pragma once

#include <cstdint>
#include <optional>

#include "base/byte_queue.h"
#include "base/bytes.h"
#include "net/transport.h"

namespace alate {

/// Builds interoperate exactly when this is equal. Increment it on any change to a routed frame,
/// a cluster protocol, the value encoding or the bytecode; tests/golden pins them.
inline constexpr uint32_t kWireVersion = 14;

enum class RoutedKind : uint8_t {
  // Between routers.
  kHello,        ///< First on a connection. In every version its payload starts with the version.
  kLocate,       ///< Asks whether the receiver has a connection to the router of `destination`.
  kLocated,      ///< The sender has one to that of `source`. Payload: its address, if any.
  kRelayFailed,  ///< The sender no longer has one to that of `source`.
  // Between the two ends of a Connection.
  kFragment,         ///< The next bytes of a frame of this lane.
  kCheckpoint,       ///< Requests a kAcknowledgement.
  kAcknowledgement,  ///< Every byte before the oldest unanswered kCheckpoint has been read.
  // End to end.
  kData,
  kNodeExit,  ///< `source` has exited.
  // From a node to its router. The payload is an address.
  kSetAddress,  ///< It is the address of `destination`.
  kResolveAddress,
  kProbe,  ///< Has no payload. The router passes it to `destination`, if that is set.
  // From a router to its nodes.
  kRouteReset,       ///< For all nodes. `source` holds a RouterId.
  kNextBatch,        ///< `source` holds the Instant by which the next batch of frames is due.
  kAddressResolved,  ///< `source` is at the address in the payload.
  kAddressError,     ///< Payload: address, reason, whether it is permanent.
};

/// The wire form of a frame's header, little-endian.
struct [[gnu::packed]] RoutedHeader {
  uint32_t payload_size : 24;
  uint32_t kind : 5;
  uint32_t is_deferrable : 1;
  uint32_t lane : 2;
  NodeId source;
  NodeId destination;
};
static_assert(sizeof(RoutedHeader) == 20);

/// The unit that routers forward. It does not own its payload.
struct RoutedFrame {
  RoutedKind kind = RoutedKind::kData;
  TransportLane lane = TransportLane::kNormal;
  NodeId source = kNoNode;
  NodeId destination = kNoNode;
  ByteView payload;
  ByteView payload_suffix;  ///< Empty in a parsed frame.
  bool is_deferrable = false;
};

inline void append_frame(ByteQueue& queue, const RoutedFrame& frame) {
  const uint32_t payload_size = frame.payload.size() + frame.payload_suffix.size();
  const RoutedHeader header{payload_size,        static_cast<uint32_t>(frame.kind),
                            frame.is_deferrable, static_cast<uint32_t>(frame.lane),
                            frame.source,        frame.destination};
  char* output = queue.reserve(sizeof(header) + payload_size);
  std::memcpy(output, &header, sizeof(header));
  output += sizeof(header);
  output += frame.payload.copy(output, frame.payload.size());
  frame.payload_suffix.copy(output, frame.payload_suffix.size());
  queue.commit(sizeof(header) + payload_size);
}

/// Removes the first frame from `input`, or returns nothing if it is incomplete.
/// Throws DecodeError if it is too large.
inline std::optional<RoutedFrame> parse_frame(ByteView& input) {
  if (input.size() < sizeof(RoutedHeader)) return std::nullopt;
  const auto header = ByteReader(input).read_fixed<RoutedHeader>();
  const size_t payload_size = header.payload_size;
  if (payload_size > kMaxFramePayloadSize) throw DecodeError("a frame exceeds the maximum size");
  if (input.size() < sizeof(header) + payload_size) return std::nullopt;
  const ByteView payload(input.data() + sizeof(header), payload_size);
  input.remove_prefix(sizeof(header) + payload_size);
  return RoutedFrame{static_cast<RoutedKind>(header.kind),
                     static_cast<TransportLane>(header.lane),
                     header.source,
                     header.destination,
                     payload,
                     {},
                     header.is_deferrable != 0};
}

/// Calls `visit` on each complete frame of `queue`, and removes them. `visit` may not change it.
template <typename Visitor>
void consume_frames(ByteQueue& queue, const Visitor& visit) {
  ByteView remaining = queue.get_content();
  while (const std::optional<RoutedFrame> frame = parse_frame(remaining)) visit(*frame);
  queue.consume(queue.get_size() - remaining.size());
}

}  // namespace alate
