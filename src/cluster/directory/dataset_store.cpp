#include "cluster/directory/dataset_store.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "cluster/directory/completion_barrier.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

constexpr size_t kDefaultHolderCount = 2;
constexpr int kStoreRetryCount = 2;
/// Roughly what the store uses for an empty dataset.
constexpr size_t kDatasetOverheadBytes = 768;
constexpr std::string_view kMemoryLimitReply = "memory-limit";
// A put may fail before its other holders have the value. An earlier review would race with it.
constexpr std::chrono::seconds kFirstReviewDelay{30};

std::optional<Failure> check_put_binding(const std::string& name, const ContentHash& hash,
                                         const std::optional<NameBinding>& binding) {
  if (!binding) {
    return Failure{FailureKind::kNodeDownNotApplied,
                   "cannot name dataset " + name + ": no majority of the servers is reachable"};
  }
  if (binding->hash == hash && binding->state != BindingState::kConflicting) return std::nullopt;
  const std::string stem = name.starts_with('(') ? name.substr(0, name.size() - 1) : "(" + name;
  return Failure{FailureKind::kInvalidName,
                 "dataset " + name + " already has a different value, and a name is write-once; " +
                     "use a versioned name such as '" + stem + " 2)"};
}

}  // namespace

Bytes DatasetStore::Description::encode() const {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(name);
  binding.write(writer);
  writer.write_varint(required_holder_count);
  writer.write_byte(has_fixed_holders);
  writer.write_byte(is_temporary);
  return bytes;
}

DatasetStore::Description DatasetStore::Description::read(ByteReader& reader) {
  return {std::string(reader.read_bytes()), NameBinding::read(reader), reader.read_varint(),
          reader.read_byte() != 0, reader.read_byte() != 0};
}

DatasetStore::DatasetStore(const ClusterServices& services)
    : services_(services), servers_(services.directory.get_server_view()) {
  services.endpoint.register_service(ServiceId::kDatasets, *this);
  RequestService& requests = services.requests;
  requests.register_method("dataset.store", std::bind_front(&DatasetStore::handle_store, this));
  requests.register_method("dataset.fetch", std::bind_front(&DatasetStore::handle_fetch, this));
  services.directory.watch_missed_drops(kDatasetKeyPrefix, [this](const std::string& name) {
    if (const auto entry = held_.find(name); entry != held_.end()) entry->second.review_time = {};
  });
}

void DatasetStore::put_dataset(const std::string& name, const ContentHash& hash,
                               const Payload& value, const std::string& user,
                               const std::vector<NodeId>& holders,
                               const CompletionCallback& on_done) {
  const std::string key = kDatasetKeyPrefix + name;
  const auto has_unknown_outcome = std::make_shared<bool>();
  const auto finish_put = [=, this](const std::optional<Failure>& failure) {
    if (!failure || failure->kind != FailureKind::kMemoryLimit || *has_unknown_outcome) {
      return on_done(failure);
    }
    services_.directory.cancel_reservation(key, hash, [=] { on_done(failure); });
  };
  const auto store_value = [=, this](const std::optional<NameBinding>& binding) {
    if (binding && binding->state == BindingState::kUnbound) {
      return finish_put(make_name_limit_failure("dataset " + name, user));
    }
    if (auto failure = check_put_binding(name, hash, binding)) return on_done(failure);
    services_.locator.invalidate_location(name);
    Description description{name, *binding, holders.size(), !holders.empty()};
    description.has_unknown_outcome = has_unknown_outcome;
    if (binding->state == BindingState::kDropped) {
      ++description.binding.generation;
      description.binding.user = user;
    }
    description.binding.state = BindingState::kStored;
    store_bound_value(description, binding->state == BindingState::kStored, value, holders,
                      finish_put);
  };
  services_.directory.bind_key(key, {BindingState::kReserved, hash, user}, store_value);
}

