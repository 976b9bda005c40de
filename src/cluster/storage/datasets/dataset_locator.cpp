// A watch feeds a server's cache of the records that it holds and about 30,000 others. On a miss it
// reads the catalog, and after 20 ms also asks store leaders. A client asks a server, and discards
// its records when it meets another cluster id or a restored catalog.

#include "cluster/storage/datasets/dataset_locator.h"

#include <algorithm>
#include <utility>

#include "cluster/storage/datasets/dataset_requests.h"
#include "cluster/storage/failure_encoding.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// About 30,000 records.
constexpr size_t kMaxEvictableBytes = 32 << 20;
constexpr size_t kInitialPageCount = 4;
constexpr Duration kRefreshAge = 2s;
constexpr Duration kExistenceLifetime = 2s;
constexpr Duration kHolderOmissionDuration = 1s;
constexpr Duration kProbedLocationLifetime = 100ms;
constexpr Duration kProbeResultLifetime = 5s;
/// Longer than a reply that carries the removed record can be in transit.
constexpr Duration kRemovalLifetime = 10s;
/// A client asks a further server after this long.
constexpr Duration kQueryHedgeDelay = 50ms;
/// If this many are silent, they may all be cut off from the catalog, or the cluster is overloaded.
constexpr size_t kPromptQueryCount = 3;
constexpr Duration kLateQueryHedgeDelay = 200ms;
constexpr Duration kQueryTimeout = kCatalogTimeout + 300ms;

// A refresh waits until the current map is probably done.
constexpr Duration kRefreshDelay = 100ms;

}  // namespace

struct DatasetLocator::ServerQuery {
  std::string name;
  LookupCallback on_done;  // Null once it has run.
  Instant start_time;
  Revision cached_revision = kAbsentRevision;
  std::vector<NodeId> asked_servers;
  size_t pending_count = 0;
  Failure failure;
  TimerId hedge_timer;
  TimerId timeout_timer;

  LookupCallback take_callback(Endpoint& endpoint) {
    endpoint.cancel_timer(hedge_timer);
    endpoint.cancel_timer(timeout_timer);
    return std::exchange(on_done, nullptr);
  }
};

DatasetLocator::DatasetLocator(const StorageContext& context, FileStore& files)
    : context_(context), files_(files) {
  context.requests.register_method<LookUpDatasetRequest>([this](const auto& request, auto respond) {
    look_up_record(std::string(request.name), [=, this](const LookupResult& result) {
      const Placement& placement = context_.placement;
      const uint32_t split_store_count =
          placement.may_be_outside_quorum() ? placement.count_running_stores() : 0;
      respond({result, split_store_count});
    });
  });
}

void DatasetLocator::start_watching(std::function<void(const std::string& name)> on_change,
                                    std::function<void()> on_reset) {
  on_change_ = std::move(on_change);
  const auto apply_change = [this](const CatalogChange& change) {
    if (!change.value) return remove_record(change.key, change.revision);
    if (auto record = DatasetRecord::decode(change.key, *change.value, change.revision))
      add_record(record, true);
  };
  const auto finish_listing = [this, on_reset = std::move(on_reset)] {
    erase_unconfirmed_entries();
    on_reset();
  };
  follower_.emplace(
      context_.endpoint, context_.catalog,
      CatalogFollower::Options{get_dataset_key(""), apply_change, [this] { ++listing_number_; },
                               finish_listing, kInitialPageCount});
  follower_->start_following();
}

void DatasetLocator::clear_records() {
  entries_.clear();
  eviction_order_.clear();
  evictable_bytes_ = 0;
  recent_removals_.clear();
  max_revision_ = 0;
}

void DatasetLocator::erase_entry(std::map<std::string, Entry>::iterator entry) {
  set_evictable(entry->first, entry->second, false);
  const auto removed = entries_.extract(entry);
  on_removal_(*removed.mapped().record);
  on_change_(removed.key());
}

