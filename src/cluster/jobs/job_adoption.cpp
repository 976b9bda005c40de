#include "cluster/jobs/job_adoption.h"

#include "cluster/jobs/job_record.h"
#include "cluster/jobs/job_requests.h"
#include "cluster/jobs/job_store.h"
#include "cluster/storage/job_keys.h"

namespace alate {
namespace {

std::optional<JobRecord> try_decode_job(ByteView bytes) {
  try {
    return JobRecord::decode(bytes);
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}

std::optional<JobRecord> decode_running_job(const CatalogEntry& entry) {
  return entry.key.starts_with(kRunningJobKeyPrefix) ? try_decode_job(entry.value) : std::nullopt;
}

std::optional<JobRecord> decode_ended_job(const CatalogEntry& entry) {
  if (!entry.key.starts_with(kFileKeyPrefix + get_job_file_key(JobFile::kOutcome, "")))
    return std::nullopt;
  const std::optional<FileRecord> file = FileRecord::decode(entry.value, entry.revision);
  return file ? try_decode_job(file->metadata) : std::nullopt;
}

}  // namespace

bool is_superseded_job_entry(const FileRecord& outcome, const CatalogEntry& entry) {
  if (const auto running = decode_running_job(entry)) return running->submission_id == outcome.id;
  const std::optional<JobRecord> ended = decode_ended_job(entry);
  if (!ended || ended->state != JobState::kLost || ended->submission_id != outcome.id) return false;
  const std::optional<JobRecord> surviving = try_decode_job(outcome.metadata);
  return surviving && surviving->state != JobState::kLost;
}

bool refers_to_job_file(const FileRecord& outcome, const std::string& file_key) {
  const std::optional<JobRecord> job = try_decode_job(outcome.metadata);
  if (!job) return false;
  return (!job->inline_value && file_key == get_job_file_key(JobFile::kResult, job->name)) ||
         (!job->inline_log && file_key == get_job_file_key(JobFile::kLog, job->name));
}

void add_running_job_removal(CatalogTransaction& transaction, const CatalogEntry& entry) {
  const std::optional<JobRecord> job = decode_running_job(entry);
  if (!job) return;
  transaction.writes.push_back({entry.key, std::nullopt});
  add_running_job_file_removal(transaction, *job);
}

void notify_superseded_run(Endpoint& endpoint, const CatalogEntry& entry) {
  if (const auto job = decode_running_job(entry)) notify_runner(endpoint, job->run);
}

}  // namespace alate