void DatasetStore::store_bound_value(Description description, bool was_stored, const Payload& value,
                                     const std::vector<NodeId>& holders,
                                     const CompletionCallback& on_done) {
  if (!holders.empty()) return store_on_holders(description, value, holders, on_done);
  description.required_holder_count = kDefaultHolderCount;
  if (!was_stored)
    return store_on_default_holders(description, value, {}, kStoreRetryCount, on_done);
  services_.locator.refresh_location(
      description.name, [=, this](const std::optional<Failure>& failure) {
        std::vector<NodeId> existing;
        if (!failure) existing = services_.locator.find_location(description.name)->holders;
        if (existing.size() >= kDefaultHolderCount) return on_done(std::nullopt);
        store_on_default_holders(description, value, existing, kStoreRetryCount, on_done);
      });
}

// Among the nodes that got the fewest copies from this one, this node is first: it needs no
// transfer.
std::vector<NodeId> DatasetStore::select_new_holders(size_t count,
                                                     const std::vector<NodeId>& existing) {
  std::vector<NodeId> holders =
      servers_.select_on_distinct_machines(count, existing, [this](NodeId node) {
        const bool is_self = node == services_.endpoint.get_node_id();
        return uint64_t{placement_counts_[node]} << 32 |
               (is_self ? 0 : services_.endpoint.generate_random() >> 32);
      });
  for (const NodeId node : holders) ++placement_counts_[node];
  return holders;
}

void DatasetStore::store_on_default_holders(const Description& description, const Payload& value,
                                            std::vector<NodeId> holders, int retry_count,
                                            const CompletionCallback& on_done) {
  std::erase_if(holders, [this](NodeId node) { return services_.membership.is_down(node); });
  for (const NodeId node : select_new_holders(kDefaultHolderCount - holders.size(), holders)) {
    holders.push_back(node);
  }
  if (holders.empty()) {
    return on_done(Failure{FailureKind::kNodeDownNotApplied, "no server is reachable"});
  }
  store_on_holders(description, value, holders, [=, this](const std::optional<Failure>& failure) {
    if (!failure || failure->kind == FailureKind::kInvalidName || retry_count == 0) {
      return on_done(failure);
    }
    std::vector<NodeId> remaining = holders;
    if (failure->kind == FailureKind::kMemoryLimit) std::erase(remaining, failure->node);
    store_on_default_holders(description, value, remaining, retry_count - 1, on_done);
  });
}

void DatasetStore::store_on_holders(const Description& description, const Payload& value,
                                    const std::vector<NodeId>& holders,
                                    const CompletionCallback& on_done) {
  const auto failure = std::make_shared<std::optional<Failure>>();
  const auto arrive = make_completion_barrier(holders.size(), [=] { on_done(*failure); });
  for (const NodeId node : holders) {
    const auto handle_reply = [=, this, name = description.name](std::optional<ByteView> reply) {
      if (!reply) {
        if (description.has_unknown_outcome) *description.has_unknown_outcome = true;
        *failure = Failure{FailureKind::kNodeDownUnknown,
                           "cannot store dataset " + name + ": node " +
                               services_.membership.get_name(node) + " is down",
                           node};
      } else if (*reply == kMemoryLimitReply) {
        *failure = Failure{FailureKind::kMemoryLimit,
                           "cannot store dataset " + name + ": node " +
                               services_.membership.get_name(node) +
                               " has too little memory left for user " + description.binding.user +
                               "; drop datasets or jobs, or raise --max-memory",
                           node};
      } else if (!reply->empty()) {
        *failure = Failure{FailureKind::kInvalidName, std::string(*reply)};
      }
      arrive();
    };
    services_.payload_requests.send_request(node, "dataset.store", value, description.encode(),
                                            handle_reply);
  }
}

