#pragma once

#include <array>
#include <boost/container/deque.hpp>
#include <cstdint>
#include <functional>
#include <memory>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/prefetch.h"
#include "base/time.h"
#include "cluster/channel/header_buffer.h"
#include "cluster/channel/packet_path.h"
#include "cluster/channel/stream.h"
#include "cluster/channel/urgency.h"
#include "cluster/safeguards.h"
#include "cluster/service.h"

namespace alate {

/// A receiver acknowledges at once after this many bytes, so that the window stays open.
inline constexpr size_t kAcknowledgementThreshold = 64 << 10;

/// Precedes a slice of one lane's stream. Every packet is also a heartbeat, an echo and an
/// acknowledgement for its lane, so a channel with traffic both ways sends nothing else.
struct PacketHeader {
  enum Flag : uint8_t {
    kBulk = 1,
    kRequestsReply = 2,
    kReportsGap = 4,      ///< Bytes from `received_offset` on are missing.
    kReleasesFrames = 8,  ///< No bounce follows this packet in the stream.
    kAnnouncesExit = 16,
    /// Only `echo_timestamp_ms` is valid. The sender's endpoint has not yet seen that packet.
    kIsStallNotice = 32,
    kIsUrgent = kUrgentPacketFlag,
  };

  uint8_t flags = 0;
  PacketPath path = PacketPath::kOrdered;
  uint64_t epoch = 0;
  uint64_t timestamp_ms = 0;       ///< On the sender's clock.
  uint64_t echo_timestamp_ms = 0;  ///< The latest timestamp that the sender received.
  uint64_t body_offset = 0;
  uint64_t received_offset = 0;
  uint64_t partial_size = 0;  ///< How many of the received bytes belong to an incomplete frame.

  bool is_stall_notice() const { return (flags & kIsStallNotice) != 0; }
  /// Only `timestamp_ms` is then valid, and a stall notice answers it.
  bool is_unordered_heartbeat() const {
    return path != PacketPath::kOrdered && (flags & kRequestsReply) != 0;
  }
  /// The answer to this packet.
  PacketHeader make_stall_notice() const {
    return {.flags = kIsStallNotice,
            .path = std::max(path, PacketPath::kPriority),
            .echo_timestamp_ms = timestamp_ms};
  }
  void write(HeaderBuffer& buffer) const;
  static PacketHeader read(ByteReader& reader);
};

/// Both directions of one lane.
struct LaneState {
  /// Something that waits for the acknowledgement of every byte below `end_offset`.
  template <typename T>
  struct Pending {
    uint64_t end_offset;
    T value;
  };
  struct Waiters {
    // Unlike std::deque, these allocate nothing while empty.
    boost::container::deque<Pending<std::shared_ptr<void>>> attachments;
    boost::container::deque<Pending<std::function<void(bool)>>> callbacks;
  };

  SendStream output;
  uint64_t received_offset = 0;
  uint64_t applied_offset = 0;   ///< The end of the last frame that a service has handled.
  uint64_t reported_offset = 0;  ///< The last `received_offset` that was sent to the peer.
  uint64_t release_barrier = 0;  ///< A packet that ends below this omits kReleasesFrames.
  uint64_t checked_offset = 0;   ///< The released offset of `output` at the last tick.
  uint64_t rewind_timestamp_ms = 0;
  uint8_t stalled_tick_count = 0;     ///< Consecutive ticks with retained bytes and no release.
  uint8_t unreported_tick_count = 0;  ///< Consecutive ticks with an acknowledgement pending.
  uint8_t pending_flags = 0;
  bool needs_packet = false;      ///< The next flush sends a packet, even an empty one.
  bool needs_connection = false;  ///< The next packet is no datagram.
  bool has_blocked_writer = false;
  Bytes partial_frame;
  uint64_t rejected_offset = 0;  ///< See EpochReceipt.
  /// Null until needed. A node's channels are seldom in the cache, so a plain message should touch
  /// few lines.
  std::unique_ptr<Waiters> waiters;