// They may have been dropped during the gap. The holder confirms the pinned ones.
void DatasetLocator::erase_unconfirmed_entries() {
  for (auto position = eviction_order_.begin(); position != eviction_order_.end();) {
    const auto entry = entries_.find(**position++);
    if (entry->second.listing_number != listing_number_) erase_entry(entry);
  }
}

void DatasetLocator::set_evictable(const std::string& name, Entry& entry, bool is_evictable) {
  if (is_evictable == entry.eviction_position.has_value()) return;
  if (is_evictable) {
    entry.eviction_position = eviction_order_.insert(eviction_order_.end(), &name);
    evictable_bytes_ += entry.record->estimate_memory_size();
  } else {
    eviction_order_.erase(*std::exchange(entry.eviction_position, std::nullopt));
    evictable_bytes_ -= entry.record->estimate_memory_size();
  }
}

void DatasetLocator::set_pinned(const std::string& name, bool is_pinned) {
  const auto entry = entries_.find(name);
  if (entry != entries_.end()) set_evictable(entry->first, entry->second, !is_pinned);
}

void DatasetLocator::add_record(const DatasetRecordPtr& record, bool is_current) {
  const Revision revision = record->file.revision;
  max_revision_ = std::max(max_revision_, revision);
  const auto removal = recent_removals_.find(record->name);
  if (removal != recent_removals_.end() && removal->second >= revision) return;
  auto& [name, entry] = *entries_.try_emplace(record->name).first;
  const Revision cached_revision = entry.record ? entry.record->file.revision : kAbsentRevision;
  if (revision < cached_revision) return;
  entry.refresh_time = context_.endpoint.get_now();
  if (is_current) entry.listing_number = listing_number_;
  if (revision == cached_revision) return;

  const bool is_evictable = !entry.record || entry.eviction_position;
  set_evictable(name, entry, false);
  entry.record = record;
  entry.location_expiry_time = {};
  while (evictable_bytes_ > kMaxEvictableBytes) {
    const auto evicted = entries_.find(*eviction_order_.front());
    set_evictable(evicted->first, evicted->second, false);
    entries_.erase(evicted);
  }
  set_evictable(name, entry, is_evictable);
  on_change_(record->name);
}

void DatasetLocator::remove_record(const std::string& name, Revision revision) {
  const Instant now = context_.endpoint.get_now();
  max_revision_ = std::max(max_revision_, revision);
  for (; !removal_times_.empty(); removal_times_.pop_front()) {
    const auto& [time, old_name, old_revision] = removal_times_.front();
    if (now - time < kRemovalLifetime) break;
    if (recent_removals_[old_name] <= old_revision) recent_removals_.erase(old_name);
  }
  if (Revision& latest = recent_removals_[name]; latest < revision) {
    latest = revision;
    removal_times_.emplace_back(now, name, revision);
  }
  const auto entry = entries_.find(name);
  if (entry == entries_.end() || entry->second.record->file.revision > revision) return;
  erase_entry(entry);
}

DatasetRecordPtr DatasetLocator::find_record(const std::string& name) const {
  const auto entry = entries_.find(name);
  return entry == entries_.end() ? nullptr : entry->second.record;
}

bool DatasetLocator::is_confirmed(const std::string& name) const {
  const auto entry = entries_.find(name);
  return entry != entries_.end() && listing_number_ != 0 &&
         entry->second.listing_number == listing_number_;
}

DatasetLocator::Entry* DatasetLocator::use_entry(const std::string& name) {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return nullptr;
  Entry& entry = found->second;
  if (entry.eviction_position) {
    eviction_order_.splice(eviction_order_.end(), eviction_order_, *entry.eviction_position);
  }
  const Instant now = context_.endpoint.get_now();
  if (now - entry.refresh_time <= kRefreshAge) return &entry;
  entry.refresh_time = now;
  if (is_confirmed(name)) return &entry;
  context_.endpoint.start_timer(kRefreshDelay, [this, name] {
    const auto ignore_result = [](const LookupResult&) {};
    follower_ ? read_record(name, ignore_result) : queue_lookup(name, ignore_result);
  });
  return &entry;
}