void DatasetStore::handle_store(ReplyAddress address, ByteView request) {
  ByteReader reader(request);
  Payload value = services_.payload_requests.read_payload(reader, address.node);
  const Description description = Description::read(reader);
  const std::string& name = description.name;
  const std::string& user = description.binding.user;
  const size_t overhead_bytes = kDatasetOverheadBytes + 2 * name.size();
  StorageQuota& quota = services_.directory.get_quota();
  if (!held_.contains(name) &&
      (value.dependencies.is_refused || !quota.has_room(user, overhead_bytes, value))) {
    return services_.requests.send_reply(address, kMemoryLimitReply);
  }
  if (const auto failure = services_.locator.check_hash(name, description.binding.hash)) {
    return services_.requests.send_reply(address, failure->message);
  }
  const auto [entry, is_new] = held_.try_emplace(name);
  HeldDataset& dataset = entry->second;
  if (is_new || !description.is_temporary) dataset.description = description;
  if (is_new) {
    dataset.charge = quota.charge_value(user, overhead_bytes, value);
    dataset.value = std::move(value);
  }
  dataset.last_use_time = services_.endpoint.get_now();
  dataset.review_time =
      std::min(dataset.review_time, services_.endpoint.get_now() + kFirstReviewDelay);
  cached_.erase(name);
  schedule_maintenance();
  services_.directory.announce_entry(
      kDatasetKeyPrefix + name, description.binding,
      dataset.description.is_temporary ? kTemporaryHolderEntry : kPermanentHolderEntry,
      [=, this] { services_.requests.send_reply(address, {}); });
}

const Payload* DatasetStore::find_held_value(const std::string& name) const {
  const auto dataset = held_.find(name);
  return dataset == held_.end() ? nullptr : &dataset->second.value;
}

void DatasetStore::fetch_dataset(const std::string& name, FetchCallback on_done) {
  if (const Payload* value = find_held_value(name)) return on_done(*value);
  const DatasetLocation* location = services_.locator.find_location(name);
  if (location == nullptr) {
    return services_.locator.refresh_location(name, [=, this](const auto& failure) {
      if (!failure) return fetch_dataset(name, on_done);
      cached_.erase(name);
      on_done(*failure);
    });
  }
  if (const auto cached = cached_.find(name); cached != cached_.end()) {
    cached->second.last_use_time = services_.endpoint.get_now();
    return on_done(cached->second.value);
  }
  std::vector<FetchCallback>& callbacks = fetches_[name];
  callbacks.push_back(std::move(on_done));
  if (callbacks.size() > 1) return;
  fetch_from_holders(name, *location, false);
}

void DatasetStore::locate_and_fetch(const std::string& name) {
  services_.locator.refresh_location(name, [this, name](const std::optional<Failure>& failure) {
    if (failure) return complete_fetch(name, *failure);
    fetch_from_holders(name, *services_.locator.find_location(name), true);
  });
}

void DatasetStore::fetch_from_holders(const std::string& name, DatasetLocation location,
                                      bool is_fresh) {
  Membership& membership = services_.membership;
  const NodeId holder = std::ranges::min(location.holders, {}, [&](NodeId node) {
    const Member* member = membership.find_member(node);
    return std::tuple(membership.is_down(node),
                      member == nullptr || member->machine != membership.get_self().machine,
                      node ^ membership.get_self().id);
  });
  std::erase(location.holders, holder);

  services_.requests.send_request(
      holder, "dataset.fetch", encode_fields(location.hash) + name,
      [=, this](std::optional<ByteView> reply) {
        if (reply && !reply->empty()) {
          ByteReader reader(*reply);
          return complete_fetch(name, services_.payload_requests.read_payload(reader, holder));
        }
        if (!std::ranges::all_of(location.holders, [this](NodeId node) {
              return services_.membership.is_down(node);
            })) {
          return fetch_from_holders(name, location, is_fresh);
        }
        if (!is_fresh && is_enabled(Safeguard::kStaleHintRetry)) return locate_and_fetch(name);
        complete_fetch(name, make_holders_lost_failure(name, holder));
      });
}

