#pragma once

#include "base/backoff.h"
#include "cluster/storage/backup/backup_archive.h"
#include "cluster/storage/files/file_store.h"

namespace alate {

/// What a backup and a restore share: attempts that repeat while the cluster has a fault, and steps
/// on many files. It must exist until its node stops.
class ArchiveOperation {
 public:
  using Callback = std::function<void(const std::variant<BackupSummary, Failure>&)>;

  /// An attempt that fails this long after the last progress ends the operation.
  static constexpr std::chrono::seconds kProgressTimeout{30};

  ArchiveOperation(const StorageContext& context, FileStore& files, Disk& archive)
      : context_(context), files_(files), archive_(archive) {}
  ArchiveOperation(const ArchiveOperation&) = delete;
  ArchiveOperation& operator=(const ArchiveOperation&) = delete;
  virtual ~ArchiveOperation() = default;

  void start_operation(Callback on_done);

 protected:
  using Step = std::function<void(size_t index, const CompletionCallback& on_done)>;

  virtual void start_attempt() = 0;
  /// Without a failure, the operation has succeeded.
  void end_attempt(const std::optional<Failure>& failure);
  void record_progress() { progress_time_ = context_.endpoint.get_now(); }

  /// Runs a step for each of `sizes`, which are the bytes that it holds, several at a time. No step
  /// starts after one has failed. A step must not end during its call.
  static void run_steps(std::vector<uint64_t> sizes, Step step, CompletionCallback on_done);
  /// A callback for `archive_` that passes a failure to `on_failure`.
  static Disk::Callback check_disk_result(CompletionCallback on_failure, Disk::Callback on_success);

  StorageContext context_;
  FileStore& files_;
  Disk& archive_;
  BackupSummary summary_;

 private:
  Callback on_done_;
  Instant progress_time_;
  size_t failure_count_ = 0;
  Backoff backoff_{{std::chrono::milliseconds(100), std::chrono::seconds(2)}};
};

}  // namespace alate
