#include "cluster/services/service_adopter.h"

#include <algorithm>
#include <ranges>

#include "base/completion_barrier.h"
#include "base/log.h"
#include "cluster/safeguards.h"
#include "cluster/storage/catalog_follower.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kRetryDelay{100};
/// Each commit changes a record of the first two, on which an adoption is conditional. So they are
/// listed before the files.
constexpr std::array kListedPrefixes{kServiceKeyPrefix, "shard/", "file/service/"};

template <typename Map>
auto select_prefix(const Map& map, const std::string& prefix) {
  return std::ranges::subrange(map.lower_bound(prefix), map.lower_bound(prefix + '\xFF'));
}

/// Returns the default record if `entry` is absent, and nothing if it has a later format.
template <typename Record>
std::optional<Record> try_decode_entry(const CatalogEntry& entry) {
  return entry.exists() ? try_decode_service_record<Record>(entry.value) : Record();
}

/// The bits of a handler id below its count of changes.
constexpr int kRandomBitCount = 32;

/// The count wraps around, because earlier releases have drawn the whole id at random.
bool is_later_change(const ServiceRecord& service, const ServiceRecord& other) {
  return static_cast<int32_t>((service.handler_id >> kRandomBitCount) -
                              (other.handler_id >> kRandomBitCount)) > 0;
}

/// An adopted start or upgrade writes it, together with the service's record.
std::string get_adoption_key(const ServiceRecord& service) {
  return get_shard_key_prefix(service.id) + "adoption";
}

ShardLog make_log(const std::map<std::string, FileRecord>& records) {
  std::vector<ShardFile> files;
  for (const auto& [key, record] : records) {
    if (const auto file = ShardFile::parse_name(key.substr(key.rfind('/') + 1)))
      files.push_back(*file);
  }
  return ShardLog(std::move(files));
}

}  // namespace

uint64_t make_next_handler_id(uint64_t handler_id, uint64_t random_bits) {
  return ((handler_id >> kRandomBitCount) + 1) << kRandomBitCount | random_bits >> kRandomBitCount;
}

void ServiceAdopter::add_marker(const std::string& key, const FileRecord& record,
                                uint64_t cluster_id) {
  markers_[kFileKeyPrefix + key] = {record, cluster_id};
  std::optional<ServiceRecord> service = parse_handler_key(key);
  if (!service || record.metadata.empty()) return;  // Earlier releases stored no name there.
  service->user = record.user;
  const auto [entry, is_new] = definitions_.try_emplace(get_service_key(record.metadata));
  if (is_new || is_later_change(*service, entry->second.service))
    entry->second = {*service, cluster_id};
}

void ServiceAdopter::adopt_files(std::function<void()> on_done) {
  if (markers_.empty()) return on_done();
  on_done_ = std::move(on_done);
  read_entries(0);
}

void ServiceAdopter::schedule_retry() {
  context_.endpoint.start_timer(kRetryDelay, guard_.wrap([this] { read_entries(0); }));
}

void ServiceAdopter::read_entries(size_t prefix_index) {
  if (prefix_index == 0) entries_.clear();
  if (prefix_index == kListedPrefixes.size())
    return history_.get_start_revision() == kAbsentRevision ? schedule_retry() : commit_adoptions();
  visit_catalog_entries(
      context_.catalog, {kListedPrefixes[prefix_index]},
      guard_.wrap([this](const CatalogEntry& entry) { entries_[entry.key] = entry; }),
      guard_.wrap([=, this](const std::optional<CatalogFailure>& failure) {
        is_stalled_ = failure.has_value();
        failure ? schedule_retry() : read_entries(prefix_index + 1);
      }));
}

CatalogEntry ServiceAdopter::get_entry(const std::string& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? CatalogEntry{key} : entry->second;
}

void ServiceAdopter::commit_adoptions() {
  std::vector<CatalogTransaction> transactions;
  for (const auto& [key, definition] : definitions_) {
    CatalogTransaction transaction = plan_change(get_entry(key), definition);
    if (!transaction.writes.empty()) transactions.push_back(std::move(transaction));
  }
  plan_removals(transactions);
  const bool has_changes = !transactions.empty();
  for (const auto& [key, entry] : select_prefix(entries_, kServiceKeyPrefix)) {
    const auto service = try_decode_entry<ServiceRecord>(entry);
    if (has_changes || !service || service->state != ServiceState::kLive) continue;
    const auto add_transaction = [&, &entry = entry](CatalogTransaction transaction) {
      transaction.conditions.push_back({entry.key, entry.revision});
      if (!transaction.writes.empty()) transactions.push_back(std::move(transaction));
    };
    add_transaction(plan_definition(*service));
    for (uint8_t index = 0; index < kShardCount; ++index)
      add_transaction(plan_shard({.service_id = service->id, .index = index}));
  }
  if (transactions.empty()) {
    markers_.clear();
    entries_.clear();
    return std::exchange(on_done_, nullptr)();
  }
  // The next listing shows what remains.
  const auto arrive = make_completion_barrier(transactions.size(), [this] { schedule_retry(); });
  for (const CatalogTransaction& transaction : transactions) {
    context_.catalog.commit_transaction(
        transaction,
        guard_.wrap([arrive, write = transaction.writes.front()](const CatalogResult& result) {
          if (result.is_committed && write.value)
            log_info("file_adopted", {{"key", write.key.substr(std::strlen(kFileKeyPrefix))}});
          arrive();
        }));
  }
}

