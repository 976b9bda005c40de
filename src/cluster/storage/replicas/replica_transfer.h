#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "cluster/storage/callback_guard.h"
#include "cluster/storage/files/file_record.h"
#include "cluster/storage/files/hedged_read.h"
#include "cluster/storage/storage_context.h"

namespace alate {

/// The content of a file as `node` has it: in an upload of its own, or on its store's disk.
struct ReplicaSource {
  NodeId node = kNoNode;
  UploadId upload_id{};
  uint64_t size = 0;
  ContentHash hash{};
  /// A read fails once the disk of `node` has not answered for this long.
  Duration timeout = std::chrono::seconds(60);
};

struct TransferFailure {
  enum class Kind : uint8_t {
    kNodeDown,
    kSourceStalled,
    kSourceDamaged,
    kNoSpace,
    kTargetDiskFailed
  };
  Kind kind = Kind::kNodeDown;
  std::string message;
};

/// Moves the content of files between nodes. The receiver pulls a few chunks at a time over the
/// bulk lane, so a slow disk slows the transfer instead of filling memory, and verifies the hash.
class ReplicaTransfer {
 public:
  using Callback = std::function<void(const std::optional<TransferFailure>&)>;
  using ContentCallback = std::function<void(const std::variant<SharedBytes, TransferFailure>&)>;

  explicit ReplicaTransfer(const StorageContext& context);

  /// Until the upload ends, this node serves `content`, if any, and reports the upload as active.
  void add_upload(const UploadId& id, SharedBytes content) { uploads_[id] = std::move(content); }
  /// Returns the function that ends the upload. It may outlive this object.
  std::function<void()> make_upload_remover(const UploadId& id);

  /// Makes `source` the synced replica `target_id` on this store's disk.
  void copy_to_disk(const ReplicaSource& source, const UploadId& target_id,
                    const Callback& on_done) {
    start_copy(source, target_id, on_done, {}, nullptr);
  }
  /// Has `target` run copy_to_disk() for an upload of this node, keeping its id. It fails once no
  /// copy to `target` has made progress for a minute, plus the time that a sync may take.
  void request_copy(NodeId target, const ReplicaSource& source, const Callback& on_done);
  /// The read ends early, with a failure, once `*is_cancelled` is true.
  ProgressCheck read_to_memory(const ReplicaSource& source,
                               std::shared_ptr<const bool> is_cancelled,
                               const ContentCallback& on_done);

 private:
  struct Download;
  /// When any of the copies of uploads between this node and one other last advanced. They share a
  /// link, so on a slow one each may wait long for its turn.
  using ProgressTime = std::shared_ptr<Instant>;
  using ProgressTimes = std::map<NodeId, std::weak_ptr<Instant>>;

  ProgressTime obtain_progress_time(ProgressTimes& times, NodeId node);
  void record_progress(const ProgressTimes& times, NodeId node) const;
  /// Calls `on_timeout` after `timeout` without progress, unless the result is cancelled first.
  std::shared_ptr<TimerId> start_progress_timer(const ProgressTime& progress_time, Duration timeout,
                                                const std::function<void()>& on_timeout,
                                                std::shared_ptr<TimerId> timer = nullptr);
  /// `content` is all of it, or is empty if it must be downloaded. `progress_time` may be null.
  void start_copy(const ReplicaSource& source, const UploadId& target_id, const Callback& on_done,
                  ByteView content, const ProgressTime& progress_time);

  ProgressCheck read_local_replica(const ReplicaSource& source, const ContentCallback& on_done);
  void request_chunks(const std::shared_ptr<Download>& download);
  void send_chunk(const UploadId& id, uint64_t offset, ReplyAddress address);
  TransferFailure make_node_down_failure(NodeId node) const;

  StorageContext context_;
  std::map<UploadId, SharedBytes> uploads_;
  ProgressTimes sending_times_;
  ProgressTimes receiving_times_;
  CallbackGuard guard_;
};

}  // namespace alate
