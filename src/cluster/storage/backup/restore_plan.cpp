#include "cluster/storage/backup/restore_plan.h"

#include <algorithm>

#include "cluster/jobs/job_store.h"
#include "cluster/safeguards.h"
#include "cluster/storage/datasets/dataset_record.h"
#include "cluster/storage/retirement/retirement_record.h"

namespace alate {
namespace {

constexpr char kRestoredJobFailure[] =
    "it was running at the time of the restored backup, and may have had outside effects since; "
    "(idempotent thunk) allows a rerun";

/// Applies to `manifest` the end of each running job that may not run again.
void fail_running_jobs(BackupManifest& manifest) {
  CatalogTransaction transaction;
  for (const auto& [key, entry] : manifest.entries) {
    if (!key.starts_with(kRunningJobKeyPrefix)) continue;
    const JobRecord job = JobRecord::decode(entry.value);
    if (job.is_idempotent || !is_enabled(Safeguard::kRestoredJobFailure)) continue;
    add_job_end(transaction, job,
                make_ended_record(job, JobState::kLost, JobTime(), kRestoredJobFailure));
  }
  for (auto& [key, value] : transaction.writes) {
    manifest.entries.erase(key);
    if (value) manifest.entries[key] = {key, std::move(*value), manifest.revision};
  }
}

/// Calls `convert` on the position of `entry` in the order of first puts, and returns the value
/// with its result. The nodes of the former cluster are removed from a dataset.
std::variant<Bytes, FileRecord> convert_entry(const CatalogEntry& entry, auto&& convert) {
  if (entry.key.starts_with(get_tombstone_key(""))) {
    std::optional<Tombstone> tombstone = Tombstone::decode(entry.value);
    if (!tombstone) throw DecodeError("this release cannot read the record " + entry.key);
    tombstone->first_revision = convert(tombstone->first_revision);
    return tombstone->encode();
  }
  if (std::optional<RetirementRecord> retirement = RetirementRecord::decode(entry)) {
    retirement->max_first_revision = convert(retirement->max_first_revision);
    return retirement->encode();
  }
  if (!entry.key.starts_with(kFileKeyPrefix)) return entry.value;
  std::optional<FileRecord> file = FileRecord::decode(entry.value, entry.revision);
  if (!file) throw DecodeError("this release cannot read the record " + entry.key);
  if (entry.key.starts_with(get_dataset_key(""))) {
    ByteReader reader(file->metadata);
    DatasetMetadata metadata = DatasetMetadata::read(reader);
    metadata.extra_holders.clear();
    metadata.full_substitutes.clear();
    file->metadata = metadata.encode();
    file->first_revision = convert(file->first_revision);
  }
  if (file->is_inline()) return file->encode();
  return *file;
}

/// A record that makes the cluster act comes after the records that it acts on.
size_t get_stage(const std::string& key) {
  if (key.starts_with(kTombstoneKeyPrefix)) return 0;
  if (key.starts_with(get_retirement_key({})) ||
      key.starts_with(kFileKeyPrefix + get_job_file_key(JobFile::kOutcome, "")))
    return 2;
  return key.starts_with(kFileKeyPrefix) || key.starts_with("shard/") ? 1 : 3;
}

}  // namespace

std::vector<RestoredRecord> plan_restore(BackupManifest manifest) {
  std::erase_if(manifest.entries,
                [](const auto& entry) { return is_pending_retirement(entry.second); });
  fail_running_jobs(manifest);
  // Their ranks keep the order of the datasets, and precede every put of the new cluster.
  std::vector<Revision> positions;
  for (const auto& [key, entry] : manifest.entries)
    convert_entry(entry, [&](Revision position) { return positions.emplace_back(position); });
  std::ranges::sort(positions);
  const auto get_rank = [&](Revision position) -> Revision {
    return std::ranges::lower_bound(positions, position) - positions.begin() + 1;
  };
  std::array<std::vector<RestoredRecord>, 4> stages;
  for (const auto& [key, entry] : manifest.entries)
    stages.at(get_stage(key)).push_back({key, convert_entry(entry, get_rank)});
  std::vector<RestoredRecord> records;
  for (auto& stage : stages) std::ranges::move(stage, std::back_inserter(records));
  return records;
}

}  // namespace alate
