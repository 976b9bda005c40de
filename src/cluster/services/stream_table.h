#pragma once

#include <functional>
#include <map>

#include "cluster/services/shard_requests.h"

namespace alate {

/// What a shard keeps of the stream from one node incarnation. Part of the stored format.
struct StreamRecord {
  Varint next_sequence;
  Varint commit_number;                     ///< Of its last batch.
  std::map<uint64_t, ChunkResult> results;  ///< Those that the sender has not acknowledged.
};

/// Precedes the blocks in each file of a shard.
struct ShardFileHeader {
  bool has_all_streams = false;  ///< Otherwise it has those that the commit has changed.
  Varint forgotten_number;
  std::map<NodeId, StreamRecord> streams;
};

/// Decides which chunks a shard applies. It commits together with the states.
///
/// 1. A chunk is applied only as its stream's `next_sequence`, which never decreases.
/// 2. Each batch of a forgotten stream was in a commit up to `forgotten_number_`. So a sender that
///    knows of no such chunk up to there may start a stream, and any other is refused.
class StreamTable {
 public:
  struct Admission {
    ApplyStatus status;          ///< kCommitted if the batch is accepted.
    size_t first_new_index = 0;  ///< The caller must apply the chunks from this one on.
  };

  Admission admit_batch(const ApplyRequest& batch, uint64_t commit_number, Instant now);
  void add_result(NodeId sender, uint64_t sequence, ChunkResult result);
  /// Those of the chunks from `first_sequence` up to `end_sequence`.
  std::map<uint64_t, ChunkResult> list_results(NodeId sender, uint64_t first_sequence,
                                               uint64_t end_sequence) const;

  /// Forgets the streams that have had no batch since `time`, and the results of senders that
  /// satisfy `has_exited`.
  void forget_streams(Instant time, const std::function<bool(NodeId)>& has_exited);
  size_t get_stream_count() const { return streams_.size(); }

  /// Has the streams of the commits from `first_commit_number` on: all if that is zero.
  ShardFileHeader make_header(uint64_t first_commit_number) const;
  void load_header(ShardFileHeader header, Instant now);

 private:
  struct Stream {
    StreamRecord record;
    Instant last_use_time;
  };

  std::map<NodeId, Stream> streams_;
  uint64_t forgotten_number_ = 0;
};

}  // namespace alate
