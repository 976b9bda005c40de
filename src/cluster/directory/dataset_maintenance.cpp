// The part of DatasetStore that adds and removes holders and evicts cached values.
#include <algorithm>
#include <utility>

#include "base/format_count.h"
#include "cluster/directory/dataset_store.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaintenanceInterval = 500ms;
constexpr Duration kSettlingDelay = 300ms;  // New registrars get their entries meanwhile.
/// After a partition, holders return over about this time, and need no replacement.
constexpr Duration kReturnDelay = 3s;
constexpr Duration kUnusedCopyLifetime = 60s;
// 20 MB/s per machine. Unpaced copies stall the survivors; see journal/fleet-load.md.
constexpr Duration kReplacementTimePerByte = 50ns;
constexpr Duration kFailureWindow = 60s;
/// A draining node starts no copy while this much is in flight. Filling the buffers of all its
/// copies at once delays heartbeats; see journal/fault-testing.md.
constexpr uint64_t kDrainCopyByteLimit = 4 << 20;
constexpr uint64_t kCacheByteLimit = 1 << 30;

// A dataset is hot on a holder if, in this many consecutive intervals, this many of its tasks
// finish and on average over one and a half per thread are present.
constexpr int kHotIntervalCount = 5;
constexpr size_t kHotTaskCount = 4;
constexpr size_t kMaxHolderCount = 16;

}  // namespace

void DatasetStore::record_task(const std::string& name, Duration duration) {
  const auto dataset = held_.find(name);
  if (dataset == held_.end()) return;
  ++dataset->second.recent_task_count;
  dataset->second.recent_task_time += duration;
  dataset->second.last_use_time = services_.endpoint.get_now();
}

void DatasetStore::handle_member_change(const Member& member) {
  if (!member.is_live() && !member.is_client) {
    const Instant now = services_.endpoint.get_now();
    if (now - std::exchange(last_failure_time_, now) > kFailureWindow) recently_lost_nodes_.clear();
    recently_lost_nodes_.insert(member.id);
  } else if (is_enabled(Safeguard::kRepairPaceReset)) {
    // It still has its datasets.
    if (recently_lost_nodes_.erase(member.id) > 0) last_return_time_ = services_.endpoint.get_now();
  }
  schedule_reviews();
}

// A drop may be among the lost frames.
void DatasetStore::handle_epoch_end(NodeId peer) {
  if (!services_.endpoint.is_unreachable(peer)) schedule_reviews();
}

void DatasetStore::schedule_reviews() {
  for (auto& entry : held_)
    entry.second.review_time = services_.endpoint.get_now() + kSettlingDelay;
}

void DatasetStore::handle_peer_reachable(NodeId peer) {
  const Member* member = services_.membership.find_member(peer);
  if (member == nullptr || member->is_client) return schedule_reviews();
  last_return_time_ = services_.endpoint.get_now();
  handle_member_change(*member);
}

void DatasetStore::continue_drain(std::vector<std::string>& remaining) {
  if (copying_byte_count_ < kDrainCopyByteLimit) {
    for (auto& [name, dataset] : held_) review_holders(dataset);
  }
  if (held_.empty()) return;
  remaining.push_back(format_count(held_.size(), "dataset") + ", such as " + held_.begin()->first);
}

void DatasetStore::schedule_maintenance() {
  if (std::exchange(is_maintenance_scheduled_, true)) return;
  services_.endpoint.start_timer(kMaintenanceInterval, [this] { run_maintenance(); });
}

void DatasetStore::run_maintenance() {
  const Duration hot_task_time =
      kMaintenanceInterval * services_.membership.get_self().thread_count * 3 / 2;
  for (auto& [name, dataset] : held_) {
    const bool is_hot = !dataset.description.has_fixed_holders &&
                        dataset.recent_task_count >= kHotTaskCount &&
                        dataset.recent_task_time > hot_task_time;
    dataset.hot_interval_count = is_hot ? dataset.hot_interval_count + 1 : 0;
    dataset.recent_task_count = 0;
    dataset.recent_task_time = {};
    const bool has_expired =
        dataset.description.is_temporary &&
        services_.endpoint.get_now() - dataset.last_use_time > kUnusedCopyLifetime;
    if (services_.endpoint.get_now() >= dataset.review_time || has_expired ||
        dataset.hot_interval_count >= kHotIntervalCount) {
      review_holders(dataset);
    }
  }
  evict_cached_datasets();
  is_maintenance_scheduled_ = false;
  if (!held_.empty() || !cached_.empty()) schedule_maintenance();
}

// The most recently used value stays even if it alone exceeds the limit.
void DatasetStore::evict_cached_datasets() {
  std::vector<std::pair<Instant, std::string>> uses;
  for (const auto& [name, cached] : cached_) uses.emplace_back(cached.last_use_time, name);
  std::ranges::sort(uses, std::greater());
  if (uses.empty()) return;
  const uint64_t max_byte_count =
      std::min(kCacheByteLimit, services_.directory.get_quota().get_free_bytes() / 2);
  uint64_t byte_count = 0;
  for (const auto& [use_time, name] : uses) {
    if (byte_count > max_byte_count ||
        services_.endpoint.get_now() - use_time > kUnusedCopyLifetime) {
      cached_.erase(name);
    } else {
      byte_count += compute_payload_size(cached_[name].value);
    }
  }
}

void DatasetStore::review_holders(HeldDataset& dataset) {
  if (std::exchange(dataset.is_review_in_flight, true)) return;
  dataset.review_time = Instant::max();
  const std::string name = dataset.description.name;
  services_.directory.look_up_key(kDatasetKeyPrefix + name, [this, name](const auto& record) {
    const auto entry = held_.find(name);
    if (entry == held_.end()) return;
    entry->second.is_review_in_flight = false;
    if (!record) entry->second.review_time = {};
    if (record) adjust_holders(entry->second, *record);
  });
}

