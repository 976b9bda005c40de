#pragma once

#include <boost/intrusive/list_hook.hpp>
#include <vector>

#include "base/ids.h"
#include "base/payload.h"
#include "value/node_object.h"

namespace alate {

class SegmentInstance;

/// The blob of a Code or a segment, which owns it. A BlobPtr pins that owner.
class NodeBlob : public Blob, public boost::intrusive::list_base_hook<> {
 public:
  /// What every blob is constructed from. `hash` is that of `manifest`.
  struct Content {
    BlobManifest manifest;
    ContentHash hash;
    Dependencies dependencies;

    /// For content made on this node: fills in the dependency hashes and `hash`.
    void compute_hashes(const SegmentInstance* segment = nullptr);
  };

  NodeBlob(const NodeObject& owner, Content content);
  NodeBlob(const NodeBlob&) = delete;
  NodeBlob& operator=(const NodeBlob&) = delete;
  virtual ~NodeBlob();

  static const NodeBlob& from_pointer(const BlobPtr& blob) {
    return static_cast<const NodeBlob&>(*blob);
  }
  /// The oldest live published blob with `hash`, or null.
  static BlobPtr find_published(const ContentHash& hash);
  static bool is_published(const ContentHash& hash);
  /// Whether a published blob with `hash` reaches a node-bound object, and is either the content of
  /// a cell or so small that sending it again costs no round trip.
  static bool is_cycle_candidate(const ContentHash& hash);

  /// Call once the owner holds this blob.
  void publish();
  /// Marks the dependencies.
  virtual void trace() const;
  const NodeObject& get_owner() const { return owner_; }
  /// The owner, or null if that is a Code.
  const SegmentInstance* find_segment() const;

  /// The SegmentInstance::id of the segment on the node that made it, if that has an identity.
  /// Otherwise it is arbitrary, but the same on every node.
  uint64_t read_origin_id() const;

  void add_reference() const final { owner_.pin(); }
  void remove_reference() const final { owner_.unpin(); }
  const ContentHash& get_hash() const final { return hash_; }
  const BlobManifest& get_manifest() const final { return manifest_; }
  Dependencies get_dependencies() const final;
  void read_chunk(size_t /*chunk_index*/, Bytes& /*output*/) const override {}
  int64_t get_memory_size() const final { return owner_.get_memory_size(); }
  void set_stored(bool is_stored) const final;

  struct FirstReply {
    GlobalId cell_id;
    uint64_t index;
  };
  /// One per cell. For reply_segments.cpp, which has its lock.
  mutable std::vector<FirstReply> first_replies;

 private:
  const NodeObject& owner_;
  BlobManifest manifest_;
  ContentHash hash_;
  bool reaches_bound_object_ = false;
  mutable int storage_count_ = 0;
  std::vector<const NodeBlob*> blobs_;
  std::vector<Value> bound_objects_;
};

/// Returns the blob of a Code or a segment. On first use it encodes and hashes the owner and,
/// without recursion, its dependencies. Throws SchemeError if one cannot leave this node.
const NodeBlob& obtain_blob(const NodeObject& owner);

}  // namespace alate
