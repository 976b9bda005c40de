#pragma once

#include "base/content_hash.h"
#include "cluster/service_frames.h"

namespace alate {

/// A node's position in the tree through which the chunks of a blob spread from `origin`.
struct TreePosition {
  NodeId origin = kNoNode;
  uint64_t rank = 0;
};

struct DefineBlobFrame {
  /// The manifest, the references as the BlobStore writes them, whether to answer, and for a blob
  /// with a body its source and rank.
  TrailingView definition;
};
/// Answers a DefineBlobFrame. A malformed blob is not refused.
struct BlobSettledFrame {
  ContentHash hash{};
  bool is_refused = false;
};
struct ReleaseBlobsFrame {
  TrailingList<ContentHash>
      hashes;  ///< The sender will define them again before it next uses them.
};
struct FetchChunksFrame {
  ContentHash hash{};
  TreePosition requester_position;
  Varint first_chunk_index;
  Varint end_chunk_index;
};
struct ChunkFrame {
  ContentHash hash{};
  Varint chunk_index;
  TrailingView bytes;
};
/// The answer to a FetchChunksFrame that will not be served.
struct BlobMissingFrame {
  ContentHash hash{};
};
/// Asks for the release of every blob that no held frame needs.
struct ReclaimBlobsFrame {};
/// Defines a blob whose dependencies are settled, together with its body. It gets no answer.
struct PushBlobFrame {
  TrailingView definition;  ///< The manifest, the references and the body.
};
using TransferFrames =
    ServiceFrames<ServiceId::kTransfer, DefineBlobFrame, BlobSettledFrame, ReleaseBlobsFrame,
                  FetchChunksFrame, ChunkFrame, BlobMissingFrame, ReclaimBlobsFrame, PushBlobFrame>;

}  // namespace alate
