#include <gmock/gmock.h>

#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::SizeIs;

constexpr int64_t kMaxBytes = 2'000'000;
constexpr size_t kShardSize = 50'000;

/// Each server has memory for about 20 shards.
class SmallCluster : public TaskCluster {
 public:
  explicit SmallCluster(size_t server_count, uint64_t seed = 1)
      : TaskCluster(server_count, 0, seed) {
    for (TaskNode* server : servers) limit_memory(*server);
    network.run_for(2s);
  }

  void limit_memory(TaskNode& server) {
    const auto budget = budgets.emplace_back(std::make_shared<MemoryBudget>());
    budget->max_bytes = kMaxBytes;
    server.quota.set_limits(budget, [] { return INT64_MAX; });
  }
  static Bytes make_shard(const std::string& name) { return name + Bytes(kShardSize, 'x'); }
  std::vector<std::string> put_shards(const std::string& prefix, int count) {
    std::vector<std::string> names;
    for (int index = 0; index < count; ++index) {
      names.push_back(prefix + std::to_string(index));
      const auto failure = put_dataset(*client, names.back(), make_shard(names.back()));
      EXPECT_FALSE(failure) << failure->message;
    }
    return names;
  }
  TaskGroupPtr submit_map(const std::vector<std::string>& names, Duration task_time = {}) {
    auto group = std::make_shared<TaskGroup>();
    group->procedure = TaskScript{.time_before_effect = task_time, .returns_dataset = 1}.encode();
    for (const std::string& name : names) group->add_task({}, name);
    client->dispatcher.submit_group(group);
    return group;
  }
  /// Also checks each result, and the memory of each server meanwhile.
  void run_map(const std::vector<std::string>& names, Duration task_time = {}) {
    const TaskGroupPtr group = submit_map(names, task_time);
    int64_t max_stored_bytes = 0;
    ASSERT_TRUE(network.run_until([&] {
      for (const TaskNode* server : servers)
        max_stored_bytes = std::max(max_stored_bytes, server->quota.get_stored_bytes());
      return group->is_done;
    }));
    ASSERT_FALSE(group->failed_index) << group->failure.value_or(Failure()).message;
    EXPECT_LE(max_stored_bytes, kMaxBytes / 8 * 5);
    for (size_t index = 0; index < names.size(); ++index)
      ASSERT_TRUE(group->tasks[index].result.bytes == make_shard(names[index])) << names[index];
    network.run_for(200ms);
  }
  size_t count_copies(const std::vector<std::string>& names) {
    size_t count = 0;
    for (const std::string& name : names) count += list_holders(name).size();
    return count;
  }

  std::vector<std::shared_ptr<MemoryBudget>> budgets;
};

TEST(DatasetMemory, ServesSeveralTimesItsSizeAlsoAfterAMachineIsLost) {
  SmallCluster cluster(3);
  const std::vector<std::string> names = cluster.put_shards("shard", 150);
  cluster.run_map(names);
  cluster.network.crash_node(cluster.servers[0]->node);
  cluster.run_map(names);
  cluster.network.run_for(15s);
  for (const std::string& name : names) {
    const auto holders = cluster.wait_for_result<DatasetStore::HolderListResult>(
        [&](const auto& on_done) { cluster.client->datasets.list_holders(name, on_done); });
    ASSERT_THAT(std::get<0>(holders), SizeIs(2)) << name;
  }
}

TEST(DatasetMemory, KeepsAHotSetDuringPutsAndScans) {
  SmallCluster cluster(1);
  const std::vector<std::string> hot_names = cluster.put_shards("hot", 8);
  for (int count = 0; count < 12; ++count) cluster.run_map(hot_names);
  const std::vector<std::string> names = cluster.put_shards("cold", 100);
  EXPECT_EQ(cluster.count_copies(hot_names), hot_names.size());
  for (int count = 0; count < 3; ++count) {
    cluster.run_map(names);
    EXPECT_EQ(cluster.count_copies(hot_names), hot_names.size());
  }
}

TEST(DatasetMemory, FollowsAHotSetThatMoves) {
  SmallCluster cluster(1);
  const std::vector<std::string> former_names = cluster.put_shards("former", 12);
  const std::vector<std::string> names = cluster.put_shards("next", 12);
  cluster.put_shards("cold", 30);
  for (int count = 0; count < 50; ++count) cluster.run_map(former_names);
  for (int count = 0; count < 20; ++count) cluster.run_map(names);
  EXPECT_EQ(cluster.count_copies(names), names.size());
}

TEST(DatasetMemory, YieldsToProcessesAndFillsAgainWhenAllFits) {
  SmallCluster cluster(1);
  const std::vector<std::string> names = cluster.put_shards("shard", 20);
  ASSERT_EQ(cluster.count_copies(names), names.size());
  cluster.budgets[0]->used_bytes += kMaxBytes / 2;
  cluster.network.run_for(1s);
  EXPECT_LE(cluster.servers[0]->quota.get_stored_bytes(), kMaxBytes / 8);
  cluster.budgets[0]->used_bytes -= kMaxBytes / 2;
  cluster.network.run_for(10s);
  EXPECT_EQ(cluster.count_copies(names), names.size());
}

TEST(DatasetMemory, LoadsNothingWhileEvictedValuesAwaitTheirCollection) {
  SmallCluster cluster(1);
  const std::vector<std::string> names = cluster.put_shards("shard", 100);
  cluster.servers[0]->storage_host.collection_time = 200ms;
  const Instant start_time = cluster.network.get_now();
  cluster.run_map(names);
  // Each collection frees at most a quarter of the memory: the limit, and the loads in progress.
  EXPECT_GT(cluster.network.get_now() - start_time, 200ms * (80 * kShardSize / (kMaxBytes / 4)));
}

