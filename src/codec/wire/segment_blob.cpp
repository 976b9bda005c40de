#include "codec/wire/segment_blob.h"

#include "codec/segments/capture_parts.h"
#include "codec/wire/graph_reader.h"
#include "codec/wire/graph_writer.h"
#include "codec/wire/segment_image.h"

namespace alate {
namespace {

// A compact segment travels on the normal lane with no round trip, and is stored twice.
constexpr size_t kMaxCompactSegmentSize = size_t{512} << 10;
constexpr size_t kMaxCompactEncodingSize = size_t{192} << 10;
/// A capture is short-lived, and a job waits for it at every hop.
constexpr size_t kCaptureSizeFactor = 3;

void encode_segment_content(const SegmentInstance& segment) {
  const size_t factor = segment.get_kind() == SegmentKind::kTaskCapture ? kCaptureSizeFactor : 1;
  if (segment.is_in_traversal_order && segment.get_size() <= factor * kMaxCompactSegmentSize) {
    NodeBlob::Content content = encode_compact_segment(segment);
    if (content.manifest.head.size() <= factor * kMaxCompactEncodingSize) {
      content.compute_hashes(&segment);
      attach_head_blob(segment, std::move(content));
      return;
    }
  }
  encode_segment_image(segment);
}

/// Returns the blob that supplies the content of `segment`, or null if its own blob does. Equal
/// captures have distinct identities, but the same such blob.
BlobPtr obtain_content_blob(const SegmentInstance& segment) {
  if (segment.get_original() != nullptr) return &obtain_blob(*segment.get_original());
  if (segment.get_kind() != SegmentKind::kTaskCapture || !segment.has_identity ||
      !segment.is_in_traversal_order || segment.get_size() < kMinCapturePartSize ||
      segment.get_size() > kMaxSplitCaptureSize) {
    return nullptr;
  }
  auto& anonymous = SegmentInstance::allocate(segment.get_words().size(), segment.get_kind());
  segment.mark();
  relocate_objects(segment.get_words(), anonymous.get_incomplete_words().data());
  encode_segment_content(anonymous);
  return NodeBlob::find_published(anonymous.get_attached_blob()->get_hash());
}

}  // namespace

SegmentLayout SegmentLayout::compute(std::span<const Value> words) {
  SegmentLayout layout(words.size());
  for (size_t index = 0; index < words.size();) index = layout.add_object(index, words[index]);
  return layout;
}

size_t SegmentLayout::add_object(size_t index, Value first_word) {
  object_starts[index / 2] = true;
  const size_t end_index = index + get_object_word_count(first_word);
  for (size_t start; (start = chunk_scan_starts.size() * kChunkWordCount) < end_index;) {
    const bool is_raw = first_word.is_header() && !Header(first_word).has_slots();
    chunk_scan_starts.push_back(is_raw && start > index ? end_index : start);
  }
  return end_index;
}

void SegmentBlob::trace() const {
  NodeBlob::trace();
  if (const SegmentInstance* bundle = checkpoint_) bundle->mark();
}

void SegmentBlob::set_checkpoint(const SegmentInstance& bundle) const {
  bundle.mark();
  const SegmentInstance* existing = nullptr;
  if (!checkpoint_.compare_exchange_strong(existing, &bundle)) return;
  const BlobManifest& manifest = bundle.get_attached_blob()->get_manifest();
  ByteReader head(manifest.head);
  head.read_fixed<BlobFormat>();
  own_entry_count_ = head.read_varint() + manifest.dependency_hashes.size();
  constexpr size_t kListenerInterval = 1024;
  const size_t previous_count = checkpoint_entry_count_.fetch_add(own_entry_count_);
  if (previous_count % kListenerInterval + own_entry_count_ < kListenerInterval) return;
  if (const auto listener = checkpoint_growth_listener.load()) listener();
}

const NodeBlob& attach_head_blob(const SegmentInstance& segment, NodeBlob::Content content) {
  return segment.attach_blob(std::make_unique<SegmentBlob>(
      segment, std::move(content), SegmentLayout::compute(segment.get_words())));
}

NodeBlob::Content encode_compact_segment(const SegmentInstance& segment) {
  NodeBlob::Content content;
  ByteWriter(content.manifest.head).write_fixed(BlobFormat::kCompactSegment);
  GraphWriter(content.manifest.head, content.dependencies).write_segment(segment.get_words());
  return content;
}

uint64_t obtain_origin_id(const SegmentInstance& segment) {
  const SegmentInstance& primary = segment.get_primary();
  return primary.has_identity ? primary.id : obtain_blob(primary).read_origin_id();
}

void encode_segment_blob(const SegmentInstance& segment) {
  BlobPtr content_blob = obtain_content_blob(segment);
  if (!content_blob) return encode_segment_content(segment);
  NodeBlob::Content content;
  ByteWriter(content.manifest.head).write_fixed(BlobFormat::kSegmentCopy);
  content.dependencies.blobs.push_back(std::move(content_blob));
  content.compute_hashes(&segment);
  attach_head_blob(segment, std::move(content));
}

const NodeBlob& decode_segment_copy_blob(NodeBlob::Content content) {
  const std::vector<BlobPtr>& blobs = content.dependencies.blobs;
  const SegmentInstance* original =
      blobs.size() == 1 ? NodeBlob::from_pointer(blobs.front()).find_segment() : nullptr;
  if (original == nullptr) throw DecodeError("a segment copy does not depend on one segment");
  if (original->get_size() > SegmentInstance::kMaxCopySize)
    throw DecodeError("a segment copy is too large");
  return attach_head_blob(original->create_copy(SegmentKind::kUnassigned), std::move(content));
}

SegmentInstance& decode_compact_segment(const NodeBlob::Content& content) {
  ByteReader bytes(content.manifest.head);
  bytes.read_fixed<BlobFormat>();
  GraphReader reader(bytes, content.dependencies);
  const std::span<const Value> words = reader.read_objects();
  if (words.empty()) throw DecodeError("a segment is empty");
  return SegmentInstance::create(words, SegmentKind::kUnassigned);
}

const NodeBlob& decode_compact_segment_blob(NodeBlob::Content content) {
  const SegmentInstance& segment = decode_compact_segment(content);
  return attach_head_blob(segment, std::move(content));
}

}  // namespace alate
