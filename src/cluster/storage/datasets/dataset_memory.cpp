#include "cluster/storage/datasets/dataset_memory.h"

#include <algorithm>
#include <cmath>

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Seconds kUseHalfLife = 10min;
/// After this many uses, a dataset has caught up with any that was popular before.
constexpr double kMaxUseCount = 16;
constexpr Duration kMinUseInterval = 100ms;
constexpr Duration kMinLeasedUseInterval = 1s;

}  // namespace

bool DatasetMemory::is_on_local_disk(const DatasetRecord& record) const {
  return record.metadata.has_content &&
         (record.file.is_inline() || record.file.find_replica(context_.get_store()) != nullptr);
}

void DatasetMemory::update_dataset(const DatasetRecord& record) {
  const auto [item, is_new] = entries_.try_emplace(record.name);
  Entry& entry = item->second;
  if (is_new) {
    entry.record_charge =
        context_.quota.charge_value(record.file.user, record.estimate_memory_size());
    entry.size = record.get_value_size();
    absent_bytes_ += entry.size;
  } else if (entry.is_pinned && is_on_local_disk(record)) {
    entry.is_pinned = false;
    pinned_bytes_ -= entry.size;
    set_evictable(*item, true);
  }
}

void DatasetMemory::remove_dataset(const std::string& name) {
  const auto item = entries_.find(name);
  if (item->second.value) release_value(*item);
  absent_bytes_ -= item->second.size;
  entries_.erase(item);
}

void DatasetMemory::set_evictable(EntryMap::value_type& item, bool is_evictable) {
  auto& [name, entry] = item;
  if (std::exchange(entry.is_evictable, is_evictable) == is_evictable) return;
  evictable_bytes_ += is_evictable ? entry.size : -entry.size;
  context_.quota.set_reclaimable_bytes(std::min(
      {evictable_bytes_, context_.quota.get_stored_bytes(), context_.quota.get_max_bytes() / 4}));
  if (is_evictable) {
    eviction_order_.emplace(entry.priority, name);
  } else {
    eviction_order_.erase({entry.priority, name});
  }
}

void DatasetMemory::store_value(const DatasetRecord& record, const Payload& value) {
  EntryMap::value_type& item = *entries_.find(record.name);
  Entry& entry = item.second;
  absent_bytes_ -= entry.size;
  entry.size = compute_memory_size(value);
  entry.value = std::make_shared<Payload>(value);
  entry.value_charge = context_.quota.charge_value(record.file.user, 0, value);
  if (!record.metadata.has_content && is_enabled(Safeguard::kOnlyCopyRetention)) return;
  // A holder that is cut off from the other stores could not load it again.
  entry.is_pinned = record.metadata.has_content && !is_on_local_disk(record) &&
                    pinned_bytes_ + entry.size <= compute_capacity() / 4;
  if (entry.is_pinned) pinned_bytes_ += entry.size;
  set_evictable(item, !entry.is_pinned);
}

void DatasetMemory::release_value(EntryMap::value_type& item) {
  Entry& entry = item.second;
  set_evictable(item, false);
  if (std::exchange(entry.is_pinned, false)) pinned_bytes_ -= entry.size;
  absent_bytes_ += entry.size;
  entry.value.reset();
  entry.value_charge = {};
}

const Payload* DatasetMemory::find_value(const std::string& name) const {
  const auto item = entries_.find(name);
  return item == entries_.end() ? nullptr : item->second.value.get();
}

LeasedValue DatasetMemory::lease_value(const std::string& name) const {
  const auto item = entries_.find(name);
  return item == entries_.end() ? nullptr : item->second.value;
}

void DatasetMemory::record_use(const std::string& name) {
  const auto item = entries_.find(name);
  if (item == entries_.end()) return;
  Entry& entry = item->second;
  const Instant now = context_.endpoint.get_now();
  const bool is_leased = entry.value.use_count() > 1;
  if (now - entry.use_time < (is_leased ? kMinLeasedUseInterval : kMinUseInterval)) return;
  auto position = eviction_order_.extract({entry.priority, item->first});
  const double half_life_count = now.time_since_epoch() / kUseHalfLife;
  const double use_count = std::min(std::exp2(entry.priority - half_life_count) + 1, kMaxUseCount);
  entry.priority = std::log2(use_count) + half_life_count;
  entry.use_time = now;
  if (position.empty()) return;
  position.value().first = entry.priority;
  eviction_order_.insert(std::move(position));
}

