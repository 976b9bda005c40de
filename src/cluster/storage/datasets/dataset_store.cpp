#include "cluster/storage/datasets/dataset_store.h"

#include <algorithm>
#include <memory_resource>
#include <utility>

#include "cluster/storage/failure_encoding.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxPutAttemptCount = 16;
constexpr Duration kAvoidanceDuration = 10s;
/// Each task of a map may ask for the latest version of a dataset.
constexpr Duration kMinListingInterval = 3ms;

/// Freeing a million separate strings would hold the lock of the node's malloc arena for long.
struct Listing {
  std::pmr::monotonic_buffer_resource name_memory;
  std::deque<ListedDataset> datasets;
};

}  // namespace

struct DatasetStore::Put {
  PutDatasetRequest request;
  Payload value;
  Instant start_time;
  CallerCheck check_caller;
  CompletionCallback on_done;
  PutLimiter::ReleaseFunction release_slot;
  size_t failure_count = 0;
  bool is_done = false;
  std::set<NodeId> failed_nodes;
  std::set<NodeId> suspected_nodes;  // A coordinator could not reach them, but this node can.
  bool has_unknown_outcome = false;  // Of an attempt that has ended.
  bool may_commit = false;           // Of the current attempt.
};

DatasetStore::DatasetStore(const StorageContext& context, const FileStore& files,
                           DatasetLocator& locator, DatasetLoader& loader, LoadLimiter& limiter,
                           DatasetHolder& holder, ExtraHolders& extra_holders)
    : context_(context),
      files_(files),
      locator_(locator),
      holder_(holder),
      extra_holders_(extra_holders),
      cache_(context, loader, limiter) {
  locator.set_removal_listener([this](const DatasetRecord& record) {
    cache_.erase_value(record.file.id);
    ++removal_count_;
  });
  context.requests.register_method<ConfirmPutRequest>(
      std::bind_front(&DatasetStore::handle_confirmation, this));
}

void DatasetStore::handle_confirmation(ConfirmPutRequest request,
                                       Responder<ConfirmPutRequest> respond) {
  const auto send_reply = [=, this](bool is_caller_current) {
    const auto attempt = awaited_attempts_.find(request.attempt_id);
    if (attempt == awaited_attempts_.end()) return respond(false);
    const std::shared_ptr<Put> put = attempt->second;
    if (!is_caller_current) {
      put->on_done(Failure{
          FailureKind::kNodeDownUnknown,
          "cannot put dataset " + put->request.name +
              " after its drop: the caller of this task is unreachable or has cancelled it"});
    }
    put->may_commit |= !put->is_done;
    respond(!put->is_done);
  };
  const auto attempt = awaited_attempts_.find(request.attempt_id);
  if (!request.undoes_drop || attempt == awaited_attempts_.end() || !attempt->second->check_caller)
    return send_reply(true);
  attempt->second->check_caller(send_reply);
}

void DatasetStore::put_dataset(const std::string& name, const ContentHash& digest,
                               const Payload& value, const std::string& user,
                               const std::vector<NodeId>& holders,
                               const CompletionCallback& on_done, CallerCheck check_caller) {
  const auto put = std::make_shared<Put>(Put{{name, user, digest, !holders.empty(), holders},
                                             value,
                                             context_.endpoint.get_now(),
                                             std::move(check_caller)});
  const CompletionCallback finish_put = [weak_put = std::weak_ptr(put),
                                         on_done](std::optional<Failure> failure) {
    if (const auto pending = weak_put.lock()) {
      pending->is_done = true;
      if (pending->release_slot) pending->release_slot();
      if (failure && failure->kind == FailureKind::kNodeDownUnknown &&
          !pending->has_unknown_outcome && !pending->may_commit)
        failure->kind = FailureKind::kNodeDownNotApplied;
    }
    on_done(failure);
  };
  put->on_done = quorum_monitor_.guard_operation(FailureKind::kNodeDownUnknown,
                                                 "put dataset " + name, finish_put);
  put_limiter_.acquire_slot(user, name, value,
                            [this, put](PutLimiter::ReleaseFunction release_slot) {
                              if (put->is_done) return release_slot();
                              put->release_slot = std::move(release_slot);
                              send_put(put);
                            });
}

