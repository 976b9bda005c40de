#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr int kDatasetCount = 12;

/// Returns how long the copies of one crashed server take to be replaced. Before that crash,
/// `paused_count` others are down for a while.
Duration measure_repair_time(size_t paused_count) {
  TaskCluster cluster(48, 2);
  const std::vector<NodeId> holders = {cluster.servers[0]->get_id(), cluster.servers[1]->get_id()};
  // The pace depends on the size of each value, so one blob that they share keeps the test fast.
  const Payload value{{}, {{cluster.client->blobs.create_blob({}, Bytes(1 << 20, 'x'))}}};
  for (int index = 0; index < kDatasetCount; ++index) {
    EXPECT_FALSE(cluster.wait_for_result<std::optional<Failure>>([&](auto on_done) {
      cluster.client->datasets.put_dataset(std::to_string(index), {}, value, "owner", holders,
                                           on_done);
    }));
  }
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

}  // namespace
}  // namespace alate
