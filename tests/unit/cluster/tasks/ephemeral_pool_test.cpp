#include <algorithm>

#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

class EphemeralPool : public testing::Test {
 protected:
  void add_pool(size_t server_count) {
    for (; server_count > 0; --server_count)
      pool_.push_back(&cluster_.attach_services(network_.add_ephemeral_server()));
    ASSERT_TRUE(network_.run_until_converged());
  }
  void crash_pool() {
    for (TaskNode* server : pool_) network_.crash_node(server->node);
    pool_.clear();
  }
  size_t count_pool_attempts() const {
    size_t count = 0;
    for (const TaskNode* server : pool_) count += server->started_count;
    return count;
  }
  /// Makes each permanent server start its attempts slowly, for an account that is not interactive.
  void saturate_servers() {
    for (TaskNode* server : cluster_.servers) {
      server->start_delay = 1s;
      server->service->add_time(1h);
    }
  }

  TaskCluster cluster_{3};
  SimulatedNetwork& network_ = cluster_.network;
  std::vector<TaskNode*> pool_;
};

TEST_F(EphemeralPool, HasNoJobOrDataset) {
  add_pool(9);
  for (uint32_t number = 1; number <= 10; ++number) {
    const std::string name = std::to_string(number);
    ASSERT_FALSE(cluster_.put_dataset(*pool_[0], name, Bytes(kMaxInlineFileSize + number, 'x')));
    ASSERT_FALSE(cluster_.wait_for_result<std::optional<Failure>>([&](const auto& on_done) {
      pool_[0]->jobs.get_client().submit_job(
          {.name = name}, TaskScript{.time_before_effect = 1h, .job_number = number}.encode(),
          on_done);
    }));
    network_.run_for(1s);
    ASSERT_EQ(cluster_.list_holders(name).size(), 2);
  }
  for (TaskNode* server : pool_) EXPECT_EQ(server->jobs.get_runner().get_run_count(), 0);
}

TEST_F(EphemeralPool, CountsInNoMajority) {
  add_pool(9);
  const ServerView& servers = cluster_.servers[0]->services.servers;
  crash_pool();
  for (int second = 0; second < 20; ++second) {
    network_.run_for(1s);
    ASSERT_TRUE(servers.reaches_majority());
  }
  EXPECT_FALSE(cluster_.put_dataset(*cluster_.client, "prices", "value"));

  add_pool(9);
  network_.crash_node(cluster_.servers[1]->node);
  network_.crash_node(cluster_.servers[2]->node);
  network_.run_for(10s);
  EXPECT_FALSE(servers.reaches_majority());
}

TEST_F(EphemeralPool, IsForgottenSoonAfterItsLoss) {
  add_pool(1);
  const NodeId id = pool_[0]->get_id();
  crash_pool();
  network_.run_for(15min);
  for (TaskNode* server : cluster_.servers)
    EXPECT_EQ(server->node.membership.find_member(id), nullptr);
}

TEST_F(EphemeralPool, CanLoseATaskAnyNumberOfTimes) {
  add_pool(12);
  for (TaskNode* server : cluster_.servers) server->node.membership.set_draining(true);
  network_.run_for(2s);
  const TaskGroupPtr group = cluster_.submit_tasks({.time_before_effect = 20s}, 1);
  for (int loss_count = 0; loss_count < 8; ++loss_count) {
    network_.run_for(3s);
    // An announced exit is a loss at once. After a silent one, a hedge would replace the attempt.
    for (TaskNode* server : pool_) {
      if (server->node.is_running() && server->running_count > 0) network_.stop_node(server->node);
    }
  }
  expect_success(cluster_, group);
}

TEST_F(EphemeralPool, TakesOverQueuedTasks) {
  saturate_servers();
  const TaskGroupPtr group =
      cluster_.submit_tasks({.time_before_effect = 10ms, .has_effect = 1}, 120);
  network_.run_for(1s);
  add_pool(3);
  expect_success(cluster_, group);
  EXPECT_GT(count_pool_attempts(), 60);
  EXPECT_EQ(cluster_.effect_counts.size(), 120);
  for (const auto& [argument, count] : cluster_.effect_counts) EXPECT_EQ(count, 1);
}

TEST_F(EphemeralPool, FetchesTheDatasetsOfTheTasksThatItTakesOver) {
  const Bytes value(kMaxInlineFileSize + 1, 'x');
  ASSERT_FALSE(cluster_.put_dataset(*cluster_.client, "prices", value));
  saturate_servers();
  add_pool(3);
  const TaskGroupPtr group = cluster_.submit_tasks({.returns_dataset = 1}, 60, "prices");
  expect_success(cluster_, group);
  EXPECT_GT(count_pool_attempts(), 20);
  for (const Task& task : group->tasks) EXPECT_EQ(task.result.bytes, value);
}

TEST_F(EphemeralPool, TakesOverNoInteractiveTask) {
  ASSERT_FALSE(cluster_.put_dataset(*cluster_.client, "prices", "value"));
  for (TaskNode* server : cluster_.servers) server->start_delay = 200ms;
  add_pool(3);
  expect_success(cluster_, cluster_.submit_tasks({}, 20, "prices"));
  for (TaskNode* server : cluster_.servers) EXPECT_EQ(server->executor.get_stolen_count(), 0);
}

TEST_F(EphemeralPool, FailsNoTaskIfItVanishesAtAnyTime) {
  saturate_servers();
  for (Duration lifetime = 1ms; lifetime < 3s; lifetime *= 3) {
    const TaskGroupPtr group = cluster_.submit_tasks({.time_before_effect = 300ms}, 60);
    network_.run_for(200ms);
    add_pool(3);
    network_.run_for(lifetime);
    crash_pool();
    expect_success(cluster_, group);
    network_.run_for(10s);
  }
}

}  // namespace
}  // namespace alate
