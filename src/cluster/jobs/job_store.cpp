#include "cluster/jobs/job_store.h"

#include <cstring>
#include <memory>
#include <utility>

#include "cluster/safeguards.h"
#include "cluster/storage/catalog_follower.h"

namespace alate {
namespace {

enum KeyIndex : uint8_t { kRunningKey, kEndedKey, kDroppedKey };

std::string get_record_key(KeyIndex index, const std::string& name) {
  if (index == kEndedKey) return kFileKeyPrefix + get_job_file_key(JobFile::kOutcome, name);
  return index == kDroppedKey ? get_dropped_job_key(name) : get_running_job_key(name);
}

/// Its conditions hold if `name` is unused. If they fail, the result has an entry per KeyIndex.
CatalogTransaction make_transaction(const std::string& name) {
  return {.conditions = {{get_record_key(kRunningKey, name)},
                         {get_record_key(kEndedKey, name)},
                         {get_record_key(kDroppedKey, name)}}};
}

Failure convert_failure(const CatalogFailure& failure) {
  using enum CatalogFailure::Kind;
  if (failure.kind == kNoSpace) return {FailureKind::kMemoryLimit, failure.message};
  return {
      failure.kind == kUnknown ? FailureKind::kNodeDownUnknown : FailureKind::kNodeDownNotApplied,
      failure.message};
}

JobEntry decode_entry(ByteView bytes, Revision revision) {
  try {
    return {.record = JobRecord::decode(bytes), .revision = revision};
  } catch (const DecodeError& error) {
    return {.failure = Failure{FailureKind::kNodeDownUnknown, error.what()}};
  }
}

Bytes encode_tombstone(const JobRecord& record) {
  Tombstone tombstone{.user = record.user};
  std::memcpy(tombstone.digest.data(), record.submission_id.data(), sizeof(record.submission_id));
  return tombstone.encode();
}

JobRecord decode_tombstone(ByteView bytes) {
  JobRecord record{.state = JobState::kDropped};
  if (const auto tombstone = Tombstone::decode(bytes))
    std::memcpy(record.submission_id.data(), tombstone->digest.data(),
                sizeof(record.submission_id));
  return record;
}

JobEntry decode_conflict(const CatalogResult& result) {
  if (result.failure) return {.failure = convert_failure(*result.failure)};
  if (result.is_committed) return {};
  for (const KeyIndex index : {kRunningKey, kEndedKey, kDroppedKey}) {
    const CatalogEntry& entry = result.entries.at(index);
    if (!entry.exists()) continue;
    if (index == kRunningKey) return decode_entry(entry.value, entry.revision);
    if (index == kDroppedKey)
      return {.record = decode_tombstone(entry.value), .revision = entry.revision};
    const std::optional<FileRecord> file = FileRecord::decode(entry.value, entry.revision);
    return decode_entry(file ? file->metadata : Bytes(), entry.revision);
  }
  return {};
}

void add_outcome(CatalogTransaction& transaction, const JobRecord& record,
                 const JobUploads& uploads) {
  const std::string& name = record.name;
  transaction.writes.push_back({get_record_key(kRunningKey, name), std::nullopt});
  const Upload outcome{
      {.id = record.submission_id, .user = record.user, .metadata = record.encode()}};
  outcome.add_commit(transaction, get_job_file_key(JobFile::kOutcome, name));
  if (uploads.value)
    uploads.value->add_commit(transaction, get_job_file_key(JobFile::kResult, name));
  if (uploads.log) uploads.log->add_commit(transaction, get_job_file_key(JobFile::kLog, name));
}

void add_checkpoint_removal(CatalogTransaction& transaction, const JobRecord& record) {
  if (record.checkpoint_number != 0 && is_enabled(Safeguard::kCheckpointRemoval))
    add_file_removal(transaction, get_checkpoint_file_key(record.name, record.checkpoint_number));
}

}  // namespace

void add_job_end(CatalogTransaction& transaction, const JobRecord& running, const JobRecord& ended,
                 const JobUploads& uploads) {
  add_outcome(transaction, ended, uploads);
  add_running_job_file_removal(transaction, running);
}

void add_running_job_file_removal(CatalogTransaction& transaction, const JobRecord& running) {
  if (!running.inline_value)
    add_file_removal(transaction, get_job_file_key(JobFile::kThunk, running.name));
  add_checkpoint_removal(transaction, running);
}

void JobStore::look_up_job(const std::string& name, const Callback& on_done) {
  catalog_.commit_transaction(make_transaction(name), [on_done](const CatalogResult& result) {
    JobEntry entry = decode_conflict(result);
    if (entry.failure && entry.failure->kind == FailureKind::kNodeDownUnknown)
      entry.failure->kind = FailureKind::kNodeDownNotApplied;
    on_done(entry);
  });
}

void JobStore::look_up_ended_job(const std::string& name, const Callback& on_done) {
  files_.read_file(get_job_file_key(JobFile::kOutcome, name), [on_done](const auto& result) {
    if (const auto* file = std::get_if<FileContent>(&result))
      return on_done(decode_entry(file->record.metadata, file->record.revision));
    on_done({.failure = Failure{FailureKind::kNodeDownNotApplied, "the catalog is unavailable"}});
  });
}

void JobStore::commit_record(const JobRecord& record, const JobEntry& expected,
                             const JobUploads& uploads, const Callback& on_done) {
  const std::string& name = record.name;
  const bool is_new = expected.revision == kAbsentRevision;
  CatalogTransaction transaction = is_new ? make_transaction(name) : CatalogTransaction();
  if (!is_new && is_enabled(Safeguard::kJobFence)) {
    const KeyIndex index = record.state == JobState::kDropped ? kEndedKey : kRunningKey;
    transaction.conditions.push_back({get_record_key(index, name), expected.revision});
  }
  if (record.state == JobState::kRunning) {
    transaction.writes.push_back({get_record_key(kRunningKey, name), record.encode()});
    if (uploads.value)
      uploads.value->add_commit(transaction, get_job_file_key(JobFile::kThunk, name));
    if (uploads.checkpoint) {
      uploads.checkpoint->add_commit(transaction,
                                     get_checkpoint_file_key(name, record.checkpoint_number));
    }
    if (expected.record && expected.record->checkpoint_number != record.checkpoint_number)
      add_checkpoint_removal(transaction, *expected.record);
  } else if (record.state == JobState::kDropped) {
    transaction.writes.push_back({get_record_key(kDroppedKey, name), encode_tombstone(record)});
    for (const JobFile file : {JobFile::kResult, JobFile::kLog, JobFile::kOutcome})
      add_file_removal(transaction, get_job_file_key(file, name));
  } else {
    add_job_end(transaction, expected.record.value(), record, uploads);
  }
  // If the record of a rerun without effects is lost, the job only runs once more.
  transaction.needs_second_disk = is_new || record.state != JobState::kRunning || record.is_claimed;
  files_.commit_transaction(std::move(transaction), [=, this](const CatalogResult& result) {
    if (!result.failure && result.is_committed)
      return on_done({.record = record, .revision = result.revision});
    if (result.failure || is_new) return on_done(decode_conflict(result));
    look_up_job(record.name, on_done);
  });
}

void JobStore::read_content(const JobRecord& record, JobFile file, const ContentCallback& on_done) {
  const bool is_checkpoint = file == JobFile::kCheckpoint;
  const auto& content = file == JobFile::kLog ? record.inline_log : record.inline_value;
  if (content && !is_checkpoint) return on_done(share_bytes(*content));
  files_.read_file(is_checkpoint ? get_checkpoint_file_key(record.name, record.checkpoint_number)
                                 : get_job_file_key(file, record.name),
                   [on_done](const FileStore::ReadResult& result) {
                     if (const auto* failure = std::get_if<Failure>(&result))
                       return on_done(*failure);
                     on_done(std::get<FileContent>(result).bytes);
                   });
}

void JobStore::visit_running_jobs(const Callback& visit, const CompletionCallback& on_done) {
  const auto visit_entry = [visit](const CatalogEntry& entry) {
    if (const JobEntry job = decode_entry(entry.value, entry.revision); job.record) visit(job);
  };
  visit_entries({kRunningJobKeyPrefix}, visit_entry, on_done);
}

// Running jobs come first, so that one that ends between the two listings is not missed.
void JobStore::list_names(const std::function<void(const NameList&)>& on_done) {
  const auto names = std::make_shared<std::set<std::string>>();
  const auto add_names = [=, this](const std::string& prefix,
                                   const std::function<void()>& on_added) {
    const auto add_name = [names, offset = prefix.size()](const CatalogEntry& entry) {
      names->insert(entry.key.substr(offset));
    };
    visit_entries({prefix}, add_name, [=](const std::optional<Failure>& failure) {
      failure ? on_done(*failure) : on_added();
    });
  };
  add_names(kRunningJobKeyPrefix, [=] {
    add_names(kFileKeyPrefix + get_job_file_key(JobFile::kOutcome, ""), [=] { on_done(names); });
  });
}

void JobStore::visit_entries(const CatalogRange& range,
                             const std::function<void(const CatalogEntry&)>& visit,
                             const CompletionCallback& on_done) {
  visit_catalog_entries(catalog_, range, visit, [on_done](const auto& failure) {
    on_done(failure ? std::optional(convert_failure(*failure)) : std::nullopt);
  });
}

}  // namespace alate