  Waiters& get_waiters() {
    if (waiters == nullptr) waiters = std::make_unique<Waiters>();
    return *waiters;
  }
  /// Drops the attachments and calls the callbacks that waited for bytes below `offset`.
  void release_waiters(uint64_t offset);
  bool is_idle() const {
    return output.get_retained_size() == 0 && reported_offset == received_offset;
  }
  void request_reply() {
    pending_flags |= PacketHeader::kRequestsReply;
    needs_packet = true;
  }
};

/// What remains of a channel that has been idle. Keeping it means that neither closing nor
/// reopening takes a handshake, and that a delayed packet of an ended epoch is still recognized.
struct DormantChannel {
  uint64_t epoch = 0;
  std::array<uint64_t, kLaneCount> sent_offsets{};
  std::array<uint64_t, kLaneCount> received_offsets{};
};

/// This node's state for one peer. Only Endpoint uses it.
///
/// The epoch is a counter that starts at zero for each pair of incarnations. Either side ends an
/// epoch by incrementing it, adopts any higher value that it sees, and drops packets with a lower.
struct alignas(64) Channel {
  Channel(NodeId peer_id, const DormantChannel& dormant);
  DormantChannel make_dormant() const;

  LaneState& get_lane(Lane lane) { return lanes[static_cast<size_t>(lane)]; }
  void prefetch_normal_lane() const { prefetch_bytes(this, sizeof(Channel) - sizeof(LaneState)); }
  bool is_idle() const { return lanes[0].is_idle() && (!has_used_bulk_lane || lanes[1].is_idle()); }
  /// Whether a failure of the peer must be detected.
  bool has_dependents() const {
    return (watch_count > 0 && is_enabled(Safeguard::kWatchHeartbeats)) ||
           lanes[0].output.get_retained_size() > 0 ||
           (has_used_bulk_lane && lanes[1].output.get_retained_size() > 0);
  }

  NodeId peer;
  uint64_t epoch;
  uint64_t peer_timestamp_ms = 0;
  uint64_t confirmed_timestamp_ms = 0;       ///< When the latest echoed packet was sent.
  uint64_t stall_timestamp_ms = 0;           ///< The same, for the peer's stall notices.
  Instant monitoring_start_time;             ///< Silence before this does not count.
  Instant connection_echo_time;              ///< When the connection last brought a newer echo.
  Instant late_datagram_time;                ///< When a tick last found a datagram late or lost.
  uint32_t min_round_trip_ms = 400;          ///< A longer one always counts as a queue.
  uint64_t datagram_timestamp_ms = 0;        ///< When the latest answered datagram was sent.
  uint64_t datagram_probe_timestamp_ms = 0;  ///< When a heartbeat was last sent as a datagram.
  uint32_t watch_count = 0;
  uint32_t deferrable_frame_count = 0;  ///< Sent since the last tick.
  uint8_t grace_tick_count = 0;         ///< The epoch does not time out in this many further ticks.
  bool is_monitored = false;
  bool is_heartbeat_overdue = false;
  uint8_t late_datagram_count = 0;  ///< Of such ticks, since the last long gap between two.
  bool is_link_congested = false;   ///< Until no echo is overdue.
  bool is_reported_down = false;
  bool is_dirty = false;    ///< In Endpoint's list for the next flush.
  bool is_batched = false;  ///< In Endpoint's list for the next batch.
  bool is_active = false;   ///< In Endpoint's list for the next tick.
  bool was_used = true;     ///< Since the last sweep for idle channels.
  bool has_sent_greeting = false;
  bool has_used_bulk_lane = false;
  bool has_failed_since_tick = false;
  bool has_extended_deadline = false;  ///< Once per silence, after this node itself was stalled.
  std::array<LaneState, kLaneCount> lanes;
};

}  // namespace alate