DatasetStore::MachineFailures& DatasetStore::get_machine_failures(NodeId node) {
  const Member* member = context_.membership.find_member(node);
  MachineFailures& failures = machine_failures_[member != nullptr ? member->machine : ""];
  if (failures.expiry_time <= context_.endpoint.get_now()) failures.count = 0;
  return failures;
}

// Among the nodes that got the fewest copies from this one, this node is first: it needs no
// transfer.
std::vector<NodeId> DatasetStore::select_holders(const std::set<NodeId>& failed_nodes) {
  Endpoint& endpoint = context_.endpoint;
  return context_.placement.get_servers().select_on_distinct_machines(
      kDefaultHolderCount, {}, [&](NodeId node) {
        const PlacementHistory& history = placement_history_[node];
        return uint64_t{failed_nodes.contains(node)} << 63 |
               uint64_t{get_machine_failures(node).count} << 47 |
               uint64_t{endpoint.get_now() < history.avoidance_end_time} << 46 |
               uint64_t{!context_.placement.get_servers().is_executor(node)} << 45 |
               uint64_t{history.copy_count} << 13 |
               (node == endpoint.get_node_id() ? 0 : (endpoint.generate_random() >> 51) | 1);
      });
}

void DatasetStore::send_put(const std::shared_ptr<Put>& put) {
  PutDatasetRequest& request = put->request;
  if (request.holders.empty()) request.holders = select_holders({});
  if (request.holders.empty()) {
    return put->on_done(Failure{FailureKind::kNodeDownNotApplied, "no server is reachable"});
  }
  for (const NodeId node : request.holders) ++placement_history_[node].copy_count;
  const NodeId self = context_.endpoint.get_node_id();
  const NodeId coordinator =
      std::ranges::count(request.holders, self) > 0 ? self : request.holders.front();
  request.attempt_id = ++attempt_count_;
  // A small put does not spend a round trip on it.
  request.needs_confirmation =
      coordinator == self || compute_payload_size(put->value) > kMaxInlineFileSize;
  put->may_commit = !request.needs_confirmation;
  awaited_attempts_[request.attempt_id] = put;
  const Instant attempt_time = context_.endpoint.get_now();
  const auto handle_reply = [=, this](const std::optional<PutDatasetRequest::Reply>& reply) {
    awaited_attempts_.erase(put->request.attempt_id);
    const bool may_have_committed = std::exchange(put->may_commit, false);
    // The coordinator ends the epoch of a client that sleeps, which is no failure of its own. An
    // attempt can begin in that epoch just after the wake.
    const Endpoint& endpoint = context_.endpoint;
    if (!reply && !put->is_done && !context_.membership.is_down(coordinator) &&
        endpoint.has_resumed_within(endpoint.get_now() - attempt_time + kFailureTimeout) &&
        ++put->failure_count < kMaxPutAttemptCount) {
      put->has_unknown_outcome |= may_have_committed;
      return send_put(put);
    }
    if (!reply) {
      return handle_put_failure(
          put, coordinator,
          {may_have_committed ? FailureKind::kNodeDownUnknown : FailureKind::kNodeDownNotApplied,
           "cannot store dataset " + put->request.name + ": node " +
               context_.membership.get_name(coordinator) + " is down",
           coordinator});
    }
    if (const auto* failure = std::get_if<Failure>(&reply->result)) {
      if (!reply->is_retired || !put->has_unknown_outcome)
        return handle_put_failure(put, coordinator, *failure);
      return put->on_done(Failure{FailureKind::kNodeDownUnknown,
                                  failure->message + ", perhaps after this put had been applied"});
    }
    locator_.add_record(std::get<DatasetRecordPtr>(reply->result), false);
    locator_.confirm_existence(put->request.name, put->start_time);
    for (const NodeId node : put->request.holders) get_machine_failures(node).count = 0;
    put->on_done(std::nullopt);
  };
  context_.payload_requests.send_request(coordinator, put->value, request, handle_reply);
}

