#include <gmock/gmock.h>

#include "unit/cluster/storage/storage_checks.h"
#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using Counts = std::map<std::string, int>;

constexpr int kDatasetCount = 80;

/// One server per machine.
class GrowingCluster : public TaskCluster {
 public:
  explicit GrowingCluster(size_t machine_count, uint64_t seed = 1)
      : TaskCluster(machine_count, 0, seed) {
    network.run_for(2s);
  }

  static std::string get_name(int index) { return std::to_string(100 + index); }
  static Bytes make_value(int index, size_t size = 10'000) {
    return get_name(index) + Bytes(size, 'x');
  }
  void put_datasets(const std::vector<NodeId>& holders = {}) {
    for (int index = 0; index < kDatasetCount; ++index)
      ASSERT_FALSE(put_dataset(*client, get_name(index), make_value(index), holders));
  }
  void add_machines(size_t machine_count) {
    while (servers.size() < machine_count) add_server();
  }
  /// Runs a task on each dataset in turn, ten times a second.
  void run_tasks(Duration duration) {
    for (int count = 0; count < duration / 100ms; ++count) {
      const int index = count % kDatasetCount;
      const TaskGroupPtr group = submit_tasks({.returns_dataset = 1}, 1, get_name(index));
      network.run_for(100ms);
      ASSERT_TRUE(group->is_done && group->tasks[0].result.bytes == make_value(index)) << count;
    }
  }

  Counts count_holders(int dataset_count = kDatasetCount) {
    Counts counts;
    for (int index = 0; index < dataset_count; ++index) {
      const std::vector<TaskNode*> holders = list_holders(get_name(index));
      EXPECT_EQ(holders.size(), 2);
      for (TaskNode* holder : holders) ++counts[holder->node.membership.get_self().machine];
    }
    return counts;
  }
  Counts count_replicas() {
    Counts counts;
    for (const auto& [key, record] : list_file_records(storage)) {
      for (const std::string& machine : list_intact_replicas(storage, record)) ++counts[machine];
    }
    return counts;
  }
  Revision get_latest_revision() {
    Revision revision = 0;
    for (const auto& [key, record] : list_file_records(storage))
      revision = std::max(revision, record.revision);
    return revision;
  }

  void expect_balance() {
    for (const auto& [counts, copy_count] :
         {std::pair(count_holders(), 2), {count_replicas(), 3}}) {
      const double mean = 1.0 * copy_count * kDatasetCount / static_cast<double>(servers.size());
      EXPECT_EQ(counts.size(), servers.size());
      for (const auto& [machine, count] : counts)
        EXPECT_NEAR(count, mean, mean / 5) << testing::PrintToString(counts);
    }
    EXPECT_TRUE(is_storage_repaired(storage));
    const Revision revision = get_latest_revision();
    network.run_for(3min);
    EXPECT_EQ(get_latest_revision(), revision);
    EXPECT_TRUE(is_storage_collected(storage));
  }
};

TEST(Rebalancer, AddedMachinesTakeTheirShareWhileTasksRun) {
  for (uint64_t seed = 1; seed <= 7; ++seed) {
    SCOPED_TRACE(seed);
    GrowingCluster cluster(/*machine_count=*/seed, seed);
    cluster.put_datasets();
    cluster.add_machines(8);
    cluster.network.run_for(5s);
    cluster.run_tasks(20s);
    cluster.network.run_for(1min);
    cluster.expect_balance();
    EXPECT_THAT(cluster.count_holders(kDatasetCount / 4), testing::SizeIs(8));
  }
}

TEST(Rebalancer, AMachineThatReturnsTakesItsShareOfWhatItMissed) {
  GrowingCluster cluster(5);
  cluster.network.pause_node(cluster.servers[4]->node);
  cluster.network.run_for(6min);
  cluster.put_datasets();
  cluster.network.resume_node(cluster.servers[4]->node);
  cluster.servers[4]->node.membership.join_cluster(cluster.servers[0]->get_id());
  ASSERT_TRUE(cluster.network.run_until_converged());
  cluster.network.run_for(2min);
  cluster.expect_balance();
}

TEST(Rebalancer, ContinuesAfterACatalogOutage) {
  GrowingCluster cluster(3);
  cluster.put_datasets();
  cluster.add_machines(8);
  const Revision revision = cluster.get_latest_revision();
  while (cluster.get_latest_revision() == revision) cluster.network.run_for(20ms);
  cluster.storage.quorum.start_outage(20s);
  cluster.run_tasks(20s);
  cluster.network.run_for(2min);
  cluster.expect_balance();
}

TEST(Rebalancer, ARestartMovesNothing) {
  GrowingCluster cluster(5);
  cluster.put_datasets();
  cluster.network.run_for(1min);
  const Revision revision = cluster.get_latest_revision();
  cluster.network.stop_node(cluster.servers[0]->node);
  cluster.network.run_for(8s);
  cluster.add_server({.name = "n0", .machine = "m0"});
  cluster.network.run_for(2min);
  EXPECT_EQ(cluster.get_latest_revision(), revision);
}

TEST(Rebalancer, ChosenHoldersStayAndAFullDiskGetsNoReplica) {
  GrowingCluster cluster(3);
  cluster.put_datasets({cluster.servers[0]->get_id(), cluster.servers[1]->get_id()});
  cluster.storage.get_drive(cluster.add_server().node).capacity_bytes = 0;
  cluster.network.run_for(2min);
  EXPECT_EQ(cluster.count_holders(), (Counts{{"m0", kDatasetCount}, {"m1", kDatasetCount}}));
  EXPECT_THAT(cluster.count_replicas(), testing::SizeIs(3));
  EXPECT_TRUE(is_storage_repaired(cluster.storage));
}

}  // namespace
}  // namespace alate
