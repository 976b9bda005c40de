#pragma once

#include "codec/wire/segment_blob.h"

// Each store in a shared cell adds a segment, so a list may span thousands. A bundle carries their
// blobs, its members, in one blob. Each member keeps its hash, and so its identity on every node.
// The segment of a bundle is a vector of pointers into the members.
//
//   head   = BlobFormat, member count, member..., the vector as a member
//   member = head, count, blob index..., count, index in Dependencies::references...
//
// A blob index is twice the index of an earlier member, or one more than twice an index in
// Dependencies::blobs.
//
// About every 32nd segment of a chain owns a checkpoint: a bundle for its first object. A later
// bundle depends on that in place of the segment, so it repeats only the members above it.

namespace alate {

/// Returns the segment of a bundle for `objects`, whose segments satisfy is_in_cell_chain, or null
/// if the segments that they depend on are too many or too large. Throws as obtain_blob does.
const SegmentInstance* try_create_bundle(std::span<const Value> objects);

/// For BlobFormat::kSegmentBundle. Creates the members that this node lacks. Throws DecodeError.
const NodeBlob& decode_segment_bundle(NodeBlob::Content content);

}  // namespace alate
