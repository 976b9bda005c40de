// Notices of congestion, and what placement and the holders of datasets do with them.
#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// Servers 0 and 1 hold the dataset "a", and every server has just had a task.
class CongestionTest : public testing::Test {
 protected:
  CongestionTest() {
    EXPECT_FALSE(cluster_.put_dataset(*cluster_.client, "a", "value",
                                      {get_server(0).get_id(), get_server(1).get_id()}));
    cluster_.network.run_for(1s);
    expect_success(cluster_, cluster_.submit_tasks({1ms}, 60));
  }

  TaskNode& get_server(size_t index) { return *cluster_.servers[index]; }
  void stall_server(TaskNode& server) {
    cluster_.network.pause_node(server.node);
    cluster_.network.run_for(200ms);
    cluster_.network.resume_node(server.node);
    cluster_.network.run_for(10ms);
  }
  /// Returns how many of `task_count` tasks on "a" start on `server`.
  size_t count_starts(TaskNode& server, size_t task_count, Duration task_time = 100us) {
    server.started_count = 0;
    expect_success(cluster_, cluster_.submit_tasks({task_time}, task_count, "a"));
    return server.started_count;
  }
  size_t count_observers(const TaskNode& server) const {
    return std::ranges::count_if(cluster_.servers, [&](TaskNode* observer) {
      return observer->relay.get_congestion().is_congested(server.get_id());
    });
  }

  TaskCluster cluster_{6};
};

TEST_F(CongestionTest, TasksAvoidAHolderThatHasStalledUntilItHasRecovered) {
  stall_server(get_server(1));
  EXPECT_EQ(count_observers(get_server(1)), 6);
  EXPECT_EQ(count_starts(get_server(1), 40), 0);
  cluster_.network.run_for(15s);
  EXPECT_EQ(count_observers(get_server(1)), 0);
  EXPECT_EQ(count_starts(get_server(1), 40), 20);
}

TEST_F(CongestionTest, TasksAvoidAHolderWithABacklog) {
  get_server(1).is_fully_loaded = true;
  cluster_.network.run_for(1s);
  EXPECT_EQ(count_starts(get_server(1), 40), 0);
}

TEST_F(CongestionTest, TasksShareHoldersThatAreAllCongested) {
  get_server(0).is_fully_loaded = get_server(1).is_fully_loaded = true;
  cluster_.network.run_for(1s);
  size_t start_count = 0;
  for (int round = 0; round < 40; ++round) start_count += count_starts(get_server(1), 10);
  EXPECT_NEAR(start_count, 200, 100);
}

TEST_F(CongestionTest, LongTasksMoveToACongestedHolder) {
  stall_server(get_server(1));
  EXPECT_EQ(count_starts(get_server(1), 40, 1s), 20);
}

TEST_F(CongestionTest, ClientLeavesACongestedEntry) {
  const auto find_entry = [&] {
    for (TaskNode* server : cluster_.servers) server->started_count = 0;
    expect_success(cluster_, cluster_.submit_tasks({}, 1));
    return *std::ranges::find(cluster_.servers, 1U, &TaskNode::started_count);
  };
  TaskNode* const entry = find_entry();
  stall_server(*entry);
  EXPECT_NE(find_entry(), entry);
}

TEST_F(CongestionTest, NoticeExpiresIfItsSenderFails) {
  stall_server(get_server(1));
  cluster_.network.crash_node(get_server(1).node);
  cluster_.network.run_for(2s);
  EXPECT_FALSE(get_server(0).relay.get_congestion().is_congested(get_server(1).get_id()));
}

TEST(Substitutes, GetTasksOnlyOnceTheyHaveLoadedTheirDatasets) {
  TaskCluster cluster(5);
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", Bytes(100'000, 'x')));
  cluster.network.run_for(1s);
  const std::vector<TaskNode*> holders = cluster.list_holders("a");
  bool is_loading = true;
  for (TaskNode* server : cluster.servers)
    server->relay.get_congestion().set_dataset_test([&is_loading] { return is_loading; });
  cluster.network.crash_node(holders[0]->node);
  const auto count_starts_on_holder = [&] {
    for (int round = 0; round < 10; ++round) {
      expect_success(cluster, cluster.submit_tasks({}, 40));
      cluster.network.run_for(1s);
    }
    holders[1]->started_count = 0;
    expect_success(cluster, cluster.submit_tasks({1ms}, 20, "a"));
    return holders[1]->started_count;
  };
  EXPECT_EQ(count_starts_on_holder(), 20);
  is_loading = false;
  EXPECT_EQ(count_starts_on_holder(), 10);
}

// The tasks of each dataset are too few to overload a holder, and batch work occupies all workers.
TEST(PopularDatasets, GainHoldersThatAreNotCongested) {
  TaskCluster cluster(6);
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value"));
  for (TaskNode* server : cluster.servers) server->storage_host.is_idle = false;
  const auto run_maps = [&] {
    for (int round = 0; round < 50; ++round) {
      expect_success(cluster, cluster.submit_tasks({1ms}, 12));
      expect_success(cluster, cluster.submit_tasks({1ms}, 2, "a"));
      cluster.network.run_for(100ms);
    }
    return cluster.list_holders("a").size();
  };
  const std::vector<TaskNode*> holders = cluster.list_holders("a");
  EXPECT_EQ(run_maps(), 2);
  for (TaskNode* server : cluster.servers) server->is_fully_loaded = true;
  EXPECT_EQ(run_maps(), 2);
  for (TaskNode* server : cluster.servers)
    server->is_fully_loaded = std::ranges::count(holders, server) > 0;
  EXPECT_GT(run_maps(), 2);
  EXPECT_EQ(cluster.client->dispatcher.get_counters().rerun_count, 0);
  for (TaskNode* server : cluster.servers) server->is_fully_loaded = false;
  cluster.network.run_for(70s);
  EXPECT_EQ(cluster.list_holders("a").size(), 2);
}

TEST(RelayTree, UsesTheLeastDelayedExecutorOfEachSubtreeAsItsRelay) {
  std::set<NodeId> executors;
  for (NodeId node = 1; node <= 25; ++node) executors.insert(node);
  const auto get_delay = [](NodeId node) { return node % 5 == 3 ? 0ms : 9ms; };
  for (const auto& [executor, relay] : plan_relay_tree(executors, get_delay))
    EXPECT_EQ(relay, (executor - 1) / 5 * 5 + 3);
}

}  // namespace
}  // namespace alate
