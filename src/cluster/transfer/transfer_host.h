#pragma once

#include "base/bytes.h"
#include "base/content_hash.h"
#include "base/ids.h"
#include "base/time.h"
#include "cluster/safeguards.h"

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

/// The first byte of each frame of the transfer protocol.
enum class TransferFrameKind : uint8_t {
  kDefine,   ///< Manifest, references, whether to answer, and for a body its source and rank.
  kSettled,  ///< Hash, and whether it is refused. Answers kDefine. A malformed blob is not refused.
  kRelease,  ///< Hashes that the sender will define again before it next uses them.
  kFetch,    ///< Hash, the requester's tree position, and a range of chunk indexes.
  kChunk,    ///< Hash, chunk index, bytes.
  kMissing,  ///< Hash. The answer to a kFetch that will not be served.
  kReclaim,  ///< Asks for a kRelease of every blob that no held frame needs.
};

/// Returns a frame that holds `kind` and `hash`, to which further fields may be appended.
inline Bytes make_transfer_frame(TransferFrameKind kind, const ContentHash& hash) {
  Bytes frame;
  ByteWriter writer(frame);
  writer.write_fixed(kind);
  writer.write_fixed(hash);
  return frame;
}

}  // namespace alate
