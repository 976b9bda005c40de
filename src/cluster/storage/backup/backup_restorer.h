#pragma once

#include <set>

#include "cluster/storage/backup/archive_operation.h"
#include "cluster/storage/backup/restore_fence.h"
#include "cluster/storage/backup/restore_plan.h"

namespace alate {

/// Fills an empty cluster from an archive, once all of its files have been verified.
///
/// The key `restore` has the manifest's hash and the count of restored records. Each transaction
/// advances it by compare-and-set, so each record is written once, whatever fails or runs beside
/// it. Until the last one, RestoreFence hides the records.
class BackupRestorer final : public ArchiveOperation {
 public:
  using ArchiveOperation::ArchiveOperation;

 private:
  void start_attempt() override;
  void read_manifest(const DiskResult& listing);
  void verify_files(const DiskResult& manifest_file);
  void read_progress();
  void check_emptiness(size_t prefix_index, bool is_locked);
  void update_progress(const RestoreProgress& progress, const std::function<void()>& on_committed);
  void upload_batch();
  void upload_file(const FileRecord& record, UploadPtr& upload, const CompletionCallback& on_done);
  /// `uploads` has an element for each record of the batch, which is null for an inline one.
  /// The catalog has `existing_keys`, which a forced recovery has adopted since the restore began.
  void commit_batch(const std::vector<UploadPtr>& uploads,
                    const std::set<std::string>& existing_keys = {});
  CompletionCallback get_attempt_end() {
    return [this](const std::optional<Failure>& failure) { end_attempt(failure); };
  }

  ContentHash manifest_hash_{};
  std::optional<std::vector<RestoredRecord>> plan_;
  /// Whether this operation has found the cluster empty or partly restored.
  bool has_started_ = false;
  size_t next_index_ = 0;
  Revision progress_revision_ = kAbsentRevision;
};

}  // namespace alate
