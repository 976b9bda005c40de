#pragma once

#include <deque>

#include "base/backoff.h"
#include "cluster/services/service_catalog.h"
#include "cluster/services/shard_requests.h"

namespace alate {

/// The commit that has confirmed a chunk.
struct ShardLocation {
  ShardAddress shard;
  NodeId owner = kNoNode;
  uint64_t commit_number = 0;
  uint64_t key_count = 0;
};

/// The other fields are meaningful only without `failure`.
struct ChunkOutcome {
  std::optional<Failure> failure;
  std::optional<ChunkResult> result;
  ShardLocation location;
};

/// The chunks that this node sends to one shard of the service with one name. It numbers them,
/// keeps them until their commit, and resends them to whichever node then owns the shard.
///
/// An *attempt* sends batches to one node. After a batch has failed, the next attempt starts once
/// all have been answered, so the stream knows whether any chunk may have been applied.
///
/// 1. Callbacks run in the order of their chunks. If one chunk fails, all later ones that have been
///    added fail with it.
/// 2. A chunk fails only if the service does not exist, its owner has forgotten the stream, or
///    every attempt has failed for Timing::service_outage_timeout.
class ShardStream {
 public:
  using Callback = std::function<void(const ChunkOutcome&)>;

  ShardStream(const ServiceContext& context, std::string name, uint8_t shard_index);

  /// `on_done` runs like a timer callback. Follow with send_batches().
  void add_chunk(RequestChunk chunk, Callback on_done) {
    chunks_.push_back({std::move(chunk), std::move(on_done)});
  }
  void send_batches();

  bool has_unconfirmed_request() const;
  /// Whether it has never sent a chunk, and has nothing pending. It may then be destroyed.
  bool is_unused() const { return sent_end_ == 0 && chunks_.empty() && !is_resolving_; }

 private:
  struct PendingChunk {
    RequestChunk content;
    Callback on_done;
  };

  uint64_t get_end_sequence() const { return first_unconfirmed_ + chunks_.size(); }
  /// Whether an unconfirmed chunk may have been applied, or may still be.
  bool is_uncertain() const { return first_unconfirmed_ < uncertain_end_; }

  void look_up_owner();
  void start_attempt(const ShardEntries& entries);
  NodeId select_target();
  void send_batch();
  void handle_reply(uint64_t first_sequence, size_t chunk_count, std::optional<ApplyReply> reply);
  void confirm_chunks(size_t chunk_count, ApplyReply reply);
  void retry_or_fail(const std::string& reason);
  /// With FailureKind::kNodeDownUnknown, a chunk that cannot have been applied says so.
  void fail_chunks(const Failure& failure);

  const ServiceContext& context_;
  ShardAddress address_;
  std::deque<PendingChunk> chunks_;
  uint64_t first_unconfirmed_ = 0;  // The sequence number of the first of `chunks_`.
  uint64_t sent_end_ = 0;           // No chunk from this one on has been sent.
  uint64_t uncertain_end_ = 0;
  uint64_t known_commit_number_ = 0;

  // The current attempt.
  NodeId owner_ = kNoNode;
  NodeId target_ = kNoNode;  // kNoNode if there is none.
  uint64_t next_sequence_ = 0;
  size_t batch_count_ = 0;  // Of those that are unanswered.
  size_t batch_bytes_ = 0;
  std::optional<ApplyReply> refusal_;  // The first. No more batches follow it.
  Instant last_answer_time_;

  bool is_resolving_ = false;  // A lookup, or the delay before one, is pending.
  NodeId failed_target_ = kNoNode;
  size_t detour_count_ = 0;  // Of the attempts in this outage that did not go to the owner.
  std::optional<Instant> outage_start_time_;
  Backoff retry_backoff_;
};

}  // namespace alate