const DatasetLocation* DatasetLocator::find_location(const std::string& name) {
  Entry* entry = use_entry(name);
  if (entry == nullptr) return nullptr;
  const uint64_t version = context_.placement.get_version();
  if (std::exchange(entry->placement_version, version) != version ||
      context_.endpoint.get_now() >= entry->location_expiry_time) {
    update_location(*entry);
  }
  return entry->location.holders.empty() ? nullptr : &entry->location;
}

// A client's gossip comes from one side of a partition, although it may reach the others too.
void DatasetLocator::update_location(Entry& entry) {
  const DatasetRecord& record = *entry.record;
  std::vector<NodeId> holders = context_.placement.list_partitioned_holders(record);
  entry.location_expiry_time =
      holders.empty() ? Instant::max() : context_.endpoint.get_now() + kProbedLocationLifetime;
  std::erase_if(holders, [this](NodeId node) { return !probe_server(node); });
  if (holders.empty()) holders = context_.placement.compute_all_holders(record);
  std::vector<NodeId> substitutes = holders;
  std::erase_if(substitutes, [&](NodeId node) {
    const Member* member = context_.membership.find_member(node);
    return member == nullptr ||
           std::ranges::count(record.metadata.holder_names, member->name) > 0 ||
           std::ranges::count(record.metadata.extra_holders, node) > 0;
  });
  entry.location = {record.metadata.digest, std::move(holders), std::move(substitutes)};
}

bool DatasetLocator::probe_server(NodeId node) {
  const auto [result, is_new] = probe_results_.try_emplace(node, false);
  if (!is_new) return result->second;
  context_.endpoint.call_when_acknowledged(node, [this, node](bool is_live) {
    probe_results_[node] = is_live;
    context_.endpoint.start_timer(kProbeResultLifetime,
                                  [this, node] { probe_results_.erase(node); });
  });
  return false;
}

void DatasetLocator::remove_holder(const std::string& name, NodeId node) {
  const auto entry = entries_.find(name);
  if (entry == entries_.end()) return;
  std::erase(entry->second.location.holders, node);
  entry->second.location_expiry_time = context_.endpoint.get_now() + kHolderOmissionDuration;
}

void DatasetLocator::refresh_location(const std::string& name, const CompletionCallback& on_done) {
  const auto compute_location = [=, this](const LookupResult& result) {
    if (const auto entry = entries_.find(name); entry != entries_.end())
      entry->second.location_expiry_time = {};
    if (find_location(name) != nullptr) return on_done(std::nullopt);
    const auto* failure = std::get_if<Failure>(&result);
    // A drop has overtaken the lookup.
    if (failure == nullptr && !entries_.contains(name)) return refresh_location(name, on_done);
    on_done(failure != nullptr ? *failure : make_holders_lost_failure(name, kNoNode));
  };
  if (!is_confirmed(name)) return queue_lookup(name, compute_location);
  context_.endpoint.start_timer(Duration::zero(),
                                [=, this] { look_up_record(name, compute_location); });
}

void DatasetLocator::look_up_record(const std::string& name, LookupCallback on_done) {
  if (const Entry* entry = use_entry(name)) return on_done(entry->record);
  queue_lookup(name, std::move(on_done));
}

void DatasetLocator::look_up_existing_record(const std::string& name,
                                             const LookupCallback& on_done) {
  if (follower_) return look_up_record(name, on_done);
  const auto found = entries_.find(name);
  const Instant now = context_.endpoint.get_now();
  if (found == entries_.end() || found->second.existence_time + kExistenceLifetime < now)
    return check_existence(name, on_done);
  // So a steady reader never waits.
  if (now - found->second.refresh_time > kExistenceLifetime / 2) {
    found->second.refresh_time = now;
    check_existence(name, [](const LookupResult&) {});
  }
  look_up_record(name, on_done);
}

