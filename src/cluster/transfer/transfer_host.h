#pragma once

#include "base/bytes.h"
#include "base/content_hash.h"
#include "base/ids.h"
#include "base/time.h"
#include "cluster/safeguards.h"
#include "cluster/transfer/transfer_frames.h"

namespace alate {

/// What the transfer protocol needs from its node. No method calls back into the protocol.
class TransferHost {
 public:
  virtual ~TransferHost() = default;

  virtual Instant get_time() = 0;
  /// Sends `frame` reliably, in one order with the frames that carry payloads.
  virtual void send_ordered_frame(NodeId peer, ByteView frame) = 0;
  /// Sends `frame` reliably at low priority, in order with other bulk frames.
  virtual void send_bulk_frame(NodeId peer, ByteView frame) = 0;
  /// Requests a call of TransferReceiver::handle_timeout no later than `deadline`.
  virtual void request_timeout(Instant deadline) = 0;
  virtual bool is_on_same_machine(NodeId first, NodeId second) = 0;
  /// Whether other nodes may be told to fetch chunks from `node`. False for a client.
  virtual bool can_serve_chunks(NodeId node) = 0;
};

}  // namespace alate
