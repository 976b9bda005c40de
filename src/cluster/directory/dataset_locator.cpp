#include "cluster/directory/dataset_locator.h"

#include <utility>

namespace alate {
namespace {

constexpr std::chrono::seconds kRefreshAge{2};

// A refresh and a prefetch wait until the current map is probably done.
constexpr std::chrono::milliseconds kRefreshDelay{100};
constexpr size_t kLookupCountBeforePrefetch = 3;
constexpr std::chrono::milliseconds kPrefetchDelay{500};
constexpr size_t kMaxPrefetchServerCount = 256;
constexpr size_t kMaxPrefetchEntryCount = 16384;

}  // namespace

std::optional<Failure> check_dataset_state(const std::string& name, BindingState state) {
  if (state == BindingState::kStored) return std::nullopt;
  std::string reason = "does not exist";
  if (state == BindingState::kDropped) reason = "was dropped";
  if (state == BindingState::kConflicting) {
    reason = "was bound to two different values during a failure; put it under a new name";
  }
  return Failure{FailureKind::kInvalidName, "dataset " + name + " " + reason};
}

Failure make_holders_lost_failure(const std::string& name, NodeId holder) {
  return {FailureKind::kHoldersLost,
          "every holder of dataset " + name +
              " is lost or unreachable; put the same value again to restore it",
          holder};
}

const DatasetLocation* DatasetLocator::find_location(const std::string& name) {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return nullptr;
  Entry& entry = found->second;
  const auto is_valid = [&] { return entry.location && !entry.location->holders.empty(); };
  if (is_valid() && entry.waiting_callbacks.empty() &&
      endpoint_.get_now() - entry.refresh_time > kRefreshAge) {
    entry.refresh_time = endpoint_.get_now();
    endpoint_.start_timer(kRefreshDelay, [this, name] {
      refresh_location(name, [](const std::optional<Failure>&) {});
    });
  }
  return is_valid() ? &*entry.location : nullptr;
}

void DatasetLocator::refresh_location(const std::string& name, CompletionCallback on_done) {
  std::vector<CompletionCallback>& waiting_callbacks = entries_[name].waiting_callbacks;
  waiting_callbacks.push_back(std::move(on_done));
  if (waiting_callbacks.size() == 1) start_lookup(name);
}

void DatasetLocator::prefetch_locations() {
  const size_t server_count = directory_.get_server_view().list_reachable_servers().size();
  if (server_count == 0 || server_count > kMaxPrefetchServerCount) return;
  const auto store_records = [this](const Directory::RecordMap& records) {
    for (const auto& [name, record] : records) {
      if (record.binding.state == BindingState::kStored && !entries_.contains(name))
        apply_record(name, record);
    }
  };
  directory_.list_records(kDatasetKeyPrefix, kMaxPrefetchEntryCount / server_count, store_records);
}

void DatasetLocator::start_lookup(const std::string& name) {
  if (++lookup_count_ == kLookupCountBeforePrefetch &&
      directory_.get_server_view().is_on_client()) {
    endpoint_.start_timer(kPrefetchDelay, [this] { prefetch_locations(); });
  }
  const auto initial_count = std::ssize(entries_[name].waiting_callbacks);
  const auto handle_record = [=, this](const std::optional<DirectoryRecord>& record) {
    const std::optional<Failure> failure = apply_record(name, record);
    if (failure) invalidate_location(name);
    Entry& entry = entries_[name];
    auto callbacks = std::exchange(entry.waiting_callbacks, {});
    const bool is_invalid_name = failure && failure->kind == FailureKind::kInvalidName;
    if (is_invalid_name && std::ssize(callbacks) > initial_count) {
      // A put may have returned between the registrars' answers and the later calls.
      entry.waiting_callbacks.assign(callbacks.begin() + initial_count, callbacks.end());
      callbacks.resize(initial_count);
      start_lookup(name);
    } else if (!entry.location) {
      entries_.erase(name);
    }
    for (const CompletionCallback& callback : callbacks) callback(failure);
  };
  directory_.look_up_name(kDatasetKeyPrefix + name, handle_record, Duration::zero());
}

std::optional<Failure> DatasetLocator::apply_record(const std::string& name,
                                                    const std::optional<DirectoryRecord>& record) {
  const std::optional<DatasetLocation>& previous = entries_[name].location;
  const NodeId old_holder = previous && !previous->holders.empty() ? previous->holders[0] : kNoNode;
  // Becoming a holder during the lookup also sets `previous`.
  const bool was_located = entries_[name].refresh_time != Instant();
  if (!record && !previous) {
    return Failure{FailureKind::kHoldersLost,
                   "cannot look up dataset " + name + ": too few servers are reachable"};
  }
  if (!record || (was_located && record->binding.state < BindingState::kStored)) {
    return make_holders_lost_failure(name, old_holder);
  }
  if (auto failure = check_dataset_state(name, record->binding.state)) return failure;
  if (record->entries.empty()) return make_holders_lost_failure(name, old_holder);
  if (auto failure = check_hash(name, record->binding.hash)) return failure;
  Entry& entry = entries_[name];
  entry.refresh_time = endpoint_.get_now();
  entry.location->holders.clear();
  for (const auto& holder : record->entries) entry.location->holders.push_back(holder.first);
  return std::nullopt;
}

std::optional<Failure> DatasetLocator::check_hash(const std::string& name,
                                                  const ContentHash& hash) {
  std::optional<DatasetLocation>& location = entries_[name].location;
  if (!location || (location->hash != hash && !is_enabled(Safeguard::kHashRetention)))
    location = DatasetLocation{.hash = hash};
  if (location->hash == hash) return std::nullopt;
  return check_dataset_state(name, BindingState::kConflicting);
}

void DatasetLocator::remove_holder(const std::string& name, NodeId node) {
  const auto entry = entries_.find(name);
  if (entry != entries_.end() && entry->second.location)
    std::erase(entry->second.location->holders, node);
}

void DatasetLocator::invalidate_location(const std::string& name) {
  const auto entry = entries_.find(name);
  if (entry != entries_.end() && entry->second.location) entry->second.location->holders.clear();
}

}  // namespace alate