void DatasetLocator::check_existence(const std::string& name, const LookupCallback& on_done) {
  queue_lookup(name, [=, this](const LookupResult& result) {
    const auto entry = entries_.find(name);
    if (std::holds_alternative<Failure>(result) || entry == entries_.end() ||
        entry->second.split_store_count == 0)
      return on_done(result);
    if (context_.placement.may_be_outside_quorum(entry->second.split_store_count))
      return read_record(name, on_done);
    // This client reaches a store of every quorum, whose leader would know of a drop.
    files_.find_record(
        kDatasetFilePrefix + name,
        [=, this, start_time = context_.endpoint.get_now()](const FileStore::RecordResult& file) {
          if (const auto* failure = std::get_if<Failure>(&file))
            return failure->kind == FailureKind::kInvalidName ? read_record(name, on_done)
                                                              : on_done(*failure);
          confirm_existence(name, start_time);
          on_done(result);
        });
  });
}

void DatasetLocator::confirm_existence(const std::string& name, Instant time) {
  if (const auto entry = entries_.find(name); entry != entries_.end())
    entry->second.existence_time = std::max(entry->second.existence_time, time);
}

void DatasetLocator::queue_lookup(const std::string& name, LookupCallback on_done) {
  std::vector<LookupCallback>& callbacks = lookups_[name];
  callbacks.push_back(std::move(on_done));
  if (callbacks.size() == 1) start_lookup(name);
}

void DatasetLocator::start_lookup(const std::string& name) {
  const auto initial_count = std::ssize(lookups_[name]);
  const LookupCallback finish_lookup = [=, this](const LookupResult& result) {
    std::vector<LookupCallback> callbacks = std::move(lookups_.extract(name).mapped());
    const auto* failure = std::get_if<Failure>(&result);
    if (failure != nullptr && failure->kind == FailureKind::kInvalidName &&
        std::ssize(callbacks) > initial_count) {
      // A put may have returned between the catalog's answer and the later calls.
      lookups_[name].assign(callbacks.begin() + initial_count, callbacks.end());
      callbacks.resize(initial_count);
      start_lookup(name);
    }
    for (const LookupCallback& callback : callbacks) callback(result);
  };
  if (follower_) {
    return files_.find_record(
        kDatasetFilePrefix + name, [=, this](const FileStore::RecordResult& result) {
          if (const auto* failure = std::get_if<Failure>(&result)) {
            return failure->kind == FailureKind::kInvalidName ? read_record(name, finish_lookup)
                                                              : finish_lookup(*failure);
          }
          const DatasetRecordPtr record = DatasetRecord::decode(name, std::get<FileRecord>(result));
          record ? accept_record(record, finish_lookup)
                 : finish_lookup(make_unreadable_record_failure(name));
        });
  }
  Endpoint& endpoint = context_.endpoint;
  const auto query = std::make_shared<ServerQuery>(
      ServerQuery{.name = name,
                  .on_done = finish_lookup,
                  .start_time = endpoint.get_now(),
                  .failure = {FailureKind::kHoldersLost,
                              "cannot look up dataset " + name + ": no server is reachable"}});
  if (const DatasetRecordPtr cached = find_record(name))
    query->cached_revision = cached->file.revision;
  const bool has_server = !context_.placement.get_stores().empty();
  query->timeout_timer =
      endpoint.start_timer(has_server ? kQueryTimeout : Duration::zero(),
                           [query, &endpoint] { query->take_callback(endpoint)(query->failure); });
  query_server(query);
}