int64_t DatasetMemory::compute_full_capacity() const {
  const StorageQuota& quota = context_.quota;
  // Evicted values occupy the machine's memory until they are collected.
  const int64_t machine_room = std::min(quota.get_machine_room(), quota.get_max_bytes() / 4 * 3) +
                               limiter_.get_garbage_bytes();
  const int64_t room = std::min(quota.get_node_room(), machine_room);
  return std::clamp(quota.get_stored_bytes() + room, quota.get_max_bytes() / 64,
                    quota.get_max_bytes() / 8 * 5);
}

bool DatasetMemory::is_oversubscribed() const {
  return context_.quota.get_stored_bytes() + absent_bytes_ > compute_full_capacity();
}

int64_t DatasetMemory::compute_capacity() const {
  const int64_t full_capacity = compute_full_capacity();
  if (!is_oversubscribed()) return full_capacity;
  const StorageQuota& quota = context_.quota;
  const int64_t max_bytes = quota.get_max_bytes();
  const int64_t capacity = quota.get_stored_bytes() + quota.get_node_room() - max_bytes / 4;
  // If the machine's memory is the limit, the margin lets its nodes converge to equal capacities.
  return std::min(std::max(capacity, max_bytes / 8), full_capacity / 5 * 4);
}

bool DatasetMemory::is_half_reserved() const {
  return context_.quota.get_stored_bytes() - evictable_bytes_ > compute_capacity() / 2;
}

bool DatasetMemory::evict_values(int64_t byte_count) {
  const StorageQuota& quota = context_.quota;
  const int64_t max_stored_bytes = compute_capacity() - byte_count;
  if (max_stored_bytes < 0) return false;
  // Leased values may stay beyond the capacity, if the alternative is to evict one that has twice
  // their uses. A scan leases all of its values that are in memory as soon as it arrives.
  const int64_t slack_bytes = compute_full_capacity() - byte_count - max_stored_bytes;
  int64_t leased_bytes = 0;
  double leased_priority = 0;
  auto next = eviction_order_.begin();
  while (quota.get_stored_bytes() > max_stored_bytes && next != eviction_order_.end()) {
    EntryMap::value_type& item = *entries_.find(next++->second);
    const Entry& entry = item.second;
    if (entry.value.use_count() > 1) {
      if (leased_bytes == 0) leased_priority = entry.priority;
      leased_bytes += entry.size;
      continue;
    }
    if (entry.priority >= leased_priority + 1 &&
        quota.get_stored_bytes() <= max_stored_bytes + std::min(leased_bytes, slack_bytes))
      return true;
    const int64_t stored_bytes = quota.get_stored_bytes();
    release_value(item);
    limiter_.add_garbage(stored_bytes - quota.get_stored_bytes());
    on_eviction_(item.first);
  }
  return quota.get_stored_bytes() <= max_stored_bytes;
}

std::optional<StorageQuota::Charge> DatasetMemory::reserve_memory(const std::string& user,
                                                                  size_t byte_count,
                                                                  const Payload& value,
                                                                  Eviction eviction) {
  if (value.dependencies.is_refused) return std::nullopt;
  StorageQuota& quota = context_.quota;
  const auto has_room = [&] {
    if (!context_.host.is_durable() && is_enabled(Safeguard::kOnlyCopyRetention))
      return quota.has_room(user, byte_count, value);
    const auto size = static_cast<int64_t>(byte_count + compute_memory_size(value));
    if (eviction == Eviction::kForbidden)
      return quota.get_stored_bytes() + size <= compute_capacity();
    // While all values are leased, the user's quota is the limit.
    return evict_values(size) || quota.has_room(user, byte_count, value);
  };
  if (!has_room()) return std::nullopt;
  return quota.charge_value(user, byte_count, value);
}

}  // namespace alate
