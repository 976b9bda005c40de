#pragma once

#include <set>

#include "cluster/storage/backup/archive_operation.h"
#include "cluster/storage/recovery/adoption_registry.h"

namespace alate {

/// Makes an archive a copy of the cluster's records and files at one revision. A failure leaves the
/// previous backup whole.
///
/// First it commits a *hold*, which is a file with the id of an upload. Store leaders see changes
/// in order, and remove no replica while a hold exists. They remove a hold whose upload has ended.
/// If that was a mistake, a read fails, and another attempt copies only what the archive lacks.
class BackupWriter final : public ArchiveOperation {
 public:
  using ArchiveOperation::ArchiveOperation;

 private:
  void start_attempt() override;
  void check_last_manifest(const DiskResult& listing);
  void commit_hold();
  void check_adoptions(const std::shared_ptr<const BackupManifest>& manifest);
  void copy_files(const BackupManifest& manifest);
  void copy_file(const ArchivedFile& file, const CompletionCallback& on_done);
  void write_file(const std::string& path, const SharedBytes& content, const ContentHash& hash,
                  const CompletionCallback& on_done);
  void write_manifest(const SharedBytes& content);
  /// Keeps `kept_paths_` and `previous_paths_`.
  void remove_unlisted_files(const CompletionCallback& on_done);
  void remove_other_files(const std::string& directory, const CompletionCallback& on_done);
  void release_hold(const std::optional<Failure>& failure);
  CompletionCallback get_attempt_end() {
    return std::bind_front(&BackupWriter::release_hold, this);
  }

  CatalogHistory history_{context_};
  AdoptionRegistry adoptions_{context_, history_, files_.get_store_table()};
  bool are_stores_adopted_ = false;
  ManifestName manifest_name_;
  UploadPtr hold_;
  std::set<std::string> verified_paths_;
  std::set<std::string> kept_paths_;  // Those of this attempt's manifest.
  /// Those of the previous backup, until the copies start. Nothing if its manifest is unreadable.
  std::optional<std::set<std::string>> previous_paths_;
};

}  // namespace alate