bool DatasetStore::replace_holders(Put& put, NodeId coordinator, NodeId failed_node, bool is_full) {
  if (put.request.has_fixed_holders) return false;
  const Instant expiry_time = context_.endpoint.get_now() + kAvoidanceDuration;
  placement_history_[failed_node].avoidance_end_time = expiry_time;
  const bool may_be_partitioned = !is_full && !context_.membership.is_down(failed_node);
  if (may_be_partitioned) {
    // Either may be on the smaller side, whose machine then takes part in the most failures.
    for (const NodeId node : std::set{coordinator, failed_node}) {
      MachineFailures& failures = get_machine_failures(node);
      failures = {static_cast<uint16_t>(std::min(failures.count + 1, UINT16_MAX)), expiry_time};
    }
  }
  if (!may_be_partitioned || failed_node == coordinator ||
      !put.suspected_nodes.insert(failed_node).second)
    put.failed_nodes.insert(failed_node);
  for (const NodeId node : put.request.holders) {
    uint32_t& copy_count = placement_history_[node].copy_count;
    if (copy_count > 0) --copy_count;
  }
  std::vector<NodeId> holders = select_holders(put.failed_nodes);
  const auto has_failed = [&](NodeId node) { return put.failed_nodes.contains(node); };
  // A coordinator without a majority of the servers reports the failure of a holder as its own, but
  // it can still have a quorum.
  const auto is_down = [this](NodeId node) { return context_.membership.is_down(node); };
  const bool replaces_down_holder = std::ranges::any_of(put.request.holders, is_down) &&
                                    holders.size() == put.request.holders.size();
  if (holders.empty() || (std::ranges::any_of(holders, has_failed) && !replaces_down_holder))
    return false;
  put.request.holders = std::move(holders);
  return true;
}

// A retry is safe after an unknown outcome, because putting an equal value again succeeds.
void DatasetStore::handle_put_failure(const std::shared_ptr<Put>& put, NodeId coordinator,
                                      Failure failure) {
  if (put->is_done) return;
  const bool is_unknown = failure.kind == FailureKind::kNodeDownUnknown;
  put->has_unknown_outcome |= is_unknown;
  // The coordinator has lost its catalog gateway or its quorum, which other nodes may still have.
  const bool is_local_outage = failure.node == kNoNode &&
                               (is_unknown || failure.kind == FailureKind::kNodeDownNotApplied) &&
                               !quorum_monitor_.is_quorum_overdue(put->start_time);
  NodeId failed_node = is_local_outage ? coordinator : failure.node;
  // No other holder could commit without the second of two machines.
  if (const auto disk_failure = files_.check_second_disk();
      disk_failure && (is_unknown || failure.kind == FailureKind::kNodeDownNotApplied)) {
    failure.message = "cannot store dataset " + put->request.name + ": " + disk_failure->message;
    failed_node = kNoNode;
  }
  if (failed_node != kNoNode && ++put->failure_count < kMaxPutAttemptCount &&
      (replace_holders(*put, coordinator, failed_node, failure.kind == FailureKind::kMemoryLimit) ||
       (is_local_outage && is_unknown))) {
    return send_put(put);
  }
  if (put->has_unknown_outcome && failure.kind != FailureKind::kInvalidName)
    failure.kind = FailureKind::kNodeDownUnknown;
  put->on_done(failure);
}

namespace {

/// Otherwise waiting tasks could lease the whole cache, and leave no room for their nested ones.
bool is_outside_windows(const DatasetHolder& holder, const std::string& name) {
  return holder.find_value(name) != nullptr && !holder.get_memory().is_oversubscribed();
}

}  // namespace

LeasedValue DatasetStore::lease_held_value(const std::string& name,
                                           const std::optional<ContentHash>& digest) {
  const DatasetRecordPtr record = locator_.find_record(name);
  if (!record || (digest && *digest != record->metadata.digest) ||
      !is_outside_windows(holder_, name))
    return nullptr;
  holder_.record_use(name);
  return holder_.get_memory().lease_value(name);
}

void DatasetStore::lease_dataset(const std::string& name, const std::optional<ContentHash>& digest,
                                 const TaskLevel& level,
                                 const std::shared_ptr<ScanWindows::Lease>& lease,
                                 const FetchCallback& on_done) {
  const auto start_load = [=, this](const ScanWindows::LoadCallback& on_loaded) {
    const auto handle_result = [=, this](const FetchResult& result) {
      on_loaded(holder_.get_memory().lease_value(name));
      on_done(result);
    };
    fetch_dataset(name, handle_result, digest);
  };
  const auto request_load =
      [=, this, weak_lease = std::weak_ptr(lease)](const DatasetLocator::LookupResult& result) {
        if (const auto* failure = std::get_if<Failure>(&result)) return on_done(*failure);
        const int64_t size = is_outside_windows(holder_, name)
                                 ? 0
                                 : std::get<DatasetRecordPtr>(result)->get_value_size();
        scan_windows_.request_load(level, name, size, weak_lease, start_load, [on_done] {
          on_done(Failure{FailureKind::kCancelled, "the task was cancelled"});
        });
      };
  locator_.look_up_record(name, request_load);
}

