#include "cluster/jobs/job_history.h"

#include <algorithm>

#include "cluster/storage/job_keys.h"

namespace alate {
namespace {

/// Nothing for a record of a later format.
std::optional<JobRecord> decode_summary(ByteView bytes) {
  try {
    JobRecord record = JobRecord::decode(bytes);
    record.inline_value.reset();
    record.inline_log.reset();
    return record;
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}

}  // namespace

JobHistory::JobHistory(Endpoint& endpoint, Catalog& catalog)
    : running_follower_(endpoint, catalog,
                        {.prefix = kRunningJobKeyPrefix,
                         .on_change = std::bind_front(&JobHistory::apply_running_change, this),
                         .on_listing_start =
                             [this] {
                               running_jobs_.clear();
                               is_running_listed_ = false;
                             },
                         .on_listing_end = [this] { is_running_listed_ = true; }}),
      ended_follower_(endpoint, catalog,
                      {.prefix = kFileKeyPrefix + get_job_file_key(JobFile::kOutcome, ""),
                       .on_change = std::bind_front(&JobHistory::apply_ended_change, this),
                       .on_listing_start =
                           [this] {
                             ended_jobs_.clear();
                             failed_keys_.clear();
                             keys_by_name_.clear();
                             is_ended_listed_ = false;
                           },
                       .on_listing_end = [this] { is_ended_listed_ = true; }}) {
  running_follower_.start_following();
  ended_follower_.start_following();
}

bool JobHistory::is_settled() const {
  return is_complete() || running_follower_.is_stalled() || ended_follower_.is_stalled();
}

void JobHistory::apply_running_change(const CatalogChange& change) {
  running_jobs_.erase(change.key);
  if (auto record = change.value ? decode_summary(*change.value) : std::nullopt)
    running_jobs_.emplace(change.key, std::move(*record));
}

void JobHistory::apply_ended_change(const CatalogChange& change) {
  if (const auto previous = keys_by_name_.extract(change.key)) {
    ended_jobs_.erase(previous.mapped());
    failed_keys_.erase(previous.mapped());
  }
  const auto file =
      change.value ? FileRecord::decode(*change.value, change.revision) : std::nullopt;
  std::optional<JobRecord> record = file ? decode_summary(file->metadata) : std::nullopt;
  if (!record) return;
  const EndKey key{record->end_time, change.revision, change.key};
  if (record->state != JobState::kReturned && record->state != JobState::kCancelled)
    failed_keys_.insert(key);
  ended_jobs_.emplace(key, std::move(*record));
  keys_by_name_.emplace(change.key, key);
}

std::vector<JobRecord> JobHistory::list_jobs(const std::vector<JobRecord>& statuses) const {
  std::map<std::string, JobRecord> running_jobs = running_jobs_;
  for (const JobRecord& status : statuses) {
    JobRecord& job = running_jobs[status.name];
    if (status.run_number >= job.run_number) job = status;
  }
  std::vector<JobRecord> jobs;
  for (auto& [name, job] : running_jobs) {
    if (!keys_by_name_.contains(name)) jobs.push_back(std::move(job));
  }
  std::ranges::stable_sort(jobs, std::greater(), &JobRecord::submit_time);
  auto ended = ended_jobs_.begin();
  for (size_t count = 0; ended != ended_jobs_.end() && count < kMaxEndedCount; ++count, ++ended)
    jobs.push_back(ended->second);
  if (ended == ended_jobs_.end()) return jobs;
  auto failed = failed_keys_.lower_bound(ended->first);
  for (size_t count = 0; failed != failed_keys_.end() && count < kMaxFailedCount; ++count, ++failed)
    jobs.push_back(ended_jobs_.at(*failed));
  return jobs;
}

}  // namespace alate
