#pragma once

#include <atomic>
#include <memory>
#include <span>

#include "cluster/services/shard_requests.h"
#include "cluster/services/state_table.h"

namespace alate {

/// The requests of one commit. From ServiceHandler::apply_round() until its callback, one thread at
/// a time uses it and its table, without the node's lock.
class ShardRound {
 public:
  struct Chunk {
    NodeId sender;
    uint64_t sequence;
    RequestChunk content;
    std::optional<ChunkResult> result;
  };
  struct Request {
    ByteView key;
    ByteView body;
    Chunk* chunk;
  };

  /// Unless `may_grow`, no key may be added and no state may grow. The chunks must be well-formed.
  ShardRound(std::shared_ptr<StateTable> table, uint64_t commit_number, bool may_grow,
             std::vector<Chunk> chunks)
      : table_(std::move(table)),
        commit_number_(commit_number),
        may_grow_(may_grow),
        chunks_(std::move(chunks)) {}

  // For the handler, which completes each request in order, and then calls encode_changes().

  /// The first is the *current* one.
  std::span<const Request> get_remaining_requests();
  std::optional<ByteView> find_state(ByteView key) const { return table_->find_state(key); }
  /// Replaces the state of the current request's key. Returns false if it may not grow.
  [[nodiscard]] bool try_store_state(ByteView state);
  /// `result` is required for a call, and if the handler has raised.
  void complete_request(std::optional<ChunkResult> result = {});
  void encode_changes() { changes_ = table_->take_changes(); }

  // These are thread-safe.

  size_t get_completed_count() const { return completed_count_.load(std::memory_order_relaxed); }
  /// The handler may then stop, and need not call back.
  void cancel_round() { is_cancelled_ = true; }
  bool is_cancelled() const { return is_cancelled_; }

  // For the owner, afterwards.

  std::vector<Chunk>& get_chunks() { return chunks_; }
  const Bytes& get_changes() const { return changes_; }

 private:
  std::shared_ptr<StateTable> table_;
  uint64_t commit_number_;
  bool may_grow_;
  std::vector<Chunk> chunks_;
  std::vector<Request> requests_;  // Empty until the first get_remaining_requests().
  std::atomic<size_t> completed_count_ = 0;
  std::atomic<bool> is_cancelled_ = false;
  Bytes changes_;
};

}  // namespace alate
