#include "cluster/storage/files/file_index.h"

#include <algorithm>
#include <cstring>

#include "base/log.h"
#include "cluster/jobs/job_adoption.h"
#include "cluster/services/service_adopter.h"
#include "cluster/storage/datasets/dataset_record.h"
#include "cluster/storage/job_keys.h"
#include "cluster/storage/retirement/retirement_record.h"

namespace alate {
namespace {

constexpr size_t kMaxAnnouncedRecordCount = 10'000;
constexpr char kBarrierKey[] = ".barrier";
constexpr std::chrono::seconds kMinCompactionInterval{30};
constexpr std::chrono::seconds kAdoptionRetryDelay{1};

/// Files that one transaction commits.
struct FileGroup {
  std::vector<std::string> file_keys;  ///< The others exist only together with the first.
  /// Catalog keys that show that the name was dropped, or is in use without these files.
  std::vector<std::string> conflicting_keys;
};

/// A thunk or checkpoint is in no group, because the markers lack the record of its running job.
FileGroup get_file_group(const std::string& key) {
  for (const std::string_view prefix : kJobFilePrefixes) {
    if (!key.starts_with(prefix)) continue;
    const std::string name = key.substr(prefix.size());
    FileGroup group{.conflicting_keys = {get_running_job_key(name), get_dropped_job_key(name)}};
    for (const JobFile file : {JobFile::kOutcome, JobFile::kResult, JobFile::kLog})
      group.file_keys.push_back(get_job_file_key(file, name));
    return group;
  }
  FileGroup group{{key}, {kTombstoneKeyPrefix + key}};
  if (key.starts_with(kDatasetFilePrefix) && is_enabled(Safeguard::kRetirementOverride)) {
    const std::string name = key.substr(std::strlen(kDatasetFilePrefix));
    for (const std::string_view prefix : list_name_prefixes(name))
      group.conflicting_keys.push_back(get_retirement_key(prefix));
  }
  return group;
}

/// Encoding the record again makes its `first_revision` explicit. The catalog may still have the
/// names of a retirement that the former cluster had swept.
Bytes encode_adopted_record(const std::string& key, const FileRecord& marker) {
  Bytes value = marker.encode();
  std::optional<RetirementRecord> retirement =
      RetirementRecord::decode({kFileKeyPrefix + key, value});
  if (!retirement) return value;
  retirement->state = RetirementRecord::State::kSweeping;
  return retirement->encode();
}

bool is_job_outcome(const std::string& key) {
  return key.starts_with(get_job_file_key(JobFile::kOutcome, ""));
}

/// Whether the job's `outcome` may be adopted although `entry` of its FileGroup exists. A result or
/// a log has no outcome in the catalog if the recovery has removed a corrupt one.
bool allows_outcome(const FileRecord& outcome, const CatalogEntry& entry) {
  return !entry.exists() || is_superseded_job_entry(outcome, entry) ||
         (entry.key.starts_with(kFileKeyPrefix) &&
          refers_to_job_file(outcome, entry.key.substr(std::strlen(kFileKeyPrefix))));
}

}  // namespace

FileIndex::FileIndex(const StorageContext& context, const CatalogHistory& history,
                     ReplicaVerifier& verifier)
    : context_(context),
      history_(history),
      content_adopter_(context, verifier),
      service_adopter_(std::make_unique<ServiceAdopter>(context, history)),
      markers_(context.disk, context.host.get_cluster_id()),
      follower_(context.endpoint, context.catalog,
                {.prefix = kFileKeyPrefix,
                 .on_change = std::bind_front(&FileIndex::apply_change, this),
                 .on_listing_start =
                     [this] {
                       ++listing_number_;
                       is_listing_ = true;
                     },
                 .on_listing_end =
                     [this] {
                       is_listing_ = false;
                       removal_scan_.request_scan();
                     }}),
      removal_scan_(context.endpoint, entries_,
                    std::bind_front(&FileIndex::remove_if_unlisted, this)),
      compaction_scan_(
          context.endpoint, entries_,
          [this](const std::string& key) {
            const Entry& entry = entries_.at(key);
            markers_.append_marker({key, entry.encoded_record, entry.revision});
          },
          [this] { markers_.end_compaction(); }) {
  markers_.load_markers(std::bind_front(&FileIndex::apply_marker, this),
                        [this] { finish_loading(); });
}

FileIndex::~FileIndex() = default;

bool FileIndex::is_stalled() const {
  return follower_.is_stalled() || service_adopter_->is_stalled();
}

void FileIndex::finish_loading() {
  has_loaded_markers_ = true;
  if (markers_.is_incomplete()) marked_revision_ = 0;
  for (auto entry = entries_.lower_bound(std::string(ServiceAdopter::kFilePrefix));
       entry != entries_.end() && entry->first.starts_with(ServiceAdopter::kFilePrefix); ++entry) {
    const std::string& key = entry->first;
    if (entry->second.needs_adoption)
      service_adopter_->add_marker(key, find_record(key).value(), entry->second.marker_cluster_id);
  }
  // The listing replaces the markers whose keys the catalog has, perhaps for other content.
  service_adopter_->adopt_files([this] { follower_.start_following(); });
  for (const auto& answer_lookup : std::exchange(waiting_lookups_, {})) answer_lookup();
}

void FileIndex::release_entries() {
  has_loaded_markers_ = true;
  for (const auto& answer_lookup : std::exchange(waiting_lookups_, {})) answer_lookup();
  destroy_incrementally(context_.endpoint, std::move(entries_));
}

CatalogTransaction FileIndex::make_barrier() {
  return {.writes = {{std::string(kFileKeyPrefix) + kBarrierKey, Bytes()}}};
}

std::optional<FileRecord> FileIndex::find_record(const std::string& key) const {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return std::nullopt;
  return FileRecord::decode(entry->second.encoded_record, entry->second.revision);
}

void FileIndex::find_marker(const std::string& key,
                            const std::function<void(const MarkerReply&)>& on_done) {
  using enum MarkerReply::Freshness;
  if (!has_loaded_markers_)
    return waiting_lookups_.push_back([=, this] { find_marker(key, on_done); });
  MarkerReply reply{is_stalled() ? kOutdated : kUnchecked, marked_revision_, find_record(key)};
  if (is_synchronized()) {
    reply.freshness = context_.placement.may_be_outside_quorum() ? kOutdated : kCurrent;
    reply.revision = get_revision();
  }
  const auto announced = announced_records_.find(key);
  if (announced != announced_records_.end() && announced->second.revision > get_revision()) {
    reply.freshness = std::max(reply.freshness, kOutdated);
    reply.record = announced->second;
  }
  on_done(reply);
}

void FileIndex::add_announced_record(const std::string& key, FileRecord record) {
  if (record.revision > get_revision() && announced_records_.size() < kMaxAnnouncedRecordCount) {
    announced_records_[key] = std::move(record);
  }
}

void FileIndex::handle_tick() {
  std::erase_if(announced_records_,
                [this](const auto& entry) { return entry.second.revision <= get_revision(); });
  if (!context_.host.is_durable()) return;
  if (is_synchronized() && !markers_.is_incomplete() && !compaction_scan_.is_running() &&
      marked_revision_ < get_revision()) {
    marked_revision_ = get_revision();
    markers_.append_marker({kBarrierKey, std::nullopt, marked_revision_});
  }
  markers_.flush_markers();
  const Instant now = context_.endpoint.get_now();
  if (!is_synchronized() || compaction_scan_.is_running() || now < next_compaction_time_ ||
      !markers_.needs_compaction(byte_count_)) {
    return;
  }
  next_compaction_time_ = now + kMinCompactionInterval;
  markers_.begin_compaction();
  compaction_scan_.request_scan();
}

bool FileIndex::flush_markers() {
  if (!has_loaded_markers_ || !context_.host.is_durable()) return true;
  for (const auto& [key, record] : std::exchange(announced_records_, {})) {
    if (record.revision > get_revision())
      markers_.append_marker({key, record.encode(), record.revision});
  }
  markers_.flush_markers();
  return markers_.is_flushed();
}

void FileIndex::apply_marker(const CatalogChange& marker, uint64_t cluster_id) {
  has_former_markers_ |= cluster_id != context_.host.get_cluster_id();
  if (marker.key == kBarrierKey) {
    marked_revision_ = cluster_id == context_.host.get_cluster_id() ? marker.revision : 0;
    return;
  }
  store_entry(marker);
  if (const auto entry = entries_.find(marker.key); entry != entries_.end()) {
    entry->second.needs_adoption = cluster_id != context_.host.get_cluster_id();
    entry->second.marker_cluster_id = cluster_id;
  }
}

void FileIndex::apply_change(const CatalogChange& change) {
  if (change.key == kBarrierKey) return;
  // A pending retirement has no marker, and neither it nor its removal replaces a final one's.
  if (change.key.starts_with(kRetirementFilePrefix) &&
      (change.value
           ? is_pending_retirement({kFileKeyPrefix + change.key, *change.value, change.revision})
           : needs_adoption(change.key))) {
    return;
  }
  if (const auto found = entries_.find(change.key); found != entries_.end()) {
    Entry& entry = found->second;
    if (entry.needs_adoption && change.value && is_job_outcome(change.key) &&
        is_superseded_job_entry(find_record(change.key).value(),
                                {kFileKeyPrefix + change.key, *change.value, change.revision})) {
      return;  // adopt_file() replaces it.
    }
    entry.listing_number = listing_number_;
    // The revisions of two clusters are not comparable, and the catalog's record is confirmed.
    if (!entry.needs_adoption && change.revision <= entry.revision) return;
    if (entry.needs_adoption && change.value) {
      const FileRecord marker = find_record(change.key).value();
      if (content_adopter_.has_other_encoding(change.key, marker,
                                              FileRecord::decode(*change.value, change.revision))) {
        content_adoption_keys_.insert(change.key);
        context_.endpoint.start_timer(
            {}, guard_.wrap([this, key = change.key, marker] { adopt_content(key, marker); }));
      }
    }
  }
  store_entry(change);
  if (context_.host.is_durable() && !content_adoption_keys_.contains(change.key))
    markers_.append_marker(change);
}

void FileIndex::adopt_content(const std::string& key, const FileRecord& marker) {
  const auto handle_result = [=, this](bool is_complete) {
    if (!is_complete) {
      context_.endpoint.start_timer(kAdoptionRetryDelay,
                                    guard_.wrap([=, this] { adopt_content(key, marker); }));
      return;
    }
    content_adoption_keys_.erase(key);
    const std::optional<FileRecord> record = find_record(key);
    markers_.append_marker(record ? CatalogChange{key, record->encode(), record->revision}
                                  : CatalogChange{key, std::nullopt, get_revision()});
  };
  content_adopter_.adopt_content(key, marker, find_record(key), handle_result);
}

void FileIndex::store_entry(const CatalogChange& change) {
  std::optional<FileRecord> new_record;
  if (change.value) {
    new_record = FileRecord::decode(*change.value, change.revision);
    has_unreadable_record_ |= !new_record;
  }
  const std::optional<FileRecord> old_record = find_record(change.key);
  if (old_record) {
    add_usage(change.key, *old_record, -1);
    entries_.erase(change.key);
  }
  if (new_record) {
    entries_[change.key] = {*change.value, change.revision, listing_number_};
    add_usage(change.key, *new_record, 1);
  }
  for (const Listener& listener : listeners_) {
    listener(change.key, old_record ? &*old_record : nullptr, new_record ? &*new_record : nullptr);
  }
}

void FileIndex::add_usage(const std::string& key, const FileRecord& record, int64_t sign) {
  const int64_t catalog_bytes = sign * estimate_catalog_bytes(key, entries_.at(key).encoded_record);
  byte_count_ += catalog_bytes;
  UserUsage& usage = usages_[record.user];
  usage.catalog_bytes += catalog_bytes;
  for (const Replica& replica : record.replicas)
    usage.replica_bytes[replica.store] += sign * static_cast<int64_t>(record.size);
  if (usage.catalog_bytes == 0) usages_.erase(record.user);
}

void FileIndex::remove_if_unlisted(const std::string& key) {
  Entry& entry = entries_.at(key);
  if (is_listing_ || entry.listing_number == listing_number_) return;
  entry.listing_number = listing_number_;
  if (entry.needs_adoption && !key.starts_with(ServiceAdopter::kFilePrefix)) return adopt_file(key);
  apply_change({key, std::nullopt, entry.revision + 1});
}

bool FileIndex::needs_adoption(const std::string& key) const {
  const auto entry = entries_.find(key);
  return entry != entries_.end() && entry->second.needs_adoption;
}

bool FileIndex::allows_dataset(const std::string& key, const CatalogEntry& entry) const {
  if (!entry.exists()) return true;
  const DatasetRecordPtr record = DatasetRecord::decode_file(key, find_record(key).value());
  if (!record || !record->metadata.has_tombstone) return false;
  if (!entry.key.starts_with(kTombstoneKeyPrefix)) return false;
  const uint64_t cluster_id = entries_.at(key).marker_cluster_id;
  const NameVersion& put_version = record->metadata.version;
  const NameVersion drop_version = Tombstone::decode(entry.value).value_or(Tombstone()).version;
  if (put_version != drop_version) {
    if (put_version.includes_version(drop_version)) return true;
    if (!drop_version.includes_version(put_version))
      log_warning("dataset_put_conflicts_with_drop", {{"name", record->name}});
    return false;
  }
  // Both are from releases without versions.
  // The revision of a tombstone of a later cluster is not comparable with that of a marker.
  return entry.revision < std::min(record->file.revision, history_.get_end_revision(cluster_id));
}

void FileIndex::adopt_file(const std::string& key,
                           const std::vector<CatalogEntry>& expected_entries) {
  if (!needs_adoption(key)) return;
  FileGroup group = get_file_group(key);
  if (std::ranges::count(group.file_keys, key) == 0 || !needs_adoption(group.file_keys.front())) {
    // The recovery may have removed the corrupt record of a result or a log.
    const std::optional<FileRecord> outcome = find_record(group.file_keys.front());
    if (!outcome || !refers_to_job_file(*outcome, key))
      return apply_change({key, std::nullopt, entries_.at(key).revision + 1});
    group.file_keys = {key};
  }

  CatalogTransaction transaction;
  for (const std::string& file_key : group.file_keys) {
    transaction.conditions.push_back({kFileKeyPrefix + file_key});
    if (!needs_adoption(file_key)) continue;
    transaction.writes.push_back(
        {kFileKeyPrefix + file_key, encode_adopted_record(file_key, *find_record(file_key))});
  }
  for (const std::string& conflicting_key : group.conflicting_keys)
    transaction.conditions.push_back({conflicting_key});
  for (size_t index = 0; index < expected_entries.size(); ++index) {
    transaction.conditions.at(index).revision = expected_entries[index].revision;
    add_running_job_removal(transaction, expected_entries[index]);
    // Its check of the owners may have missed this dataset.
    if (index > 0 && is_pending_retirement(expected_entries[index]))
      transaction.writes.push_back({expected_entries[index].key, std::nullopt});
  }
  ++adoption_count_;
  const auto handle_result = [=, this](const CatalogResult& result) {
    if (result.failure ||
        (!result.is_committed && history_.get_start_revision() == kAbsentRevision)) {
      context_.endpoint.start_timer(kAdoptionRetryDelay, guard_.wrap([=, this] {
        adopt_file(key);
        --adoption_count_;
      }));
      return;
    }
    const std::string& first_key = group.file_keys.front();
    const auto allows_file = [&](const CatalogEntry& entry) {
      if (is_pending_retirement(entry)) return true;
      return is_job_outcome(first_key) ? allows_outcome(*find_record(first_key), entry)
                                       : allows_dataset(first_key, entry);
    };
    if (result.is_committed) {
      log_info("file_adopted", {{"key", key}});
      for (const CatalogEntry& entry : expected_entries)
        notify_superseded_run(context_.endpoint, entry);
    } else if (needs_adoption(first_key) && std::ranges::all_of(result.entries, allows_file)) {
      adopt_file(first_key, result.entries);
      --adoption_count_;
      return;
    }
    for (size_t index = 0; index < group.file_keys.size(); ++index) {
      const std::string& file_key = group.file_keys[index];
      // The watch may already have reported this outcome, or a later one.
      if (!needs_adoption(file_key)) continue;
      if (result.is_committed) {
        apply_change(
            {file_key, encode_adopted_record(file_key, *find_record(file_key)), result.revision});
      } else {
        const CatalogEntry& current = result.entries[index];
        apply_change({file_key, current.exists() ? std::optional(current.value) : std::nullopt,
                      current.revision});
      }
    }
    --adoption_count_;
  };
  context_.catalog.commit_transaction(std::move(transaction), guard_.wrap(handle_result));
}

}  // namespace alate
