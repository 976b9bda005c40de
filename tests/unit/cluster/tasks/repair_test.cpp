#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr int kDatasetCount = 12;

/// Stores datasets of `byte_count` bytes each on the first two servers.
void put_datasets(TaskCluster& cluster, size_t byte_count) {
  const std::vector<NodeId> holders = {cluster.servers[0]->get_id(), cluster.servers[1]->get_id()};
  // The pace depends on the size of each value, so one blob that they share keeps the test fast.
  const Payload value{{}, {{cluster.client->blobs.create_blob({}, Bytes(byte_count, 'x'))}}};
  for (int index = 0; index < kDatasetCount; ++index) {
    EXPECT_FALSE(cluster.wait_for_result<std::optional<Failure>>([&](auto on_done) {
      cluster.client->datasets.put_dataset(std::to_string(index), {}, value, "owner", holders,
                                           on_done);
    }));
  }
}

/// Returns how long the copies of one crashed server take to be replaced. Before that crash,
/// `paused_count` others are down for a while.
Duration measure_repair_time(size_t paused_count) {
  TaskCluster cluster(48, 2);
  put_datasets(cluster, 1 << 20);
  const auto paused = std::span(cluster.servers).last(paused_count);
  for (TaskNode* server : paused) cluster.network.pause_node(server->node);
  cluster.network.run_for(10s);
  for (TaskNode* server : paused) cluster.network.resume_node(server->node);
  cluster.network.run_for(10s);

  cluster.network.stop_node(cluster.servers[0]->node);
  const Instant start_time = cluster.network.get_now();
  for (int index = 0; index < kDatasetCount; ++index) {
    EXPECT_TRUE(cluster.network.run_until(
        [&] { return cluster.list_holders(std::to_string(index)).size() == 2; }));
  }
  return cluster.network.get_now() - start_time;
}

TEST(Repair, IsNotSlowedByNodesThatHaveComeBack) {
  EXPECT_LE(measure_repair_time(16) / 1ms, (measure_repair_time(0) + 1s) / 1ms);
}

TEST(Repair, OfADrainCopiesOneLargeDatasetAtATime) {
  TaskCluster cluster(3);
  put_datasets(cluster, 4 << 20);
  cluster.network.conditions.min_delay = cluster.network.conditions.max_delay = 20ms;
  TaskNode& source = *cluster.servers[0];
  const auto count_copies = [&] {
    int count = 0;
    for (int index = 0; index < kDatasetCount; ++index)
      count += cluster.servers[2]->datasets.find_held_value(std::to_string(index)) != nullptr;
    return count;
  };
  source.node.membership.set_draining(true);
  ASSERT_TRUE(
      cluster.network.run_until([&] { return source.continue_drain() || count_copies() > 0; }));
  cluster.network.run_for(20ms);
  EXPECT_EQ(count_copies(), 1);
  ASSERT_TRUE(cluster.network.run_until([&] { return source.continue_drain(); }));
  EXPECT_EQ(count_copies(), kDatasetCount);
}

}  // namespace
}  // namespace alate
