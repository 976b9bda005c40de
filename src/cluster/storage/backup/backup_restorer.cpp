#include "cluster/storage/backup/backup_restorer.h"

#include <algorithm>

#include "cluster/storage/backup/restore_fence.h"
#include "cluster/storage/job_keys.h"

namespace alate {
namespace {

constexpr size_t kMaxBatchBytes = kMaxTransactionBytes / 2;
constexpr uint64_t kMaxBatchUploadBytes = uint64_t{256} << 20;
/// The most conditions and writes that a record needs.
constexpr size_t kUploadKeyCount = 10;
constexpr size_t kInlineKeyCount = 2;

Failure make_conflict_failure() {
  return {FailureKind::kNodeDownNotApplied, "the catalog has changed"};
}

/// At least one, unless `records` is empty.
size_t count_batch_records(std::span<const RestoredRecord> records) {
  size_t key_count = 3;
  size_t byte_count = 0;
  uint64_t upload_bytes = 0;
  for (size_t index = 0; index < records.size(); ++index) {
    const auto* const file = std::get_if<FileRecord>(&records[index].value);
    key_count += file != nullptr ? kUploadKeyCount : kInlineKeyCount;
    upload_bytes += file != nullptr ? file->size : 0;
    byte_count += 3 * records[index].key.size() +
                  (file != nullptr ? file->encode() : std::get<Bytes>(records[index].value)).size();
    if (key_count > kMaxTransactionKeyCount || byte_count > kMaxBatchBytes ||
        upload_bytes > kMaxBatchUploadBytes)
      return std::max<size_t>(index, 1);
  }
  return records.size();
}

}  // namespace

void BackupRestorer::start_attempt() {
  if (plan_) return read_progress();
  archive_.list_files(
      kManifestDirectory,
      check_disk_result(get_attempt_end(), std::bind_front(&BackupRestorer::read_manifest, this)));
}

void BackupRestorer::read_manifest(const DiskResult& listing) {
  const std::optional<ManifestName> name = find_last_manifest(listing.entries);
  if (!name) return end_attempt(make_final_failure("the directory has no complete backup"));
  manifest_hash_ = name->hash;
  archive_.read_file(
      name->get_path(), name->hash,
      check_disk_result(get_attempt_end(), std::bind_front(&BackupRestorer::verify_files, this)));
}

void BackupRestorer::verify_files(const DiskResult& manifest_file) {
  const auto files = std::make_shared<std::vector<ArchivedFile>>();
  try {
    BackupManifest manifest = BackupManifest::decode(*manifest_file.content);
    *files = list_archived_files(manifest);
    summary_ = {manifest.revision, manifest.entries.size(), files->size()};
    plan_ = plan_restore(std::move(manifest));
  } catch (const DecodeError& error) {
    return end_attempt(
        make_final_failure(std::string("the backup is unreadable: ") + error.what()));
  }
  const auto verify_file = [this, files](size_t index, const CompletionCallback& on_done) {
    const ArchivedFile& file = (*files)[index];
    archive_.hash_file(get_archive_path(file.record), [&file, on_done](const DiskResult& result) {
      if (!result.failure && result.hash == file.record.hash) return on_done(std::nullopt);
      on_done(make_final_failure(
          "the backup of " + file.key + " is damaged: " +
          (result.failure ? result.failure->message
                          : get_archive_path(file.record) + " does not match its hash")));
    });
  };
  run_steps(std::vector<uint64_t>(files->size()), verify_file, [this](const auto& failure) {
    record_progress();
    failure ? end_attempt(failure) : read_progress();
  });
}

void BackupRestorer::read_progress() {
  context_.catalog.get_entry(RestoreProgress::kKey, [this](const CatalogResult& result) {
    if (result.failure) return end_attempt(make_catalog_failure("restore", *result.failure));
    const CatalogEntry& entry = result.entries.front();
    const RestoreProgress progress = RestoreProgress::decode(entry.value);
    const bool is_same_backup = progress.manifest_hash == manifest_hash_;
    progress_revision_ = entry.revision;
    if (progress.is_complete()) {
      if (has_started_ && is_same_backup) return end_attempt(std::nullopt);
      return check_emptiness(0, /*is_locked=*/false);
    }
    if (progress.record_count == 0) return check_emptiness(0, /*is_locked=*/true);
    if (!is_same_backup || progress.record_count > plan_->size()) {
      return end_attempt(make_final_failure(
          "the cluster has a part of another backup; finish that restore, or reset the cluster"));
    }
    has_started_ = true;
    next_index_ = progress.record_count;
    upload_batch();
  });
}

// The check without the lock leaves a cluster that is in use undisturbed. The one with it decides.
void BackupRestorer::check_emptiness(size_t prefix_index, bool is_locked) {
  if (prefix_index == kBackedUpPrefixes.size()) {
    if (!is_locked)
      return update_progress({manifest_hash_, 0}, [this] { check_emptiness(0, true); });
    has_started_ = true;
    next_index_ = 0;
    return upload_batch();
  }
  const auto check_page = [=, this](const CatalogResult& page) {
    if (page.failure) return end_attempt(make_catalog_failure("restore", *page.failure));
    const auto entry = std::ranges::find_if(page.entries, is_backed_up_key, &CatalogEntry::key);
    if (entry == page.entries.end()) return check_emptiness(prefix_index + 1, is_locked);
    const auto refuse_restore = [this, key = entry->key] {
      end_attempt(make_final_failure("the cluster is not empty: it has the record " + key));
    };
    if (is_locked) return update_progress({}, refuse_restore);
    refuse_restore();
  };
  context_.unfenced_catalog.list_entries({std::string(kBackedUpPrefixes[prefix_index])},
                                         check_page);
}

void BackupRestorer::update_progress(const RestoreProgress& progress,
                                     const std::function<void()>& on_committed) {
  context_.catalog.commit_transaction(
      progress.make_update(progress_revision_), [=, this](const CatalogResult& result) {
        if (result.failure) return end_attempt(make_catalog_failure("restore", *result.failure));
        if (!result.is_committed) return end_attempt(make_conflict_failure());
        progress_revision_ = result.revision;
        on_committed();
      });
}

void BackupRestorer::upload_batch() {
  const auto records = std::span(*plan_).subspan(next_index_);
  const auto uploads = std::make_shared<std::vector<UploadPtr>>(count_batch_records(records));
  std::vector<size_t> indexes;
  for (size_t index = 0; index < uploads->size(); ++index) {
    if (std::holds_alternative<FileRecord>(records[index].value)) indexes.push_back(index);
  }
  const auto upload_step = [=, this](size_t step_index, const CompletionCallback& on_done) {
    const size_t index = indexes[step_index];
    upload_file(std::get<FileRecord>(records[index].value), (*uploads)[index], on_done);
  };
  run_steps(std::vector<uint64_t>(indexes.size()), upload_step, [=, this](const auto& failure) {
    failure ? end_attempt(failure) : commit_batch(*uploads);
  });
}

void BackupRestorer::upload_file(const FileRecord& record, UploadPtr& upload,
                                 const CompletionCallback& on_done) {
  const auto store_upload = [this, &record, &upload,
                             on_done](const FileStore::WriteResult& result) {
    if (const auto* failure = std::get_if<Failure>(&result)) return on_done(*failure);
    record_progress();
    upload = std::get<UploadPtr>(result);
    upload->record.metadata = record.metadata;
    upload->record.first_revision = record.first_revision;
    on_done(std::nullopt);
  };
  archive_.read_file(get_archive_path(record), record.hash,
                     check_disk_result(on_done, [=, this, &record](const DiskResult& result) {
                       files_.write_file(record.user, result.content, store_upload);
                     }));
}

void BackupRestorer::commit_batch(const std::vector<UploadPtr>& uploads,
                                  const std::set<std::string>& existing_keys) {
  const size_t end_index = next_index_ + uploads.size();
  const bool is_last = end_index == plan_->size();
  CatalogTransaction transaction =
      RestoreProgress{manifest_hash_, is_last ? RestoreProgress::kCompleteCount : end_index}
          .make_update(progress_revision_);
  for (size_t index = 0; index < uploads.size(); ++index) {
    const RestoredRecord& record = (*plan_)[next_index_ + index];
    std::vector<std::string> keys{record.key};
    if (record.key.starts_with(kRunningJobKeyPrefix)) {
      const std::string name = record.key.substr(std::strlen(kRunningJobKeyPrefix));
      keys.push_back(kFileKeyPrefix + get_job_file_key(JobFile::kOutcome, name));
    }
    if (std::ranges::any_of(keys, [&](const auto& key) { return existing_keys.contains(key); }))
      continue;
    for (const std::string& key : keys) transaction.conditions.push_back({key});
    if (uploads[index]) {
      uploads[index]->add_commit(transaction, record.key.substr(std::strlen(kFileKeyPrefix)));
    } else {
      transaction.writes.push_back({record.key, std::get<Bytes>(record.value)});
    }
  }
  files_.commit_transaction(std::move(transaction), [=, this](const CatalogResult& result) {
    if (result.failure) return end_attempt(make_catalog_failure("restore", *result.failure));
    if (!result.is_committed) {
      std::set<std::string> keys = existing_keys;
      for (const CatalogEntry& entry : result.entries) {
        if (entry.exists() && is_backed_up_key(entry.key)) keys.insert(entry.key);
      }
      if (keys == existing_keys || result.entries.front().revision != progress_revision_)
        return end_attempt(make_conflict_failure());
      return commit_batch(uploads, keys);
    }
    for (const UploadPtr& upload : uploads) {
      summary_.copied_file_count += upload != nullptr;
      summary_.copied_bytes += upload ? upload->record.size : 0;
    }
    record_progress();
    next_index_ = end_index;
    progress_revision_ = result.revision;
    is_last ? end_attempt(std::nullopt) : upload_batch();
  });
}

}  // namespace alate
