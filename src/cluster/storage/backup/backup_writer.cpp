#include "cluster/storage/backup/backup_writer.h"

#include <fmt/ranges.h>

#include "cluster/services/service_records.h"
#include "cluster/storage/backup/catalog_snapshot.h"
#include "cluster/storage/backup/restore_fence.h"
#include "cluster/storage/job_keys.h"

namespace alate {
namespace {

std::string get_hold_key(const Upload& hold) {
  return kFileKeyPrefix + (kBackupHoldPrefix + format_upload_id(hold.record.id));
}

/// The manifest and its files, or nothing if this release cannot read it.
std::optional<std::set<std::string>> list_manifest_paths(const ManifestName& name,
                                                         ByteView content) try {
  std::set<std::string> paths{name.get_path()};
  for (const ArchivedFile& file : list_archived_files(BackupManifest::decode(content)))
    paths.insert(get_archive_path(file.record));
  return paths;
} catch (const DecodeError&) {
  return std::nullopt;
}

}  // namespace

void BackupWriter::start_attempt() {
  files_.begin_upload(share_bytes({}), [this](const FileStore::WriteResult& result) {
    if (const auto* failure = std::get_if<Failure>(&result)) return end_attempt(*failure);
    hold_ = std::get<UploadPtr>(result);
    archive_.list_files(
        kManifestDirectory,
        check_disk_result(get_attempt_end(),
                          std::bind_front(&BackupWriter::check_last_manifest, this)));
  });
}

void BackupWriter::check_last_manifest(const DiskResult& listing) {
  const uint64_t cluster_id = context_.host.get_cluster_id();
  if (cluster_id == 0)
    return release_hold(Failure{FailureKind::kNodeDownNotApplied, "the cluster's id is unknown"});
  const std::optional<ManifestName> last = find_last_manifest(listing.entries);
  if (last && last->cluster_id != cluster_id) {
    return release_hold(make_final_failure(
        "the directory has a backup of another cluster, or from before a recovery; use a new one"));
  }
  manifest_name_ = {last ? last->sequence_number + 1 : 1, cluster_id};
  previous_paths_.emplace();
  if (!last) return commit_hold();
  archive_.read_file(last->get_path(), last->hash, [this, last](const DiskResult& result) {
    previous_paths_ = result.failure ? std::nullopt : list_manifest_paths(*last, *result.content);
    commit_hold();
  });
}

void BackupWriter::commit_hold() {
  const auto read_snapshot = [this](const CatalogResult& result) {
    if (result.failure) return release_hold(make_catalog_failure("start", *result.failure));
    if (!result.is_committed)
      return release_hold(make_catalog_failure("start", RestoreFence::make_failure()));
    // It fails if a restore begins after that revision.
    read_catalog_snapshot(context_.remove_fence(), result.revision, [this](auto snapshot) {
      if (const auto* failure = std::get_if<Failure>(&snapshot)) return release_hold(*failure);
      check_adoptions(
          std::make_shared<BackupManifest>(std::get<BackupManifest>(std::move(snapshot))));
    });
  };
  context_.catalog.commit_transaction(
      {{{kRestoreLockKey}}, {{get_hold_key(*hold_), hold_->record.encode()}}}, read_snapshot);
}

// After a forced recovery, services and running jobs are not current until every store has
// followed.
void BackupWriter::check_adoptions(const std::shared_ptr<const BackupManifest>& manifest) {
  const auto has_prefix = [&](const std::string& prefix) {
    const auto entry = manifest->entries.lower_bound(prefix);
    return entry != manifest->entries.end() && entry->first.starts_with(prefix);
  };
  // A dropped service keeps its record, but has no files.
  const bool has_service = has_prefix(std::string(kFileKeyPrefix) + kServiceKeyPrefix);
  if (are_stores_adopted_ || (!has_service && !has_prefix(kRunningJobKeyPrefix)))
    return copy_files(*manifest);
  adoptions_.read_records([=, this](bool has_failed) {
    std::string reason = "the catalog is unavailable";
    if (const auto& machines = adoptions_.get_pending_machines(); !machines.empty()) {
      reason = fmt::format(
          "they may have changed before the recovery; start or decommission these machines: {}",
          fmt::join(machines, ", "));
    } else if (!has_failed) {
      are_stores_adopted_ = true;
      if (adoptions_.get_recovery_revision() == kAbsentRevision) return copy_files(*manifest);
      return commit_hold();  // The last adoption may have followed the snapshot.
    }
    release_hold(make_catalog_failure("back up the services and jobs", {.message = reason}));
  });
}

void BackupWriter::copy_files(const BackupManifest& manifest) {
  const auto files = std::make_shared<std::vector<ArchivedFile>>();
  try {
    *files = list_archived_files(manifest);
  } catch (const DecodeError& error) {
    return release_hold(make_final_failure(error.what()));
  }
  summary_.revision = manifest.revision;
  summary_.record_count = manifest.entries.size();
  summary_.file_count = files->size();
  kept_paths_.clear();
  std::erase_if(*files, [this](const ArchivedFile& file) {
    return verified_paths_.contains(*kept_paths_.insert(get_archive_path(file.record)).first);
  });
  const auto start_copies = [this, files, content = share_bytes(manifest.encode())](
                                const std::optional<Failure>& removal_failure) {
    if (removal_failure) return release_hold(removal_failure);
    previous_paths_.emplace();
    std::vector<uint64_t> sizes;
    for (const ArchivedFile& file : *files) sizes.push_back(file.record.size);
    run_steps(
        std::move(sizes),
        [this, files](size_t index, const auto& on_done) { copy_file((*files)[index], on_done); },
        [this, content](const std::optional<Failure>& failure) {
          failure ? release_hold(failure) : write_manifest(content);
        });
  };
  // What a failed backup has left may fill the disk.
  previous_paths_ ? remove_unlisted_files(start_copies) : start_copies(std::nullopt);
}

void BackupWriter::copy_file(const ArchivedFile& file, const CompletionCallback& on_done) {
  const std::string path = get_archive_path(file.record);
  const auto finish_file = [=, this](const std::optional<Failure>& failure) {
    if (!failure) verified_paths_.insert(path);
    on_done(failure);
  };
  const auto write_content = [=, this](const FileStore::ReadResult& result) {
    if (const auto* failure = std::get_if<Failure>(&result)) return on_done(*failure);
    ++summary_.copied_file_count;
    summary_.copied_bytes += file.record.size;
    write_file(path, std::get<FileContent>(result).bytes, file.record.hash, finish_file);
  };
  archive_.hash_file(path, [=, this](const DiskResult& result) {
    if (result.failure || result.hash != file.record.hash)
      return files_.read_content(file.key, file.record, write_content);
    record_progress();
    finish_file(std::nullopt);
  });
}

void BackupWriter::write_file(const std::string& path, const SharedBytes& content,
                              const ContentHash& hash, const CompletionCallback& on_done) {
  const auto commit_file = [=, this](const DiskResult&) {
    archive_.commit_file(path, hash, check_disk_result(on_done, [=, this](const DiskResult&) {
                           record_progress();
                           on_done(std::nullopt);
                         }));
  };
  archive_.write_chunk(path, 0, content, check_disk_result(on_done, commit_file));
}

void BackupWriter::write_manifest(const SharedBytes& content) {
  const auto remove_old_files = [this](const std::optional<Failure>& failure) {
    failure ? release_hold(failure) : remove_unlisted_files(get_attempt_end());
  };
  archive_.compute_hash(content, [=, this](const DiskResult& result) {
    manifest_name_.hash = result.hash;
    kept_paths_.insert(manifest_name_.get_path());
    write_file(manifest_name_.get_path(), content, result.hash, remove_old_files);
  });
}

// An older manifest goes before the files that only it lists.
void BackupWriter::remove_unlisted_files(const CompletionCallback& on_done) {
  remove_other_files(kManifestDirectory, [=, this](const std::optional<Failure>& failure) {
    failure ? on_done(failure) : remove_other_files(kArchiveFileDirectory, on_done);
  });
}

void BackupWriter::remove_other_files(const std::string& directory,
                                      const CompletionCallback& on_done) {
  archive_.list_files(
      directory, check_disk_result(on_done, [=, this](const DiskResult& listing) {
        std::vector<std::string> paths;
        for (const DiskEntry& entry : listing.entries) {
          if (kept_paths_.contains(entry.path) || previous_paths_.value().contains(entry.path))
            continue;
          paths.push_back(entry.path);
          verified_paths_.erase(entry.path);
        }
        const auto remove_file = [this,
                                  shared_paths = std::make_shared<std::vector<std::string>>(paths)](
                                     size_t index, const CompletionCallback& on_removed) {
          archive_.remove_file((*shared_paths)[index],
                               check_disk_result(on_removed, [=](const auto&) { on_removed({}); }));
        };
        run_steps(std::vector<uint64_t>(paths.size()), remove_file, on_done);
      }));
}

void BackupWriter::release_hold(const std::optional<Failure>& failure) {
  const UploadPtr hold = std::move(hold_);
  context_.catalog.commit_transaction(
      {.writes = {{get_hold_key(*hold), {}}, {get_upload_key(hold->record.id), {}}}},
      [this, failure](const CatalogResult&) { end_attempt(failure); });
}

}  // namespace alate