void DatasetStore::adjust_holders(HeldDataset& dataset, const DirectoryRecord& record) {
  Description& description = dataset.description;
  description.binding.merge(record.binding);
  if (description.binding.state != BindingState::kStored) return release_dataset(description.name);

  const NodeId self = services_.endpoint.get_node_id();
  std::vector<NodeId> all_holders{self};
  std::vector<NodeId> lasting_holders;
  if (!description.is_temporary && servers_.is_available(self)) lasting_holders.push_back(self);
  for (const auto& [node, entry] : record.entries) {
    if (node == self) continue;
    all_holders.push_back(node);
    if (entry == kPermanentHolderEntry && servers_.is_available(node)) {
      lasting_holders.push_back(node);
    }
  }
  const uint64_t available_count =
      std::ranges::count(servers_.list_reachable_servers(), false, &Member::is_draining);
  const bool is_hot = dataset.hot_interval_count >= kHotIntervalCount;
  if (is_hot) dataset.hot_interval_count = 0;

  if (lasting_holders.size() < std::min(description.required_holder_count, available_count)) {
    dataset.review_time = {};
    const NodeId leader = std::ranges::min(
        all_holders, {}, [&](NodeId node) { return std::pair(!servers_.is_draining(node), node); });
    // A machine that is cut off would otherwise fill its memory with second copies of its own.
    if (self != leader || !servers_.reaches_majority() ||
        !is_enabled(Safeguard::kHolderReplacement))
      return;
    if (servers_.is_draining(self) ? copying_byte_count_ < kDrainCopyByteLimit
                                   : reserve_copy_time(dataset.value)) {
      add_holder(dataset, lasting_holders, false);
    }
  } else if (servers_.is_draining(self) || is_surplus_holder(description, lasting_holders) ||
             (description.is_temporary &&
              services_.endpoint.get_now() - dataset.last_use_time > kUnusedCopyLifetime)) {
    if (!lasting_holders.empty()) hand_over_dataset(dataset, lasting_holders);
  } else if (is_hot && all_holders.size() < kMaxHolderCount && is_enabled(Safeguard::kHotHolders)) {
    add_holder(dataset, all_holders, true);
  }
}

// The directory may list a holder that has just crashed, so each that is relied on must confirm.
void DatasetStore::hand_over_dataset(HeldDataset& dataset, std::vector<NodeId> lasting_holders) {
  Description description = dataset.description;
  description.is_temporary = false;
  std::ranges::sort(lasting_holders);
  lasting_holders.resize(std::min(lasting_holders.size(), description.required_holder_count));
  dataset.is_review_in_flight = true;
  store_on_holders(description, dataset.value, lasting_holders,
                   [this, name = description.name](const std::optional<Failure>& failure) {
                     const auto entry = held_.find(name);
                     if (entry == held_.end()) return;
                     // A store that arrived meanwhile has scheduled a review: its sender may rely
                     // on this copy.
                     if (!failure && entry->second.review_time == Instant::max())
                       return release_dataset(name);
                     entry->second.is_review_in_flight = false;
                     entry->second.review_time = {};
                   });
}

// The nodes of a machine do not coordinate: each takes an equal share of the rate, and starts at a
// random phase. After the failure of a few nodes, only a few have anything to copy.
bool DatasetStore::reserve_copy_time(const Payload& value) {
  const Membership& membership = services_.membership;
  const int64_t node_count =
      std::ranges::count(membership.get_servers(), membership.get_self().machine, &Member::machine);
  const int64_t share_count =
      std::max<int64_t>(1, std::min(node_count, std::ssize(recently_lost_nodes_)));
  const Duration copy_time =
      kReplacementTimePerByte * share_count * compute_payload_size(value) + 1ns;
  const Instant now = services_.endpoint.get_now();
  if (now < last_return_time_ + kReturnDelay) return false;
  if (next_copy_time_ + 2 * kMaintenanceInterval < now) {
    next_copy_time_ = now + Duration(services_.endpoint.generate_random() % copy_time.count());
  }
  if (next_copy_time_ > now + kMaintenanceInterval) return false;
  next_copy_time_ += copy_time;
  return true;
}

// A healed partition brings back holders that were replaced. Only nodes with lower ids make this
// one unnecessary, so the holders cannot all leave.
bool DatasetStore::is_surplus_holder(const Description& description,
                                     const std::vector<NodeId>& lasting_holders) const {
  if (description.has_fixed_holders || description.is_temporary) return false;
  const Member& self = services_.membership.get_self();
  std::set<std::string> machines;
  size_t lower_count = 0;
  for (const NodeId node : lasting_holders) {
    const Member* member = services_.membership.find_member(node);
    if (node >= self.id || member == nullptr) continue;
    machines.insert(member->machine);
    ++lower_count;
  }
  return lower_count >= description.required_holder_count &&
         (machines.size() >= description.required_holder_count || machines.contains(self.machine));
}

void DatasetStore::add_holder(HeldDataset& dataset, const std::vector<NodeId>& existing,
                              bool is_temporary) {
  Description description = dataset.description;
  description.is_temporary = is_temporary;
  dataset.is_review_in_flight = true;
  const uint64_t size = compute_payload_size(dataset.value);
  copying_byte_count_ += size;
  store_on_holders(description, dataset.value, select_new_holders(1, existing),
                   [this, size, name = description.name](const std::optional<Failure>&) {
                     copying_byte_count_ -= size;
                     const auto entry = held_.find(name);
                     if (entry != held_.end()) entry->second.is_review_in_flight = false;
                   });
}

}  // namespace alate
