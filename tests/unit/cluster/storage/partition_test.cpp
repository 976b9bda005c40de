// Guarantees 3 and 4 of docs/storage.md, for clients that reach servers that are partitioned.
#include <gmock/gmock.h>

#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSeedCount = 100;

class PartitionedCluster : public TaskCluster {
 public:
  explicit PartitionedCluster(uint64_t seed) : TaskCluster(8, 0, seed) { network.run_for(2s); }

  /// Server `index` is on side `index / side_size`. Clients reach every side.
  void partition_servers(size_t side_size, bool is_one_way) {
    for (size_t source = 0; source < servers.size(); ++source) {
      for (size_t destination = 0; destination < servers.size(); ++destination) {
        if (source / side_size < destination / side_size ||
            (!is_one_way && source / side_size > destination / side_size))
          network.block_link(servers[source]->get_id(), servers[destination]->get_id());
      }
    }
  }

  /// Returns the names, each of which is also the end of its value.
  std::vector<std::string> put_datasets(TaskNode& caller) {
    std::vector<std::string> names;
    while (names.size() < 8) {
      const std::string& name = names.emplace_back(std::to_string(names.size()));
      EXPECT_FALSE(put_dataset(caller, name, Bytes(names.size() * 1000, 'x') + name));
    }
    return names;
  }

  TaskGroupPtr submit_map(const std::vector<std::string>& names) {
    const auto group = std::make_shared<TaskGroup>();
    for (const std::string& name : names) group->add_task({}, name);
    return submit_tasks({.returns_dataset = 1}, 0, "", group);
  }

  void expect_values(const TaskGroupPtr& group, Duration timeout) {
    expect_success(*this, group, timeout);
    for (const Task& task : group->tasks)
      EXPECT_TRUE(task.result.bytes.ends_with(*task.dataset_name));
  }
};

TEST(Partition, MapsSucceedWhileNoSideHasAQuorum) {
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    PartitionedCluster cluster(seed);
    const std::vector<std::string> names =
        cluster.put_datasets(seed % 4 < 2 ? *cluster.client : *cluster.servers[0]);
    cluster.partition_servers(2, seed % 2 == 0);
    std::vector<TaskGroupPtr> groups;
    for (; groups.size() < 30; cluster.network.run_for(700ms))
      groups.push_back(cluster.submit_map(names));
    for (const TaskGroupPtr& group : groups) cluster.expect_values(group, kFailureTimeout + 1s);
  }
}

TEST(Partition, AMapFindsDatasetsThatWerePutWhileItsEntryWasCutOff) {
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    PartitionedCluster cluster(seed);
    cluster.partition_servers(7, false);
    cluster.network.run_for(15s);
    cluster.expect_values(cluster.submit_map(cluster.put_datasets(*cluster.servers[0])), 1s);
  }
}

}  // namespace
}  // namespace alate