CatalogTransaction ServiceAdopter::plan_change(const CatalogEntry& entry,
                                               const Definition& definition) {
  const std::optional<ServiceRecord> current = try_decode_entry<ServiceRecord>(entry);
  const ServiceRecord& service = definition.service;
  if (!current || (entry.exists() && !is_later_change(service, *current))) return {};
  const Revision end_revision = history_.get_end_revision(definition.cluster_id);
  const bool is_adopted = get_entry(get_adoption_key(*current)).revision == entry.revision;
  if (entry.revision > end_revision && !is_adopted) return {};

  CatalogTransaction transaction = plan_definition(service);
  const std::string initial_key = kFileKeyPrefix + get_initial_state_key(service.id);
  if (!entries_.contains(initial_key) && !markers_.contains(initial_key)) return {};
  transaction.conditions.push_back({entry.key, entry.revision});
  for (uint8_t index = 0; index < kShardCount; ++index) {
    const CatalogEntry shard =
        get_entry(get_shard_key({.service_id = current->id, .index = index}));
    if (shard.revision > end_revision) return {};
    transaction.conditions.push_back({shard.key, shard.revision});
  }
  transaction.writes.push_back({kFileKeyPrefix + get_handler_key(*current)});
  transaction.writes.push_back({get_adoption_key(service), Bytes()});
  transaction.writes.push_back({entry.key, encode_service_record(service)});
  if (entry.exists() && current->id != service.id) replaced_ids_[entry.key].insert(current->id);
  return transaction;
}

void ServiceAdopter::plan_removals(std::vector<CatalogTransaction>& transactions) const {
  for (const auto& [service_key, ids] : replaced_ids_) {
    const std::optional<ServiceRecord> current =
        try_decode_entry<ServiceRecord>(get_entry(service_key));
    for (const uint64_t id : ids) {
      if (!current || current->id == id) continue;
      for (const std::string& prefix :
           {kFileKeyPrefix + get_service_file_prefix(id), get_shard_key_prefix(id)}) {
        CatalogTransaction removal;
        for (const auto& [key, entry] : select_prefix(entries_, prefix)) {
          if (removal.writes.size() < kMaxTransactionKeyCount) removal.writes.push_back({key});
        }
        if (!removal.writes.empty()) transactions.push_back(std::move(removal));
      }
    }
  }
}

// The recovery may also have removed a corrupt record.
CatalogTransaction ServiceAdopter::plan_definition(const ServiceRecord& service) const {
  CatalogTransaction transaction;
  for (const std::string& file : {get_initial_state_key(service.id), get_handler_key(service)}) {
    const auto marker = markers_.find(kFileKeyPrefix + file);
    if (marker == markers_.end() || entries_.contains(marker->first)) continue;
    transaction.conditions.push_back({marker->first});
    transaction.writes.push_back({marker->first, marker->second.record.encode()});
  }
  return transaction;
}

CatalogTransaction ServiceAdopter::plan_shard(const ShardAddress& shard) const {
  const std::string prefix = kFileKeyPrefix + get_shard_file_prefix(shard);
  FileMap offered_files;
  Revision end_revision = kAbsentRevision;  // Of the cluster that has written the markers.
  for (const auto& [key, marker] : select_prefix(markers_, prefix)) {
    offered_files[key] = marker.record;
    end_revision = std::max(end_revision, history_.get_end_revision(marker.cluster_id));
  }
  const CatalogEntry shard_entry = get_entry(get_shard_key(shard));
  const std::optional<ShardRecord> record = try_decode_entry<ShardRecord>(shard_entry);
  const bool has_continued =
      shard_entry.revision > end_revision && is_enabled(Safeguard::kServiceAdoptionCheck);
  if (offered_files.empty() || !record || has_continued) return {};
  FileMap current_files;
  for (const auto& [key, entry] : select_prefix(entries_, prefix)) {
    const std::optional<FileRecord> file = FileRecord::decode(entry.value, entry.revision);
    if (!file) return {};
    current_files[key] = *file;
  }

  // After two recoveries, followers can offer the logs of both former clusters. The later prevails.
  const CatalogEntry adoption = get_entry(get_shard_key(shard) + "/adoption");
  const Revision adopted_end_revision =
      adoption.revision > end_revision && adoption.value.size() == sizeof(Revision)
          ? ByteReader(adoption.value).read_fixed<Revision>()
          : end_revision;
  // Segments of the markers may have been lost.
  if (adopted_end_revision == end_revision && make_log(offered_files).has_gap())
    offered_files.insert(current_files.begin(), current_files.end());
  const ShardLog offered_log = make_log(offered_files);
  const ShardLog current_log = make_log(current_files);
  const uint64_t last_number = offered_log.get_last_number();
  const auto order = std::pair(end_revision, last_number) <=>
                     std::pair(adopted_end_revision, current_log.get_last_number());
  if (offered_log.has_gap() || last_number < std::max<uint64_t>(record->commit_number, 1) ||
      order < 0 || (order == 0 && !current_log.has_gap()) ||
      (last_number == record->commit_number && current_log.get_last_number() > last_number))
    return {};

  // If the writes need several transactions, each leaves a complete log, and the last extends it.
  CatalogTransaction transaction{
      .conditions = {{shard_entry.key, shard_entry.revision}, {adoption.key, adoption.revision}}};
  auto& writes = transaction.writes;
  for (const ShardFile& file : offered_log.get_files()) {
    const std::string key = prefix + file.format_name();
    const auto current = current_files.extract(key);
    if (!current || current.mapped().id != offered_files.at(key).id)
      writes.push_back({key, offered_files.at(key).encode()});
  }
  if (writes.empty()) return {};
  for (const auto& [key, file] : current_files) writes.insert(writes.end() - 1, {key});
  const bool is_last = writes.size() < kMaxTransactionKeyCount;
  if (!is_last) writes.resize(kMaxTransactionKeyCount - 1);
  writes.push_back({adoption.key, encode_fields(is_last ? end_revision : adopted_end_revision)});
  return transaction;
}

}  // namespace alate
