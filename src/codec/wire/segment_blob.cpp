#include "codec/wire/segment_blob.h"

#include "codec/segments/capture_parts.h"
#include "codec/segments/object_directory.h"
#include "codec/wire/graph_reader.h"
#include "codec/wire/graph_writer.h"
#include "codec/wire/segment_image.h"
#include "value/error.h"

namespace alate {
namespace {

// A compact segment travels on the normal lane with no round trip, and is stored twice.
constexpr size_t kMaxCompactSegmentSize = size_t{512} << 10;
constexpr size_t kMaxCompactEncodingSize = size_t{192} << 10;
/// A capture is short-lived, and a job waits for it at every hop.
constexpr size_t kCaptureSizeFactor = 3;

using Naming = SegmentInstance::Naming;

Naming read_naming(const BlobManifest& manifest) {
  const auto naming =
      static_cast<Naming>(ByteReader(manifest.head).read_byte() >> kBlobFormatBitCount);
  if (naming > Naming::kExcerpt) throw DecodeError("a segment has an unknown naming");
  return naming;
}

void encode_segment_content(const SegmentInstance& segment, const Substitutions* substitutions) {
  const size_t factor = segment.get_kind() == SegmentKind::kTaskCapture ? kCaptureSizeFactor : 1;
  if (segment.is_in_traversal_order && segment.get_size() <= factor * kMaxCompactSegmentSize) {
    NodeBlob::Content content = encode_compact_segment(segment, substitutions);
    if (content.manifest.head.size() <= factor * kMaxCompactEncodingSize) {
      content.compute_hashes(&segment);
      attach_head_blob(segment, std::move(content));
      return;
    }
  }
  encode_segment_image(segment, substitutions);
}

/// Returns the blob that supplies the content of `segment`, or null if its own blob does. Equal
/// captures have distinct identities, but the same such blob.
BlobPtr obtain_content_blob(const SegmentInstance& segment, const Substitutions* substitutions) {
  if (segment.get_kind() != SegmentKind::kTaskCapture || !segment.has_identity ||
      !segment.is_in_traversal_order || segment.get_size() < kMinCapturePartSize ||
      segment.get_size() > kMaxSplitCaptureSize) {
    return nullptr;
  }
  auto& anonymous = SegmentInstance::allocate(segment.get_words().size(), segment.get_kind());
  segment.mark();
  relocate_objects(segment.get_words(), anonymous.get_incomplete_words().data());
  encode_segment_content(anonymous, substitutions);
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

void write_segment_format(Bytes& head, BlobFormat format, const SegmentInstance& segment) {
  ByteWriter(head).write_byte(static_cast<int>(format) | static_cast<int>(segment.naming)
                                                             << kBlobFormatBitCount);
}

SegmentKindSet get_resolved_kinds(const BlobManifest& manifest) {
  // A content that points to an unregistered one stays unregistered itself. If it
  // were resolved in place, the sender's pin on its blob would keep the representatives alive.
  if (read_naming(manifest) != Naming::kHash) return {SegmentKind::kDataset};
  return kDivisibleKinds;
}

void read_segment_naming(SegmentInstance& segment, const BlobManifest& manifest,
                         bool has_unregistered_content) {
  if (read_naming(manifest) == Naming::kExcerpt) check_name_table(segment.get_words());
  segment.naming = read_naming(manifest);
  segment.has_unresolved_pointer = has_unregistered_content && segment.naming != Naming::kHash;
}

NodeBlob::Content encode_compact_segment(const SegmentInstance& segment,
                                         const Substitutions* substitutions) {
  NodeBlob::Content content;
  write_segment_format(content.manifest.head, BlobFormat::kCompactSegment, segment);
  GraphWriter writer(content.manifest.head, content.dependencies);
  writer.set_substitutions(substitutions);
  writer.write_segment(segment.get_words());
  return content;
}

uint64_t obtain_origin_id(const SegmentInstance& segment) {
  const SegmentInstance& primary = segment.get_primary();
  return primary.has_identity ? primary.id : obtain_blob(primary).read_origin_id();
}

const NodeBlob* try_obtain_blob(const SegmentInstance& segment) {
  try {
    return &obtain_blob(segment);
  } catch (const SchemeError&) {
    return nullptr;
  }
}

const SegmentInstance& intern_segment(const SegmentInstance& segment) {
  const BlobPtr blob = NodeBlob::find_published(obtain_blob(segment).get_hash());
  return NodeBlob::from_pointer(blob).find_segment()->obtain_instance(segment.get_kind());
}

void encode_segment_blob(const SegmentInstance& segment, const Substitutions* substitutions) {
  if (segment.naming == Naming::kId) try_register_segment(segment);
  BlobPtr content_blob = obtain_content_blob(segment, substitutions);
  if (!content_blob) return encode_segment_content(segment, substitutions);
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
  if (original->get_size() > kMaxSplitCaptureSize) throw DecodeError("a segment copy is too large");
  return attach_head_blob(original->create_copy(SegmentKind::kUnassigned), std::move(content));
}

SegmentInstance& decode_compact_segment(const NodeBlob::Content& content) {
  ByteReader bytes(content.manifest.head);
  bytes.read_fixed<BlobFormat>();
  GraphReader reader(bytes, content.dependencies);
  const std::span<const Value> words = reader.read_objects();
  if (words.empty()) throw DecodeError("a segment is empty");
  reader.resolve_graph(kFalse, get_resolved_kinds(content.manifest));
  SegmentInstance& segment = SegmentInstance::create(words, SegmentKind::kUnassigned);
  read_segment_naming(segment, content.manifest, reader.has_unregistered_content());
  return segment;
}

const NodeBlob& decode_compact_segment_blob(NodeBlob::Content content) {
  const SegmentInstance& segment = decode_compact_segment(content);
  return attach_head_blob(segment, std::move(content));
}

}  // namespace alate
