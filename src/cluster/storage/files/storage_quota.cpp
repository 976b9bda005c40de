#include "cluster/storage/files/storage_quota.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <utility>

namespace alate {

std::vector<BlobPtr> list_blobs(const Payload& value) {
  std::vector<BlobPtr> blobs;
  boost::unordered_flat_set<const Blob*> visited;
  const auto add_blobs = [&](const Dependencies& dependencies) {
    for (const BlobPtr& blob : dependencies.blobs) {
      if (visited.insert(blob.get()).second) blobs.push_back(blob);
    }
  };
  add_blobs(value.dependencies);
  for (size_t index = 0; index != visited.size(); ++index)
    add_blobs(blobs[index]->get_dependencies());
  return blobs;
}

uint64_t compute_memory_size(const Payload& value) {
  uint64_t size = value.bytes.size();
  if (value.dependencies.is_refused) return size;
  for (const BlobPtr& blob : list_blobs(value)) size += blob->get_memory_size();
  return size;
}

void StorageQuota::Usage::add_bytes(int64_t byte_count) {
  total_bytes += byte_count;
  quota.stored_bytes_ += byte_count;
  quota.budget_->used_bytes += byte_count;
}

StorageQuota::Charge::~Charge() {
  if (usage_ == nullptr) return;
  usage_->add_bytes(-byte_count_);
  for (const BlobPtr& blob : blobs_) {
    if (--usage_->charge_counts[blob.get()] != 0) continue;
    usage_->charge_counts.erase(blob.get());
    usage_->add_bytes(-blob->get_memory_size());
    blob->set_stored(false);
  }
}

void StorageQuota::Charge::swap(Charge& other) noexcept {
  std::swap(usage_, other.usage_);
  std::swap(byte_count_, other.byte_count_);
  std::swap(blobs_, other.blobs_);
}

void StorageQuota::set_limits(std::shared_ptr<MemoryBudget> budget,
                              std::function<int64_t()> get_machine_room) {
  budget_ = std::move(budget);
  get_machine_room_ = std::move(get_machine_room);
}

StorageQuota::Usage& StorageQuota::get_usage(const std::string& user) {
  return usages_.try_emplace(user, Usage{*this}).first->second;
}

bool StorageQuota::has_room(const std::string& user, size_t byte_count, const Payload& value) {
  const Usage& usage = get_usage(user);
  int64_t added_bytes = byte_count + value.bytes.size();
  for (const BlobPtr& blob : list_blobs(value)) {
    if (!usage.charge_counts.contains(blob.get())) added_bytes += blob->get_memory_size();
  }
  const int64_t room =
      std::min(budget_->max_bytes / 8 * 5 - usage.total_bytes, get_machine_room_());
  return usage.total_bytes + added_bytes <=
         budget_->compute_limit(usage.total_bytes, usage.total_bytes + room);
}

uint64_t StorageQuota::get_free_bytes() const {
  return std::max<int64_t>(0, std::min(get_node_room(), get_machine_room_()));
}

void StorageQuota::set_reclaimable_bytes(int64_t byte_count) {
  budget_->used_bytes -= byte_count - std::exchange(reclaimable_bytes_, byte_count);
}

StorageQuota::Charge StorageQuota::charge_value(const std::string& user, size_t byte_count,
                                                const Payload& value) {
  Charge charge;
  Usage& usage = get_usage(user);
  charge.usage_ = &usage;
  charge.byte_count_ = byte_count + value.bytes.size();
  charge.blobs_ = list_blobs(value);
  usage.add_bytes(charge.byte_count_);
  for (const BlobPtr& blob : charge.blobs_) {
    if (usage.charge_counts[blob.get()]++ != 0) continue;
    usage.add_bytes(blob->get_memory_size());
    blob->set_stored(true);
  }
  return charge;
}

}  // namespace alate
