#include "codec/wire/segment_blob.h"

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

void encode_segment_blob(const SegmentInstance& segment) {
  const size_t factor = segment.get_kind() == SegmentKind::kTaskCapture ? kCaptureSizeFactor : 1;
  if (segment.is_in_traversal_order && segment.get_size() <= factor * kMaxCompactSegmentSize) {
    NodeBlob::Content content;
    ByteWriter(content.manifest.head).write_fixed(BlobFormat::kCompactSegment);
    GraphWriter(content.manifest.head, content.dependencies).write_segment(segment.get_words());
    if (content.manifest.head.size() <= factor * kMaxCompactEncodingSize) {
      content.compute_hashes(&segment);
      segment.attach_blob(std::make_unique<SegmentBlob>(
          segment, std::move(content), SegmentLayout::compute(segment.get_words())));
      return;
    }
  }
  encode_segment_image(segment);
}

const NodeBlob& decode_compact_segment_blob(NodeBlob::Content content) {
  ByteReader bytes(content.manifest.head);
  bytes.read_fixed<BlobFormat>();
  GraphReader reader(bytes, content.dependencies);
  const std::span<const Value> words = reader.read_objects();
  if (words.empty()) throw DecodeError("a segment is empty");
  const auto& segment = SegmentInstance::create(words, SegmentKind::kUnassigned);
  return segment.attach_blob(
      std::make_unique<SegmentBlob>(segment, std::move(content), SegmentLayout::compute(words)));
}

}  // namespace alate
