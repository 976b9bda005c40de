#pragma once

#include <memory>
#include <vector>

#include "base/blob_store.h"
#include "codec/graph_copy.h"
#include "codec/wire/graph_writer.h"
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
  const SegmentLayout& get_layout() const { return layout_; }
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
  return !manifest.head.empty() && get_blob_format(manifest.head.front()) == format;
}

/// Appends the first byte of the head of a blob for the primary `segment`.
void write_segment_format(Bytes& head, BlobFormat format, const SegmentInstance& segment);
/// The kinds of the objects that are resolved when a segment with `manifest` is decoded; see
/// object_directory.h. Throws DecodeError.
SegmentKindSet get_resolved_kinds(const BlobManifest& manifest);
/// Completes the decoded `segment` with what the first byte of its head says. Throws DecodeError.
void read_segment_naming(SegmentInstance& segment, const BlobManifest& manifest,
                         bool has_unregistered_content);

/// The head and dependencies of `segment` in BlobFormat::kCompactSegment, without hashes.
NodeBlob::Content encode_compact_segment(const SegmentInstance& segment,
                                         const Substitutions* substitutions = nullptr);
/// The inverse. The segment is kUnassigned and has no blob. Throws DecodeError.
SegmentInstance& decode_compact_segment(const NodeBlob::Content& content);
/// Gives the primary `segment` a blob of `content`, which has no body.
const NodeBlob& attach_head_blob(const SegmentInstance& segment, NodeBlob::Content content);

/// The SegmentInstance::id that the content of `segment` has on the node that created it.
uint64_t obtain_origin_id(const SegmentInstance& segment);

/// Gives the primary `segment` its blob. Prefer obtain_blob.
void encode_segment_blob(const SegmentInstance& segment,
                         const Substitutions* substitutions = nullptr);

/// As obtain_blob, but returns null if `segment` reaches an object that cannot leave this node.
const NodeBlob* try_obtain_blob(const SegmentInstance& segment);

/// Returns the instance, of the kind of the new `segment`, that its hash names on this node: an
/// earlier one if there is one. Throws as obtain_blob does.
const SegmentInstance& intern_segment(const SegmentInstance& segment);

/// Creates a kUnassigned segment from BlobFormat::kCompactSegment. Throws DecodeError.
const NodeBlob& decode_compact_segment_blob(NodeBlob::Content content);
/// Likewise from BlobFormat::kSegmentCopy.
const NodeBlob& decode_segment_copy_blob(NodeBlob::Content content);

}  // namespace alate
