#pragma once

#include <functional>
#include <memory>
#include <string>

#include "net/transport.h"

namespace alate {

/// The first message on the router's Unix socket. The resources of a RingStream accompany it; if
/// there are none, the socket itself carries the frames.
struct AttachRequest {
  uint64_t wire_version = 0;
  NodeId node = kNoNode;
};

struct AttachedTransportOptions {
  NodeId node_id = kNoNode;  ///< From make_slot_node_id().
  std::string advertised_address;
  std::string router_socket_path;
  /// Off: sending frames through the socket saves 512 KiB per node, but costs more CPU per frame
  /// and cannot detect a paused router. Only for comparisons (journal/router.md).
  bool uses_socket_for_frames = false;

  // The nodes supervise their router. Both functions are optional and run inside poll() or
  // peek_frames().
  /// Called while nothing accepts connections on the socket.
  std::function<void()> on_router_missing;
  /// Called while the router reads no frames, with the time for which this node has seen that.
  std::function<void(Duration)> on_router_stalled;
};

/// Creates a transport that uses the machine's router process, and attaches again whenever that
/// process is replaced. Throws NetworkError if the first attempt fails.
std::unique_ptr<Transport> create_attached_transport(const AttachedTransportOptions& options);

}  // namespace alate
