#pragma once

#include <memory>

#include "base/ids.h"
#include "base/payload.h"
#include "base/time.h"

namespace alate {

/// Collects the verified chunks of one incoming blob. Not thread-safe.
class BlobAssembler {
 public:
  virtual ~BlobAssembler() = default;

  /// Chunks are written in index order, once each.
  virtual void write_chunk(size_t chunk_index, ByteView bytes) = 0;
  /// Appends a written chunk to `output`. Not allowed after the first call of advance_completion.
  virtual void read_chunk(size_t chunk_index, Bytes& output) const = 0;
  /// Does about a millisecond of the validation that follows the last chunk. Returns the blob when
  /// that is complete, and null until then. Throws DecodeError if the content is malformed.
  virtual BlobPtr advance_completion(const Dependencies& dependencies) = 0;
};

/// What the transfer protocol needs from the node's memory.
class BlobStore {
 public:
  virtual ~BlobStore() = default;

  /// Returns null if this node does not have the blob.
  virtual BlobPtr find_blob(const ContentHash& hash) = 0;
  /// Unlike find_blob, does not delay the blob's collection.
  virtual bool contains_blob(const ContentHash& hash) = 0;
  /// Whether a peer's pin on the blob may be what keeps it alive here, through a node-bound object.
  virtual bool may_be_in_cycle(const ContentHash& /*hash*/) { return false; }

  enum class Admission : uint8_t { kAccept, kWait, kRefuse };
  /// Whether there is memory for a blob that has waited `wait_time`. Only one with a body may wait.
  virtual Admission admit_blob(NodeId sender, const BlobManifest& manifest, Duration wait_time) = 0;
  /// Whether the body may be sent unrequested, so that the blob cannot wait.
  virtual bool may_push_body(const BlobManifest& /*manifest*/) { return true; }
  /// As admit_blob, for such a blob. Never returns kWait.
  virtual Admission admit_pushed_blob(NodeId sender) = 0;
  /// The size of the blobs pinned for `sender` above which it is asked to release them.
  virtual uint64_t get_pin_limit(NodeId sender) = 0;
  /// `manifest` must outlive the result. Throws DecodeError if it is malformed.
  virtual std::unique_ptr<BlobAssembler> begin_blob(NodeId sender, const ContentHash& hash,
                                                    const BlobManifest& manifest) = 0;

  /// Writes `reference` into a frame that is about to be sent to `destination`.
  virtual void write_reference(ByteWriter& writer, NodeId destination,
                               const BoundReference& reference) = 0;
  /// Throws DecodeError.
  virtual BoundReference read_reference(ByteReader& reader, NodeId source) = 0;
};

}  // namespace alate
