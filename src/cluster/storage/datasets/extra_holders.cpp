#include "cluster/storage/datasets/extra_holders.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace alate {
namespace {

// A dataset is hot on a holder if, in this many consecutive intervals, this many of its tasks
// finish and on average over one and a half per thread are present.
constexpr int kHotIntervalCount = 5;
constexpr size_t kHotTaskCount = 4;
// Many datasets together can overload a holder too. It then offers the one with the most
// interactive tasks, of those that have had some in this many consecutive intervals.
constexpr int kPopularIntervalCount = 3;
constexpr double kIntervalWeight = 0.25;
constexpr int kIdleIntervalCount = 2;
constexpr size_t kMaxHolderCount = 16;
constexpr uint64_t kFreeMemoryDivisor = 4;
constexpr std::chrono::seconds kUnusedCopyLifetime{60};

}  // namespace

ExtraHolders::ExtraHolders(const StorageContext& context, DatasetLocator& locator,
                           DatasetHolder& holder)
    : context_(context), locator_(locator), holder_(holder) {
  context.requests.register_method<OfferDatasetRequest>(
      std::bind_front(&ExtraHolders::handle_offer, this));
}

void ExtraHolders::record_tasks(const std::string& name, size_t count, Duration duration,
                                bool is_interactive) {
  Usage& usage = usages_[name];
  if (is_interactive) usage.interactive_task_count += count;
  usage.task_count += count;
  usage.task_time += duration * static_cast<int64_t>(count);
}

void ExtraHolders::handle_tick(Duration interval) {
  const Duration capacity = interval * context_.membership.get_self().thread_count;
  Duration total_task_time{};
  for (auto& [name, usage] : usages_) {
    total_task_time += usage.task_time;
    if (const auto copy = copies_.find(name); copy != copies_.end())
      copy->second.last_use_time = context_.endpoint.get_now();
    const bool is_hot = usage.task_count >= kHotTaskCount && usage.task_time > capacity * 3 / 2;
    const auto count = static_cast<double>(usage.interactive_task_count);
    usage = {.hot_interval_count = is_hot ? usage.hot_interval_count + 1 : 0,
             .interactive_interval_count = count > 0 ? usage.interactive_interval_count + 1 : 0,
             .mean_interactive_task_count =
                 std::lerp(usage.mean_interactive_task_count, count, kIntervalWeight)};
    if (usage.hot_interval_count >= kHotIntervalCount && !is_offering_ && may_gain_holder(name))
      offer_dataset(name, false);
  }
  std::erase_if(usages_, [](const auto& entry) {
    return entry.second.hot_interval_count == 0 && entry.second.interactive_interval_count == 0;
  });
  if (!is_offering_ && congestion_.is_overloaded()) {
    if (const std::string* name = find_popular_dataset()) offer_dataset(*name, true);
  }
  const bool is_idle = total_task_time < capacity / 2 && context_.host.has_idle_worker();
  idle_interval_count_ = is_idle ? std::min(idle_interval_count_ + 1, kIdleIntervalCount) : 0;
  remove_unused_copies();
}

const std::string* ExtraHolders::find_popular_dataset() const {
  const std::string* popular_name = nullptr;
  double max_task_count = 0;
  for (const auto& [name, usage] : usages_) {
    if (usage.interactive_interval_count < kPopularIntervalCount ||
        usage.mean_interactive_task_count <= max_task_count || !may_gain_holder(name))
      continue;
    popular_name = &name;
    max_task_count = usage.mean_interactive_task_count;
  }
  return popular_name;
}

bool ExtraHolders::may_gain_holder(const std::string& name) const {
  if (holder_.find_value(name) == nullptr || !is_enabled(Safeguard::kHotHolders)) return false;
  const DatasetRecordPtr record = locator_.find_record(name);
  return !record->metadata.has_fixed_holders &&
         context_.placement.compute_all_holders(*record).size() < kMaxHolderCount;
}

void ExtraHolders::offer_dataset(const std::string& name, bool is_interactive) {
  const ServerView& servers = context_.placement.get_servers();
  const DatasetRecordPtr record = locator_.find_record(name);
  std::vector<NodeId> excluded_nodes = context_.placement.compute_all_holders(*record);
  for (const Member* executor : servers.list_executors()) {
    if (is_interactive && congestion_.is_congested(executor->id))
      excluded_nodes.push_back(executor->id);
  }
  const OfferDatasetRequest request{compute_payload_size(*holder_.find_value(name)), is_interactive,
                                    record};
  // Another server of an executor's machine would only compete with it for the cores.
  if (const NodeId node = servers.select_random_server(excluded_nodes);
      node != kNoNode && (!is_interactive || servers.is_executor(node))) {
    is_offering_ = true;
    context_.requests.send_request(node, request, [=, this](std::optional<bool> is_accepted) {
      is_offering_ = false;
      if (is_accepted.value_or(false)) usages_.erase(name);
    });
  }
}

void ExtraHolders::handle_offer(const OfferDatasetRequest& request,
                                Responder<OfferDatasetRequest> respond) {
  const uint64_t size = request.value_size;
  const DatasetRecordPtr record = request.record;
  uint64_t used_bytes = 0;
  for (const auto& entry : copies_) used_bytes += entry.second.size;
  const bool is_idle = request.is_interactive
                           ? !congestion_.is_congested(context_.endpoint.get_node_id())
                           : idle_interval_count_ >= kIdleIntervalCount;
  if (is_accepting_ || !is_idle ||
      used_bytes + size > (used_bytes + context_.quota.get_free_bytes()) / kFreeMemoryDivisor) {
    return respond(false);
  }
  is_accepting_ = true;
  copies_[record->name] = {size, context_.endpoint.get_now()};
  const auto finish_offer = [=, this](bool is_holder) {
    is_accepting_ = false;
    respond(is_holder);
  };
  // The load comes first, because a task that reached this node before it would be placed again.
  holder_.load_dataset(record, [=, this](const std::optional<Failure>& failure) {
    const DatasetRecordPtr latest = locator_.find_record(record->name);
    !failure&& latest ? update_record(*latest, true, finish_offer) : finish_offer(false);
  });
}

void ExtraHolders::update_record(const DatasetRecord& record, bool is_extra_holder,
                                 const std::function<void(bool)>& on_done) {
  const NodeId self = context_.endpoint.get_node_id();
  DatasetMetadata metadata = record.metadata;
  std::erase_if(metadata.extra_holders, [&](NodeId node) {
    return node == self || context_.membership.find_member(node) == nullptr ||
           context_.membership.is_down(node);
  });
  if (is_extra_holder) metadata.extra_holders.push_back(self);
  context_.catalog.commit_transaction(
      record.make_update(metadata),
      [on_done](const CatalogResult& result) { on_done(!result.failure && result.is_committed); });
}

void ExtraHolders::remove_unused_copies() {
  std::erase_if(copies_, [this](const auto& entry) {
    if (context_.endpoint.get_now() - entry.second.last_use_time < kUnusedCopyLifetime)
      return false;
    const DatasetRecordPtr record = locator_.find_record(entry.first);
    if (!record ||
        std::ranges::count(record->metadata.extra_holders, context_.endpoint.get_node_id()) == 0)
      return true;
    update_record(*record, false, [](bool) {});
    return false;
  });
}

}  // namespace alate
