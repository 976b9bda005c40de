#pragma once

#include <deque>

#include "cluster/services/shard_loader.h"
#include "cluster/services/shard_round.h"

namespace alate {

struct ShardSize {
  size_t key_count = 0;
  size_t byte_count = 0;
};

/// A shard that this node owns, or is taking over. It works in *rounds*, one at a time: it applies
/// the batches that have arrived, writes what they changed as one file, commits that, and replies.
///
/// 1. Between two rounds, its tables are exactly the committed ones.
/// 2. A commit requires that the records of the shard and of the service are unchanged, so a former
///    owner, an old handler and a dropped service commit nothing.
/// 3. Every reply waits for the commit of its round, even if no state has changed.
/// 4. If a round does not commit, the shard *closes*, which discards its tables. The senders then
///    resend their chunks, and whichever node gets them loads the shard again.
class OwnedShard : public std::enable_shared_from_this<OwnedShard> {
 public:
  using SnapshotCallback = std::function<void(const std::shared_ptr<const StateSnapshot>&)>;

  /// `on_closed` runs once, and may release this object.
  OwnedShard(const ServiceContext& context, ShardAddress address, std::function<void()> on_closed)
      : context_(context), address_(std::move(address)), on_closed_(std::move(on_closed)) {}

  /// `on_loaded` gets whether this node has taken the shard over.
  void load_shard(ShardLoader& loader, NodeId consenting_owner,
                  std::function<void(bool)> on_loaded);
  bool is_loaded() const { return shard_ != nullptr; }
  /// As of the last commit.
  ShardSize get_size() const { return size_; }
  /// Replies to every batch. `status` applies to those that cannot have been committed.
  void close_shard(ApplyStatus status, const std::string& reason);

  void add_batch(ApplyRequest batch, const Responder<ApplyRequest>& respond);
  /// Gives `on_done` committed states as of `min_commit_number` or later, or null if the shard
  /// closes first. It may run during the call.
  void read_snapshot(uint64_t min_commit_number, SnapshotCallback on_done);
  /// Call it about once a second.
  void handle_tick();
  /// Makes the shard check its records in the catalog, and close if one has changed.
  void request_verification();
  /// Of the last commit of this loaded shard, which required an unchanged service record.
  Revision get_shard_revision() const { return shard_->entries.shard_revision; }

 private:
  struct Batch {
    ApplyRequest request;
    Responder<ApplyRequest> respond;
    ApplyStatus status = ApplyStatus::kCommitted;
  };
  struct MergedFile {
    ShardFile file;
    UploadPtr upload;  // Null while it is being written.
  };

  /// Returns a function that calls `callback` unless the shard has closed.
  template <typename Callback>
  auto bind_while_open(Callback callback);

  void continue_work();
  Instant get_round_start_time() const;
  void start_round();
  void write_changes();
  void commit_round(const UploadPtr& upload);
  void finish_round(const CommitResult& result);
  void send_replies();
  void start_merge(uint64_t first_number);
  void take_snapshot();
  void update_charge();

  const ServiceContext& context_;
  const ShardAddress address_;
  std::function<void()> on_closed_;  // Null once it has closed.
  std::shared_ptr<LoadedShard> shard_;
  std::optional<ServiceFileWriter> writer_;
  StorageQuota::Charge charge_;
  ShardSize size_;

  std::deque<Batch> queued_batches_;
  size_t awaited_batch_count_ = 0;  // Of those.
  std::deque<Batch> round_batches_;
  std::shared_ptr<ShardRound> round_;
  bool is_busy_ = true;  // With the load, a round, or the encoding of a merged file or a snapshot.
  bool is_committing_ = false;
  bool has_written_replicas_ = false;  // In the last round.
  bool needs_verification_ = false;
  Instant round_start_time_;
  TimerId round_timer_;

  std::optional<MergedFile> merged_file_;
  Instant next_merge_time_;

  std::shared_ptr<const StateSnapshot> snapshot_;
  uint64_t snapshot_number_ = 0;
  Instant snapshot_use_time_;
  std::vector<SnapshotCallback> snapshot_callbacks_;
};

}  // namespace alate
