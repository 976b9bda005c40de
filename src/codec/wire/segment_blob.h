#pragma once

#include <memory>
#include <vector>

#include "base/blob_store.h"
#include "codec/segments/segment_instance.h"
#include "codec/wire/node_blob.h"
#include "codec/wire/wire_format.h"

namespace alate {

/// Where the objects of a segment start.
struct SegmentLayout {
  static constexpr size_t kChunkWordCount = BlobManifest::kChunkSize / sizeof(Value);

  explicit SegmentLayout(size_t word_count) : object_starts(word_count / 2) {}
  static SegmentLayout compute(std::span<const Value> words);
  /// Records the next object, which starts at `index`, and returns the index after it.
  size_t add_object(size_t index, Value first_word);

  std::vector<bool> object_starts;  ///< Per unit of two words.
  /// Per chunk, the index of its first word that is not within an earlier chunk's raw object.
  std::vector<size_t> chunk_scan_starts;
};

/// The blob of a primary segment instance.
class SegmentBlob : public NodeBlob {
 public:
  SegmentBlob(const SegmentInstance& segment, Content content, SegmentLayout layout)
      : NodeBlob(segment, std::move(content)), layout_(std::move(layout)) {}
  ~SegmentBlob() override { checkpoint_entry_count_ -= own_entry_count_; }

  bool is_object_start(uint64_t unit_index) const {
    return unit_index < layout_.object_starts.size() && layout_.object_starts[unit_index];
  }
  /// Whether trace() marks everything that the segment refers to.
  virtual bool has_import_table() const { return false; }
  void trace() const override;

  /// The segment of a bundle, or null; see segment_bundle.h.
  const SegmentInstance* get_checkpoint() const { return checkpoint_; }
  /// Keeps `bundle` alive, unless there is a checkpoint.
  void set_checkpoint(const SegmentInstance& bundle) const;
  /// The number of members and dependencies of all checkpoints on this node.
  static size_t get_checkpoint_entry_count() { return checkpoint_entry_count_; }
  /// Unless null, is called whenever that number has grown past a multiple of 1,024.
  static inline std::atomic<void (*)()> checkpoint_growth_listener = nullptr;

 protected:
  SegmentLayout layout_;

 private:
  static inline std::atomic<size_t> checkpoint_entry_count_ = 0;

  mutable std::atomic<const SegmentInstance*> checkpoint_ = nullptr;
  mutable size_t own_entry_count_ = 0;
};

inline bool has_format(const BlobManifest& manifest, BlobFormat format) {
  return manifest.head.starts_with(static_cast<char>(format));
}

/// The head and dependencies of `segment` in BlobFormat::kCompactSegment, without hashes.
NodeBlob::Content encode_compact_segment(const SegmentInstance& segment);
/// The inverse. The segment is kUnassigned and has no blob. Throws DecodeError.
SegmentInstance& decode_compact_segment(const NodeBlob::Content& content);
/// Gives the primary `segment` a blob of `content`, which has no body.
const NodeBlob& attach_head_blob(const SegmentInstance& segment, NodeBlob::Content content);

/// The SegmentInstance::id that the content of `segment` has on the node that created it.
uint64_t obtain_origin_id(const SegmentInstance& segment);

/// Gives the primary `segment` its blob. Prefer obtain_blob.
void encode_segment_blob(const SegmentInstance& segment);

/// Creates a kUnassigned segment from BlobFormat::kCompactSegment. Throws DecodeError.
const NodeBlob& decode_compact_segment_blob(NodeBlob::Content content);
/// Likewise from BlobFormat::kSegmentCopy.
const NodeBlob& decode_segment_copy_blob(NodeBlob::Content content);

}  // namespace alate
