#pragma once

#include <map>
#include <vector>

#include "cluster/request_service.h"
#include "cluster/services/service_records.h"

namespace alate {

enum class ChunkKind : uint8_t {
  kSends,
  kAwaitedSends,  ///< A process waits for their commit, so the owner does not delay it.
  kCall,          ///< One request, whose reply is the result.
};
constexpr ChunkKind get_last_enumerator(ChunkKind /*type*/) { return ChunkKind::kCall; }

/// Consecutive requests of one process to one shard. A chunk has one sequence number, and is part
/// of one commit. An empty chunk only waits for a commit.
struct RequestChunk {
  ChunkKind kind = ChunkKind::kSends;
  Bytes requests;  ///< Results of append_request().
};

inline void append_request(Bytes& requests, ByteView key, ByteView body) {
  ByteWriter writer(requests);
  writer.write_bytes(key);
  writer.write_bytes(body);
}

/// Calls `visit(key, body)` for each request. Throws DecodeError.
void visit_requests(ByteView requests, const auto& visit) {
  for (ByteReader reader(requests); !reader.is_at_end();) {
    const ByteView key = reader.read_bytes();
    visit(key, reader.read_bytes());
  }
}

/// The reply of a call, or what the handler first raised in a chunk. Part of the stored format.
struct ChunkResult {
  bool is_raised = false;
  Bytes value;
};

enum class ApplyStatus : uint8_t {
  kCommitted,
  kUnknown,  ///< The chunks may have been committed, or may still be.

  // This request has had no effect, although another one with the same chunks may have.
  kOutdated,     ///< The owner, the handler or the service has changed, or a chunk is missing.
  kUnavailable,  ///< This node cannot serve the shard.
  kForgotten,    ///< The shard may have forgotten the stream.
};
constexpr ApplyStatus get_last_enumerator(ApplyStatus /*type*/) { return ApplyStatus::kForgotten; }

struct ApplyReply {
  ApplyStatus status = ApplyStatus::kOutdated;
  std::string reason;  ///< For the user, unless the status is kCommitted.
  NodeId owner = kNoNode;
  Varint commit_number;
  Varint key_count;
  std::map<uint64_t, ChunkResult> results;  ///< By sequence number.
};

/// A batch of consecutive chunks of the stream from `sender` to `shard`.
struct ApplyRequest {
  static constexpr std::string_view kMethod = "service.apply";
  using Reply = ApplyReply;

  ShardAddress shard;
  NodeId sender = kNoNode;
  /// As the sender has read it. Another receiver forwards the request there, or takes over.
  NodeId owner = kNoNode;
  /// No chunk from `first_unconfirmed` on is part of this commit or an earlier one.
  Varint known_commit_number;
  /// Each earlier chunk is confirmed, or has failed and may no longer be applied.
  Varint first_unconfirmed;
  Varint first_sequence;
  std::vector<RequestChunk> chunks;
};

/// From the owner of `shard` to a better one. The reply says whether that has taken over.
struct AdoptShardRequest {
  static constexpr std::string_view kMethod = "service.adopt";
  using Reply = bool;

  ShardAddress shard;
};

}  // namespace alate
