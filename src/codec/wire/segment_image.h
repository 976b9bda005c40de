#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "codec/wire/segment_blob.h"

// The body of a large segment's blob is an image of its words, followed by its import table. In the
// image, a pointer within the segment is a tagged offset, and each other pointer, pid and ref is a
// Marker with an index into that table. Any chunk can be computed from the segment alone, and is
// received at its final address, so neither side ever holds a second copy of the content.

namespace alate {

/// How many further threads share a pass over an image that nothing else can overlap with.
inline size_t count_helper_threads(size_t chunk_count) {
  constexpr size_t kChunksPerThread = 128;
  constexpr size_t kMaxThreadCount = 4;
  return std::clamp<size_t>(chunk_count / kChunksPerThread, 1, kMaxThreadCount) - 1;
}

struct ImportTable {
  boost::unordered_flat_map<Value, uint64_t> indexes;
  Bytes encoding;  ///< Of the values in index order.
};

class SegmentImageBlob final : public SegmentBlob {
 public:
  SegmentImageBlob(const SegmentInstance& segment, Content content, SegmentLayout layout,
                   ImportTable imports)
      : SegmentBlob(segment, std::move(content), std::move(layout)), imports_(std::move(imports)) {}

  void read_chunk(size_t chunk_index, Bytes& output) const override;
  void trace() const override;
  bool has_import_table() const override { return true; }

 private:
  ImportTable imports_;
};

/// Gives the primary `segment` a SegmentImageBlob.
void encode_segment_image(const SegmentInstance& segment, const Substitutions* substitutions);

}  // namespace alate
