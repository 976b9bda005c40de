#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/router_id.h"
#include "base/time.h"

namespace alate {

/// Each lane has its own order.
enum class TransportLane : uint8_t {
  kNormal,
  kBulk,      ///< Never delays the normal lane.
  kPriority,  ///< For small frames. They wait only for about 0.4 s of a connection's data.
  /// Has no order, and bypasses the connection. A frame is dropped if it exceeds
  /// kMaxDatagramPayloadSize, or if no datagram passes directly to the destination's router.
  kDatagram,
};

inline constexpr size_t kMaxDatagramPayloadSize = 1180;

/// A frame is forwarded whole, so a sender should split large data into frames of about 64 KiB.
inline constexpr size_t kMaxFramePayloadSize = size_t{4} << 20;

/// A failure to listen, to read the secret or to reach the router. The message is for the user.
class NetworkError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct ReceivedFrame {
  NodeId source;
  TransportLane lane;
  ByteView payload;
};

/// Receives the events of Transport::poll(), on the calling thread and with no transport lock
/// held, so it may call every other Transport method.
class TransportHandler {
 public:
  virtual ~TransportHandler() = default;

  /// A group has at most this many frames, and ends with the frame that takes it past 64 KiB.
  static constexpr size_t kMaxGroupFrameCount = 32;

  /// Receives a group of consecutive frames, which are valid until the call returns.
  virtual void handle_frames(std::span<const ReceivedFrame> frames) = 0;

  /// Frames sent to the nodes of `router` (or kAllRouters) may have been lost, and a route to them
  /// exists again: retransmit now. It is a hint, so a channel also needs a retransmission timer.
  virtual void handle_route_reset(RouterId router) = 0;

  /// The router of `node` saw its OS process exit. Never false, but not always reported.
  virtual void handle_node_exit(NodeId node) = 0;

  /// Answers resolve_address(): `node` is a server at `address`. It may be this node.
  virtual void handle_address_resolved(const std::string& address, NodeId node) = 0;

  /// Answers resolve_address() with a `reason` for the user. `is_permanent` means that a retry
  /// cannot help: the secret or the wire version differs.
  virtual void handle_address_error(const std::string& address, const std::string& reason,
                                    bool is_permanent) = 0;
};

/// One node's access to the network: authenticated frames addressed by NodeId.
///
/// Frames to one node on one lane arrive in order, once. The exceptions are a broken connection,
/// a change of route, and more than 64 MiB queued for one connection; then frames may be lost or
/// reordered. There is no backpressure, so a channel must bound its unacknowledged bytes.
/// Connections are opened on demand, and frames for a client are relayed when necessary.
///
/// Every method is thread-safe, except that at most one thread may be in poll().
class Transport {
 public:
  virtual ~Transport() = default;

  /// The id of this incarnation. The transport chooses it, because it contains the RouterId.
  virtual NodeId get_node_id() const = 0;

  /// The HOST:PORT for membership to gossip. Empty for a client.
  virtual const std::string& get_address() const = 0;

  /// An offset for periodic traffic. It is equal for nodes whose frames a router can combine, and
  /// random otherwise, so that hundreds of clients on one machine do not all wake at once.
  virtual Duration get_tick_phase() const { return {}; }

  /// Whether small frames for many nodes cost less as datagrams.
  virtual bool prefers_datagrams() const { return false; }

  /// Records the gossiped address of a server. Repeated calls are cheap. A client connects to it.
  virtual void set_node_address(NodeId node, const std::string& address) = 0;

  /// Asks which node is at a --join or --connect address. An answer usually arrives within 5 s;
  /// the caller retries after an error or a timeout.
  virtual void resolve_address(const std::string& address) = 0;

  /// Queues a frame of `payload` followed by `payload_suffix`. Makes no system call. A router
  /// that batches may hold a frame that `is_deferrable` until its next batch or urgent frame.
  virtual void send_frame(NodeId destination, TransportLane lane, ByteView payload,
                          ByteView payload_suffix = {}, bool is_deferrable = false) = 0;

  /// Transmits the queued frames without blocking; poll() transmits what did not fit. Costs one
  /// atomic load when nothing is queued, and otherwise up to one system call per connection. If
  /// another thread is doing I/O, that thread transmits them instead.
  virtual void flush_frames() = 0;
  /// Like flush_frames(), but waits for a thread that is doing I/O, so the OS process may then end.
  virtual void flush_frames_synchronously() = 0;

  /// Flushes, waits up to `timeout` for an event or interrupt_poll(), and reports the events.
  /// Returns whether there were any; it may return early with none. A zero timeout never blocks.
  /// Under heavy load a short timeout is extended to the router's next batch.
  virtual bool poll(Duration timeout, TransportHandler& handler) = 0;

  /// For a thread beside the one that polls, wherever that one is stalled. Unless a poll has just
  /// read the input, it reads without blocking and calls `visit` with each new frame, which poll()
  /// still reports. `visit` may call only send_frame(). If there was I/O, or input awaits a poll,
  /// returns the time of the last poll.
  virtual std::optional<Instant> peek_frames(
      const std::function<void(const ReceivedFrame&)>& visit) = 0;

  /// Makes the current poll() return, or else the next one that would block.
  virtual void interrupt_poll() = 0;
};

}  // namespace alate