void DatasetStore::fetch_dataset(const std::string& name, const FetchCallback& on_done,
                                 const std::optional<ContentHash>& digest) {
  locator_.look_up_existing_record(name, [=, this](const DatasetLocator::LookupResult& result) {
    if (const auto* failure = std::get_if<Failure>(&result)) return on_done(*failure);
    const auto& record = std::get<DatasetRecordPtr>(result);
    if (digest && *digest != record->metadata.digest) {
      return on_done(
          Failure{FailureKind::kInvalidName,
                  "dataset " + name + " has another value, because the cluster was replaced"});
    }
    holder_.record_use(name);
    if (const LeasedValue value = holder_.get_memory().lease_value(name)) return on_done(*value);
    // A lagging watch, or a load that an earlier call started, can report a drop that a put has
    // undone before this call.
    const auto finish_load = [=, this](const FetchResult& loaded) {
      const auto* failure = std::get_if<Failure>(&loaded);
      if (failure == nullptr || failure->kind != FailureKind::kInvalidName) return on_done(loaded);
      fetch_latest_dataset(name, on_done, digest);
    };
    if (!holder_.is_holder(*record)) return cache_.fetch_value(record, finish_load);
    const auto handle_load = [=, this](const std::optional<Failure>& failure) {
      if (const Payload* value = holder_.find_value(name)) return on_done(*value);
      if (failure && failure->kind != FailureKind::kMemoryLimit) return finish_load(*failure);
      cache_.fetch_value(record, finish_load);
    };
    holder_.load_dataset(record, handle_load, DatasetHolder::Eviction::kAllowed);
  });
}

void DatasetStore::fetch_latest_dataset(const std::string& name, const FetchCallback& on_done,
                                        const std::optional<ContentHash>& digest) {
  locator_.read_record(name, [=, this](const DatasetLocator::LookupResult& result) {
    if (const auto* failure = std::get_if<Failure>(&result)) return on_done(*failure);
    fetch_dataset(name, on_done, digest);
  });
}

void DatasetStore::drop_dataset(const std::string& name, const std::string& user,
                                const CompletionCallback& on_done) {
  const DatasetRecordPtr record = locator_.find_record(name);
  const CompletionCallback finish = quorum_monitor_.guard_operation(
      FailureKind::kNodeDownUnknown, "drop dataset " + name, on_done);
  record && record->file.user == user ? drop_record(record, finish)
                                      : read_and_drop(name, user, finish);
}

void DatasetStore::read_and_drop(const std::string& name, const std::string& user,
                                 const CompletionCallback& on_done) {
  locator_.read_record(name, [=, this](const DatasetLocator::LookupResult& result) {
    if (const auto* failure = std::get_if<Failure>(&result)) return on_done(*failure);
    const auto& record = std::get<DatasetRecordPtr>(result);
    if (record->file.user == user) return drop_record(record, on_done);
    on_done(Failure{FailureKind::kInvalidName, "only the user " + record->file.user +
                                                   ", who put dataset " + name + ", may drop it"});
  });
}