void DatasetStore::complete_fetch(const std::string& name, const FetchResult& result) {
  cached_.erase(name);
  if (const auto* value = std::get_if<Payload>(&result)) {
    evict_cached_datasets();
    cached_[name] = {*value, services_.endpoint.get_now(),
                     cache_quota_.charge_value({}, 0, *value)};
    schedule_maintenance();
  }
  const auto callbacks = fetches_.extract(name);
  for (const FetchCallback& callback : callbacks.mapped()) callback(result);
}

void DatasetStore::handle_fetch(ReplyAddress address, ByteView request) {
  ByteReader reader(request);
  const auto hash = reader.read_fixed<ContentHash>();
  const auto dataset = held_.find(std::string(reader.get_remaining()));
  if (dataset == held_.end() ||
      (dataset->second.description.binding.hash != hash && is_enabled(Safeguard::kServingByHash))) {
    return services_.requests.send_reply(address, {});
  }
  dataset->second.caching_nodes.insert(address.node);
  services_.payload_requests.send_reply(address, dataset->second.value, {});
}

void DatasetStore::drop_dataset(const std::string& name, const std::string& user,
                                const CompletionCallback& on_done) {
  const std::string key = kDatasetKeyPrefix + name;
  const Failure no_majority{
      FailureKind::kNodeDownUnknown,
      "cannot drop dataset " + name + ": no majority of the servers is reachable"};
  services_.directory.look_up_key(key, [=, this](const std::optional<DirectoryRecord>& record) {
    if (!record) return on_done(no_majority);
    NameBinding binding = record->binding;
    if (auto failure = check_dataset_state(name, binding.state)) return on_done(failure);
    if (binding.user != user) {
      return on_done(
          Failure{FailureKind::kInvalidName,
                  "only the user " + binding.user + ", who put dataset " + name + ", may drop it"});
    }
    std::set<NodeId> nodes{services_.endpoint.get_node_id()};
    for (const auto& entry : record->entries) nodes.insert(entry.first);
    binding.state = BindingState::kDropped;
    services_.directory.bind_key(key, binding, [=, this](const std::optional<NameBinding>& result) {
      if (!result) return on_done(no_majority);
      // A holder may have been added since the first lookup.
      services_.directory.look_up_key(key, [=, this](const std::optional<DirectoryRecord>& latest) {
        std::set<NodeId> holders = nodes;
        if (latest && latest->binding.state == BindingState::kDropped) {
          for (const auto& entry : latest->entries) holders.insert(entry.first);
        }
        send_drops(name, holders, [on_done] { on_done(std::nullopt); });
      });
    });
  });
}

void DatasetStore::send_drops(const std::string& name, const std::set<NodeId>& nodes,
                              std::function<void()> on_done) {
  const auto arrive = make_completion_barrier(nodes.size(), std::move(on_done));
  for (const NodeId node : nodes) {
    services_.endpoint.send_frame(node, ServiceId::kDatasets, name);
    services_.endpoint.call_when_acknowledged(node, [arrive](bool) { arrive(); });
  }
}

// The only frame is the name of a dropped dataset.
void DatasetStore::handle_frame(NodeId /*source*/, ByteView payload) {
  const std::string name(payload);
  cached_.erase(name);
  services_.locator.invalidate_location(name);
  const auto dataset = held_.find(name);
  if (dataset == held_.end()) return;
  send_drops(name, dataset->second.caching_nodes, [] {});
  dataset->second.description.binding.state = BindingState::kDropped;
  release_dataset(name);
}

void DatasetStore::release_dataset(const std::string& name) {
  const auto dataset = held_.extract(name);
  services_.directory.announce_entry(kDatasetKeyPrefix + name, dataset.mapped().description.binding,
                                     {});
}

void DatasetStore::handle_peer_exit(NodeId peer) {
  placement_counts_.erase(peer);
  for (auto& entry : held_) entry.second.caching_nodes.erase(peer);
}

}  // namespace alate
