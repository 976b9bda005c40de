#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

void run_tasks(TaskCluster& cluster, const TaskScript& script, size_t task_count,
               Duration timeout) {
  const TaskGroupPtr group = cluster.submit_tasks(script, task_count);
  ASSERT_TRUE(cluster.wait_for_group(group, timeout));
  EXPECT_EQ(group->completed_count, task_count);
}

TEST(TaskPacer, PlacesOnlyAWindowOfALargeMap) {
  TaskCluster cluster(2);
  const TaskGroupPtr group = cluster.submit_tasks({}, 20'000);
  size_t max_attempt_count = 0;
  size_t max_route_count = 0;
  ASSERT_TRUE(cluster.network.run_until([&] {
    for (const TaskNode* server : cluster.servers) {
      max_attempt_count = std::max(max_attempt_count, server->executor.get_attempt_count());
      max_route_count = std::max(max_route_count, server->relay.get_entry_count());
    }
    return group->is_done;
  }));
  EXPECT_LE(max_attempt_count, 2 * 256);
  EXPECT_LE(max_route_count, 2048 + 4 * 256);
  EXPECT_EQ(group->completed_count, 20'000);
}

TEST(TaskPacer, WidensAWindowOnlyWhileItsTasksStartPromptly) {
  const auto measure_max_queue_length = [](Duration start_delay) {
    TaskCluster cluster(1);
    TaskNode& server = *cluster.servers[0];
    server.start_delay = start_delay;
    const TaskGroupPtr group = cluster.submit_tasks({}, 20'000);
    size_t max_length = 0;
    EXPECT_TRUE(cluster.network.run_until([&] {
      max_length = std::max(max_length, server.executor.get_attempt_count());
      return group->is_done;
    }));
    return max_length;
  };
  EXPECT_LE(measure_max_queue_length(1ms), 2 * 256);
  EXPECT_GT(measure_max_queue_length(5us), 4 * 256);
}

TEST(TaskPacer, DoesNotCountTasksThatHaveStarted) {
  TaskCluster cluster(2);
  run_tasks(cluster, {10s}, 5000, 11s);
}

TaskGroupPtr submit_map(TaskCluster& cluster, const TaskScript& script, size_t task_count) {
  const auto group = std::make_shared<TaskGroup>();
  group->ends_with_caller = true;
  return cluster.submit_tasks(script, task_count, "", group);
}

TEST(TaskAdmission, RunsFewTasksOfAComputingMapAtOnce) {
  TaskCluster cluster(1);
  TaskNode& server = *cluster.servers[0];
  server.has_computing_backlog = true;
  expect_success(cluster, submit_map(cluster, {100ms}, 100));
  EXPECT_LE(server.max_running_count, 4);
}

TEST(TaskAdmission, LetsOtherTasksPassAComputingMap) {
  TaskCluster cluster(1);
  cluster.servers[0]->has_computing_backlog = true;
  submit_map(cluster, {1s}, 2000);
  cluster.network.run_for(100ms);
  expect_success(cluster, submit_map(cluster, {}, 10), 100ms);
  expect_success(cluster, cluster.submit_tasks({}, 1), 100ms);
}

TEST(TaskAdmission, StartsAllTasksOfAComputingMapIfNoneEnds) {
  TaskCluster cluster(1);
  TaskNode& server = *cluster.servers[0];
  server.has_computing_backlog = true;
  submit_map(cluster, {1h}, 100);
  cluster.network.run_for(4s);
  EXPECT_EQ(server.running_count, 100);
}

TEST(TaskPacer, LetsASmallMapPassALargeOne) {
  TaskCluster cluster(1);
  cluster.servers[0]->start_delay = 100us;
  const TaskGroupPtr large_group = cluster.submit_tasks({}, 50'000);
  run_tasks(cluster, {}, 10, 1s);
  EXPECT_LT(large_group->completed_count, 10'000);
}

// The window grows to thousands of tasks, so the bound is a time: ten round trips of at most 1 ms.
TEST(TaskPacer, LetsASmallMapPassALargeOneOfInstantTasks) {
  TaskCluster cluster(1);
  const TaskGroupPtr large_group = cluster.submit_tasks({}, 200'000);
  run_tasks(cluster, {}, 10, 10ms);
  EXPECT_LT(large_group->completed_count, 40'000);
}

TEST(TaskPacer, BlocksCallersWhileManyGroupsWait) {
  TaskCluster cluster(1);
  TaskPacer& pacer = cluster.client->relay.get_pacer();
  for (int count = 0; count < 4000; ++count) cluster.submit_tasks({1h}, 1);
  cluster.network.run_for(1us);
  bool has_resumed = false;
  pacer.call_when_uncongested({}, [&] { has_resumed = true; });
  EXPECT_FALSE(has_resumed);
  cluster.network.run_for(1s);
  EXPECT_TRUE(has_resumed);
}

TEST(TaskPacer, FinishesTheOldestOfEqualMapsFirst) {
  TaskCluster cluster(1);
  std::vector<TaskGroupPtr> groups(4);
  for (TaskGroupPtr& group : groups) group = cluster.submit_tasks({}, 10'000);
  ASSERT_TRUE(cluster.wait_for_group(groups.front()));
  EXPECT_LT(groups.back()->completed_count, 3000);
}

TEST(TaskAdmission, StartsTheTasksOfAMapInOrder) {
  TaskCluster cluster(1);
  cluster.servers[0]->pressure_per_task = 0.1;
  std::vector<int> indexes;
  const auto group = std::make_shared<TaskGroup>();
  group->on_result = [&](const Task& task) { indexes.push_back(std::stoi(task.result.bytes)); };
  ASSERT_TRUE(cluster.wait_for_group(cluster.submit_tasks({10ms}, 2000, "", group)));
  EXPECT_TRUE(std::ranges::is_sorted(indexes));
}

TEST(TaskAdmission, FinishesNestedTasksBeforeItStartsMoreParents) {
  TaskCluster cluster(2);
  run_tasks(cluster, {.nesting_depth = 1, .nested_count = 200}, 600, 60s);
  for (const TaskNode* server : cluster.servers) EXPECT_LT(server->max_running_count, 60);
}

TEST(TaskAdmission, KeepsTasksThatFinishWithinHalfOfTheMemory) {
  TaskCluster cluster(1);
  cluster.servers[0]->pressure_per_task = 0.01;
  run_tasks(cluster, {1s}, 1000, 25s);
  EXPECT_LT(cluster.servers[0]->max_running_count, 60);
}

TEST(TaskAdmission, StartsEveryTaskIfNoneFinishes) {
  TaskCluster cluster(1);
  cluster.servers[0]->pressure_per_task = 0.01;
  cluster.submit_tasks({1h}, 90);
  cluster.network.run_for(10s);
  EXPECT_EQ(cluster.servers[0]->started_count, 90);
}

TEST(TaskAdmission, DoesNotStartCancelledTasks) {
  TaskCluster cluster(1);
  cluster.servers[0]->pressure_per_task = 0.1;
  const TaskGroupPtr group = cluster.submit_tasks({1h}, 100);
  cluster.network.run_for(100ms);
  cluster.client->dispatcher.cancel_group(group);
  cluster.network.run_for(20s);
  EXPECT_LT(cluster.servers[0]->started_count, 10);
  EXPECT_EQ(cluster.servers[0]->executor.get_attempt_count(), 0);
}

}  // namespace
}  // namespace alate