void DatasetLocator::query_server(const std::shared_ptr<ServerQuery>& query) {
  Endpoint& endpoint = context_.endpoint;
  if (query->asked_servers.size() >=
      std::max(kPromptQueryCount, context_.placement.get_stores().size()))
    return;
  // Each client has its own order, so its lookups share packets.
  const std::vector<NodeId> servers = context_.placement.get_servers().select_on_distinct_machines(
      1, query->asked_servers,
      [&](NodeId node) { return mix_bits(node ^ endpoint.get_node_id()); });
  if (servers.empty() || servers.front() == endpoint.get_node_id()) return;
  query->asked_servers.push_back(servers.front());
  ++query->pending_count;
  endpoint.cancel_timer(query->hedge_timer);
  query->hedge_timer = endpoint.start_timer(
      query->asked_servers.size() < kPromptQueryCount ? kQueryHedgeDelay : kLateQueryHedgeDelay,
      [=, this] { query_server(query); });
  context_.requests.send_request(
      servers.front(), LookUpDatasetRequest{query->name},
      [=, this](const std::optional<LookUpDatasetReply>& reply) {
        --query->pending_count;
        if (!query->on_done) return;
        if (reply) {
          if (const auto* record = std::get_if<DatasetRecordPtr>(&reply->result))
            return accept_reply(query, *record, reply->split_store_count);
          query->failure = std::get<Failure>(reply->result);
        }
        const bool is_final = query->failure.kind == FailureKind::kInvalidName;
        if (!is_final) query_server(query);
        if (!is_final && query->pending_count > 0) return;
        if (is_final && query->cached_revision != kAbsentRevision)
          remove_record(query->name, query->cached_revision);
        query->take_callback(context_.endpoint)(query->failure);
      });
}

void DatasetLocator::accept_reply(const std::shared_ptr<ServerQuery>& query,
                                  const DatasetRecordPtr& record, uint32_t split_store_count) {
  const LookupCallback on_done = query->take_callback(context_.endpoint);
  // A name has another value only after the catalog has been restored from a backup.
  const DatasetRecordPtr cached = find_record(query->name);
  if (cached && cached->metadata.digest != record->metadata.digest) clear_records();
  add_record(record, false);
  if (const auto entry = entries_.find(query->name); entry != entries_.end())
    entry->second.split_store_count = split_store_count;
  if (split_store_count == 0) confirm_existence(query->name, query->start_time);
  accept_record(record, on_done);
}

// Another node's cache may lag behind a drop that this node knows of.
void DatasetLocator::accept_record(const DatasetRecordPtr& record, const LookupCallback& on_done) {
  add_record(record, false);
  if (const DatasetRecordPtr accepted = find_record(record->name)) return on_done(accepted);
  read_record(record->name, on_done);
}

void DatasetLocator::read_record(const std::string& name, const LookupCallback& on_done) {
  const auto handle_result = [=, this, start_time = context_.endpoint.get_now(),
                              known_revision = max_revision_](const CatalogResult& result) {
    if (result.failure) {
      return on_done(
          make_catalog_failure("look up dataset " + name, {.message = result.failure->message}));
    }
    // The catalog has been restored from a backup.
    if (!follower_ && result.revision < known_revision) clear_records();
    if (result.is_committed || !result.entries.front().exists()) {
      if (!result.is_committed || entries_.contains(name)) remove_record(name, result.revision);
      return on_done(result.is_committed
                         ? Failure{FailureKind::kInvalidName, "dataset " + name + " does not exist"}
                         : make_dropped_failure(name));
    }
    const CatalogEntry& entry = result.entries.front();
    const DatasetRecordPtr record = DatasetRecord::decode(name, entry.value, entry.revision);
    if (!record) return on_done(make_unreadable_record_failure(name));
    add_record(record, watches_changes_after(result.revision));
    confirm_existence(name, start_time);
    on_done(record);
  };
  // Without writes, this reads both keys atomically.
  context_.catalog.commit_transaction({{{get_dataset_key(name)}, {get_tombstone_key(name)}}},
                                      handle_result);
}

}  // namespace alate
