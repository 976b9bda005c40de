#include "cluster/storage/file_index.h"

#include "base/log.h"

namespace alate {
namespace {

constexpr size_t kMaxAnnouncedRecordCount = 10'000;
constexpr char kBarrierKey[] = ".barrier";
constexpr std::chrono::seconds kMinCompactionInterval{30};
constexpr std::chrono::seconds kAdoptionRetryDelay{1};

}  // namespace

FileIndex::FileIndex(const StorageContext& context)
    : context_(context),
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
                        [this] { follower_.start_following(); });
}

CatalogTransaction FileIndex::make_barrier() {
  return {.writes = {{std::string(kFileKeyPrefix) + kBarrierKey, Bytes()}}};
}

std::optional<FileRecord> FileIndex::find_record(const std::string& key) const {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return std::nullopt;
  return FileRecord::decode(entry->second.encoded_record, entry->second.revision);
}

Bytes FileIndex::encode_marker(const std::string& key) const {
  const Revision revision = is_synchronized() ? get_revision() : 0;
  std::optional<FileRecord> record;
  const auto announced = announced_records_.find(key);
  if (announced != announced_records_.end() && announced->second.revision > get_revision()) {
    record = announced->second;
  } else if (is_synchronized() || follower_.is_stalled()) {
    record = find_record(key);
  }
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_varint(revision);
  if (record) record->write(writer);
  return bytes;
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

void FileIndex::apply_marker(const CatalogChange& marker, uint64_t cluster_id) {
  store_entry(marker);
  if (const auto entry = entries_.find(marker.key); entry != entries_.end()) {
    entry->second.needs_adoption = cluster_id != context_.host.get_cluster_id();
  }
}

void FileIndex::apply_change(const CatalogChange& change) {
  if (change.key == kBarrierKey) return;
  if (const auto found = entries_.find(change.key); found != entries_.end()) {
    Entry& entry = found->second;
    const bool is_first_report = std::exchange(entry.listing_number, listing_number_) == 0;
    if (!entry.needs_adoption && change.revision <= entry.revision) return;
    if (is_first_report && change.value && change.revision < entry.revision) {
      return adopt_record(change.key, change.revision);
    }
  }
  store_entry(change);
  if (context_.host.is_durable()) markers_.append_marker(change);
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
  usage.replica_bytes += sign * static_cast<int64_t>(record.size * record.replicas.size());
  if (usage.catalog_bytes == 0) usages_.erase(record.user);
}

void FileIndex::remove_if_unlisted(const std::string& key) {
  Entry& entry = entries_.at(key);
  if (is_listing_ || entry.listing_number == listing_number_) return;
  entry.listing_number = listing_number_;
  if (entry.needs_adoption) return adopt_record(key, kAbsentRevision);
  apply_change({key, std::nullopt, entry.revision + 1});
}

void FileIndex::adopt_record(const std::string& key, Revision catalog_revision) {
  const auto entry = entries_.find(key);
  if (entry == entries_.end() || !entry->second.needs_adoption) return;
  const std::string catalog_key = kFileKeyPrefix + key;
  const Bytes value = entry->second.encoded_record;
  ++adoption_count_;
  const auto handle_result = [=, this](const CatalogResult& result) {
    if (result.failure) {
      context_.endpoint.start_timer(kAdoptionRetryDelay, guard_.wrap([=, this] {
        --adoption_count_;
        adopt_record(key, catalog_revision);
      }));
      return;
    }
    --adoption_count_;
    if (result.is_committed) log_info("file_adopted", {{"key", key}});
    // The watch may already have reported this outcome, or a later one.
    if (!entries_.contains(key) || !entries_.at(key).needs_adoption) return;
    if (result.is_committed) return apply_change({key, value, result.revision});
    const CatalogEntry& current = result.entries.front();
    apply_change(
        {key, current.exists() ? std::optional(current.value) : std::nullopt, current.revision});
  };
  context_.catalog.commit_transaction(
      {{{catalog_key, catalog_revision}, {kTombstoneKeyPrefix + key}}, {{catalog_key, value}}},
      guard_.wrap(handle_result));
}

}  // namespace alate