void DatasetStore::drop_record(const DatasetRecordPtr& record, const CompletionCallback& on_done,
                               size_t attempt_count, uint64_t drop_id) {
  if (attempt_count == 1) drop_id = context_.endpoint.generate_random() | 1;
  const std::string& name = record->name;
  const FileRecord& file = record->file;
  CatalogTransaction transaction{.conditions = {{get_dataset_key(name), file.revision}},
                                 .needs_second_disk = true};
  add_file_removal(transaction, kDatasetFilePrefix + name);
  const Tombstone tombstone{record->metadata.digest,
                            file.first_revision,
                            file.user,
                            record->metadata.has_tombstone,
                            record->metadata.version.make_successor(context_.host.get_cluster_id()),
                            drop_id};
  transaction.writes.push_back({get_tombstone_key(name), tombstone.encode()});
  const CompletionCallback finish = [=](std::optional<Failure> failure) {
    // An earlier attempt may have been applied.
    if (failure && attempt_count > 1) failure->kind = FailureKind::kNodeDownUnknown;
    on_done(failure);
  };
  const Instant start_time = context_.endpoint.get_now();
  const auto handle_result = [=, this](const CatalogResult& result) {
    if (result.failure) {
      if (result.failure->kind == CatalogFailure::Kind::kUnknown &&
          quorum_monitor_.should_repeat_commit(start_time, attempt_count))
        return drop_record(record, on_done, attempt_count + 1, drop_id);
      return finish(make_catalog_failure("drop dataset " + name, *result.failure));
    }
    const auto complete_drop = [=, this, revision = result.revision] {
      locator_.remove_record(name, revision);
      holder_.request_releases(*record, revision, [on_done] { on_done(std::nullopt); });
    };
    if (result.is_committed) return complete_drop();
    if (attempt_count == 1) return read_and_drop(name, record->file.user, on_done);
    const auto report_unknown_outcome = [=] {
      finish(
          make_catalog_failure("drop dataset " + name, {.message = "the catalog was unreachable"}));
    };
    // A put may have followed the earlier attempt, and a drop is applied at most once.
    if (result.entries.front().exists()) return report_unknown_outcome();
    // The record may have been removed by another caller's drop.
    context_.catalog.get_entry(get_tombstone_key(name), [=](const CatalogResult& read) {
      const auto stored =
          read.failure ? std::nullopt : Tombstone::decode(read.entries.front().value);
      stored && stored->drop_id == drop_id ? complete_drop() : report_unknown_outcome();
    });
  };
  context_.catalog.commit_transaction(std::move(transaction), handle_result);
}

void DatasetStore::list_holders(const std::string& name,
                                const std::function<void(const HolderListResult&)>& on_done) {
  locator_.refresh_location(name, [=, this](const std::optional<Failure>& failure) {
    if (failure) return on_done(*failure);
    const DatasetRecordPtr record = locator_.find_record(name);
    // The holders also refuse a record that has been dropped, and perhaps put again.
    const auto handle_latest_record = [=, this](const DatasetLocator::LookupResult& result) {
      const auto* latest = std::get_if<DatasetRecordPtr>(&result);
      if (latest != nullptr && (*latest)->file.id != record->file.id)
        return list_holders(name, on_done);
      if (latest == nullptr && std::get<Failure>(result).kind == FailureKind::kInvalidName)
        return on_done(std::get<Failure>(result));
      on_done(make_holders_lost_failure(name, kNoNode));
    };
    holder_.request_loads(record, context_.placement.compute_all_holders(*record),
                          [=, this](const std::vector<NodeId>& nodes) {
                            if (nodes.empty())
                              return locator_.read_record(name, handle_latest_record);
                            on_done(nodes);
                          });
  });
}

void DatasetStore::list_datasets(const std::string& prefix, const ListCallback& on_done) {
  const auto [entry, is_new] = waiting_listings_.try_emplace(prefix);
  if (!is_new) return entry->second.push_back(on_done);
  context_.endpoint.start_timer(kMinListingInterval, [this, prefix] {
    std::vector<ListCallback> callbacks = std::move(waiting_listings_.extract(prefix).mapped());
    if (callbacks.empty()) return;
    list_datasets(prefix, [callbacks = std::move(callbacks)](const ListResult& result) {
      for (const ListCallback& callback : callbacks) callback(result);
    });
  });
  read_listing(prefix, on_done);
}

void DatasetStore::read_listing(const std::string& prefix, const ListCallback& on_done) {
  const auto listing = std::make_shared<Listing>();
  const auto add_dataset = [listing,
                            name_offset = get_dataset_key("").size()](const CatalogEntry& entry) {
    const std::optional<FileRecord> file = FileRecord::decode(entry.value, entry.revision);
    const std::string_view name = std::string_view(entry.key).substr(name_offset);
    auto* const copy = static_cast<char*>(listing->name_memory.allocate(name.size(), 1));
    listing->datasets.push_back(
        {file ? file->first_revision : entry.revision, {copy, name.copy(copy, name.size())}});
  };
  visit_catalog_entries(
      context_.catalog, {get_dataset_key(prefix)}, add_dataset,
      [=](const std::optional<CatalogFailure>& failure) {
        if (failure) return on_done(make_catalog_failure("list the datasets", *failure));
        on_done(std::shared_ptr<const std::deque<ListedDataset>>(listing, &listing->datasets));
      });
}

}  // namespace alate