TEST(DatasetMemory, StoresAndServesAValueThatExceedsIt) {
  SmallCluster cluster(3);
  const std::vector<std::string> names = cluster.put_shards("shard", 5);
  const Bytes value(kMaxBytes, 'y');
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "large", value));
  EXPECT_TRUE(cluster.fetch_dataset(*cluster.client, "large") == value);
  const TaskGroupPtr group = cluster.submit_map({"large"});
  ASSERT_TRUE(cluster.wait_for_group(group));
  EXPECT_TRUE(group->tasks[0].result.bytes == value);
}

TEST(DatasetMemory, NeverEvictsAValueThatHasNoFile) {
  SmallCluster cluster(1);
  cluster.servers[0]->storage_host.has_disks = false;
  std::vector<std::string> names;
  std::optional<Failure> failure;
  while (!failure && names.size() < 100) {
    names.push_back(std::to_string(names.size()));
    failure = cluster.put_dataset(*cluster.client, names.back(), cluster.make_shard(names.back()));
  }
  ASSERT_TRUE(failure);
  EXPECT_THAT(failure->message, HasSubstr("too little memory"));
  names.pop_back();
  cluster.budgets[0]->used_bytes += kMaxBytes;
  cluster.network.run_for(5s);
  EXPECT_EQ(cluster.count_copies(names), names.size());
}

TEST(DatasetMemory, WithoutDisksAFullNodeRefusesPutsAndReplacesNoHolder) {
  SmallCluster cluster(4);
  for (TaskNode* server : cluster.servers) server->storage_host.has_disks = false;
  TaskNode& full_server = *cluster.servers[2];
  int filler_count = 0;
  for (const size_t size : {50'000, 1000, 1}) {
    while (!cluster.put_dataset(*cluster.client, std::to_string(++filler_count), Bytes(size, 'f'),
                                {full_server.get_id()}))
      continue;
  }
  for (int index = 0; index < 10; ++index) {
    const std::string name = "small" + std::to_string(index);
    ASSERT_FALSE(cluster.put_dataset(cluster.add_client(), name, Bytes(1500, 's')));
    EXPECT_THAT(cluster.list_holders(name), SizeIs(2)) << name;
  }
  std::vector<std::string> names;
  for (int index = 0; index < 12; ++index) {
    names.push_back("shard" + std::to_string(index));
    ASSERT_FALSE(cluster.put_dataset(*cluster.client, names.back(), Bytes(10'000, 's'),
                                     {cluster.servers[0]->get_id(), cluster.servers[1]->get_id()}));
  }
  cluster.network.crash_node(cluster.servers[0]->node);
  cluster.network.run_for(35s);
  EXPECT_EQ(cluster.count_copies(names), 2 * names.size());
}

/// Requests for datasets that are not in memory, as tasks make them.
class ScanWindowsTest : public testing::Test {
 protected:
  void request_lease(const std::string& name, const TaskLevel& level = {}) {
    const auto lease = leases_[name] = std::make_shared<ScanWindows::Lease>();
    cluster_.servers[0]->datasets.lease_dataset(name, std::nullopt, level, lease,
                                                [=, this](const DatasetStore::FetchResult& result) {
                                                  if (std::holds_alternative<Payload>(result))
                                                    loaded_names_.push_back(name);
                                                });
  }
  void start_scan() {
    std::ranges::copy_if(cluster_.put_shards("shard", 100), std::back_inserter(names_),
                         [this](const std::string& name) { return name.size() > 6; });
    cluster_.put_shards("later", 30);
    for (const std::string& name : names_) request_lease(name);
  }

  SmallCluster cluster_{1};
  std::vector<std::string> names_;
  std::vector<std::string> loaded_names_;
  std::map<std::string, std::shared_ptr<ScanWindows::Lease>> leases_;
};

TEST_F(ScanWindowsTest, LoadOnlyAsTasksEndWhileTheWorkersAreBusy) {
  cluster_.servers[0]->storage_host.is_idle = false;
  start_scan();
  cluster_.network.run_for(1min);
  const size_t window_size = loaded_names_.size();
  ASSERT_GT(window_size, 1);
  ASSERT_LE(window_size * kShardSize, kMaxBytes / 8);
  leases_.erase(loaded_names_.front());
  leases_.erase(names_.at(window_size));  // Its task is cancelled while it waits.
  cluster_.network.run_for(1s);
  ASSERT_THAT(loaded_names_, SizeIs(window_size + 1));
  EXPECT_EQ(loaded_names_.back(), names_.at(window_size + 1));

  cluster_.put_shards("flood", 50);
  EXPECT_EQ(cluster_.count_copies(std::vector(loaded_names_.begin() + 1, loaded_names_.end())),
            window_size);
}

TEST_F(ScanWindowsTest, DelayNeitherNestedTasksNorOtherClients) {
  cluster_.servers[0]->storage_host.is_idle = false;
  start_scan();
  request_lease("shard1", {.depth = 1});
  request_lease("shard2", {.account = 1});
  cluster_.network.run_for(100ms);
  EXPECT_THAT(loaded_names_, testing::IsSupersetOf({"shard1", "shard2"}));
}

TEST_F(ScanWindowsTest, GrowWhileTasksWaitForEachOther) {
  start_scan();
  cluster_.network.run_for(5s);
  EXPECT_GE(loaded_names_.size() * kShardSize, kMaxBytes / 4);
  EXPECT_LE(loaded_names_.size() * kShardSize, kMaxBytes / 8 * 3);
  cluster_.network.run_for(15min);
  EXPECT_THAT(loaded_names_, SizeIs(names_.size()));
}

}  // namespace
}  // namespace alate
