// What a caller observes of its tasks across sleeps and partitions.
#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

struct Sleep {
  Duration start_delay;
  Duration duration;
  /// If set, packets are dropped during the sleep, and for this long after it.
  std::optional<Duration> reconnection_delay;
};

void suspend_client(TaskCluster& cluster, const Sleep& sleep) {
  SimulatedNetwork& network = cluster.network;
  network.run_for(sleep.start_delay);
  network.pause_node(cluster.client->node);
  if (sleep.reconnection_delay) network.isolate_node(cluster.client->get_id());
  network.run_for(sleep.duration);
  network.resume_node(cluster.client->node);
  network.run_for(sleep.reconnection_delay.value_or(0s));
  network.heal_partitions();
}

TaskGroupPtr submit_pinned_task(TaskCluster& cluster, const TaskScript& script,
                                NodeId node = kNoNode) {
  const auto group = std::make_shared<TaskGroup>();
  group->pinned_node = node != kNoNode ? node : cluster.servers[0]->get_id();
  return cluster.submit_tasks(script, 1, "", group);
}

/// A client has another as a member once it has received a frame from it.
TaskNode& add_known_client(TaskCluster& cluster) {
  TaskNode& executor = cluster.add_client();
  expect_success(cluster, submit_pinned_task(cluster, {}, executor.get_id()));
  return executor;
}

void expect_one_effect_per_task(TaskCluster& cluster, const TaskGroupPtr& group) {
  ASSERT_TRUE(cluster.wait_for_group(group));
  ASSERT_FALSE(group->failed_index) << group->failure.value_or(Failure()).message;
  for (const Task& task : group->tasks) EXPECT_EQ(cluster.effect_counts[task.result.bytes], 1);
}

void expect_tasks_to_survive(const Sleep& sleep) {
  TaskCluster cluster(3);
  const TaskScript script{.time_before_effect = 1s, .has_effect = 1, .time_after_effect = 5s};
  const TaskGroupPtr pinned = submit_pinned_task(cluster, script);
  const TaskGroupPtr map = cluster.submit_tasks(script, 6);
  const TaskGroupPtr nested = cluster.submit_tasks({500ms, 1, 1, 5s}, 3);
  suspend_client(cluster, sleep);
  for (const TaskGroupPtr& group : {pinned, map, nested})
    expect_one_effect_per_task(cluster, group);
}

TEST(TaskOutcomes, NewTaskFailsWithinFiveSecondsIfEveryServerIsPaused) {
  TaskCluster cluster(24, 3);
  for (TaskNode* server : cluster.servers) cluster.network.pause_node(server->node);
  const TaskGroupPtr group = cluster.submit_tasks({}, 1);
  ASSERT_TRUE(cluster.wait_for_group(group, 5s));
  EXPECT_EQ(group->failure.value().kind, FailureKind::kNodeDownNotApplied);
}

TEST(TaskOutcomes, NewTaskSucceedsIfOneServerIsNotPaused) {
  for (size_t index = 0; index < 6; ++index) {
    TaskCluster cluster(6, 3);
    for (TaskNode* server : cluster.servers) {
      if (server != cluster.servers[index]) cluster.network.pause_node(server->node);
    }
    expect_success(cluster, cluster.submit_tasks({}, 1));
  }
}

TEST(TaskOutcomes, TasksFinishWithOneEffectEachAfterTheirClientSlept) {
  // Before the start, before the claim, during it, after it, and just before the result.
  for (const Duration start_delay : {0ms, 100ms, 1001ms, 1500ms, 5900ms}) {
    for (const Duration duration : {5s, 10s, 299s}) {
      SCOPED_TRACE(testing::Message() << start_delay / 1ms << " ms, " << duration / 1s << " s");
      expect_tasks_to_survive({start_delay, duration});
      expect_tasks_to_survive({start_delay, duration, 0s});
      expect_tasks_to_survive({start_delay, duration, 15s});
    }
  }
}

TEST(TaskOutcomes, AResultThatHasExpiredIsReportedAsUnknown) {
  TaskCluster cluster(3);
  const TaskGroupPtr group =
      submit_pinned_task(cluster, {.time_before_effect = 1s, .has_effect = 1});
  suspend_client(cluster, {100ms, 10min, 0s});
  ASSERT_TRUE(cluster.wait_for_group(group));
  EXPECT_EQ(group->failure.value().kind, FailureKind::kNodeDownUnknown);
  EXPECT_EQ(cluster.effect_counts["0"], 1);
}

TEST(TaskOutcomes, ACrashDuringASleepIsReportedWithinFiveSecondsOfItsEnd) {
  TaskCluster cluster(3);
  const TaskGroupPtr group = submit_pinned_task(cluster, {1min});
  cluster.network.schedule_event(5s, [&] { cluster.network.crash_node(cluster.servers[0]->node); });
  suspend_client(cluster, {100ms, 20s});
  ASSERT_TRUE(cluster.wait_for_group(group, 5s));
  EXPECT_EQ(group->failure.value().kind, FailureKind::kNodeDownUnknown);
}

TEST(TaskOutcomes, AnOutageAfterAReconnectionIsReportedWithinFiveSeconds) {
  for (const Duration reconnection_delay : {0s, 10s}) {
    for (Duration outage_delay = 1s; outage_delay < 12s; outage_delay += 650ms) {
      SCOPED_TRACE(testing::Message()
                   << reconnection_delay / 1s << " s, " << outage_delay / 1ms << " ms");
      TaskCluster cluster(6, 3);
      const TaskGroupPtr group = submit_pinned_task(cluster, {2min});
      suspend_client(cluster, {100ms, 7s, reconnection_delay});
      cluster.network.run_for(outage_delay);
      ASSERT_FALSE(group->failure);
      cluster.network.isolate_node(cluster.client->get_id());
      ASSERT_TRUE(cluster.wait_for_group(group, 5s));
      EXPECT_EQ(group->failure.value().kind, FailureKind::kNodeDownUnknown);
    }
  }
}

TEST(TaskOutcomes, TasksSurviveASecondSleepSoonAfterAReconnection) {
  TaskCluster cluster(6, 3);
  const TaskGroupPtr group =
      submit_pinned_task(cluster, {.has_effect = 1, .time_after_effect = 1min});
  suspend_client(cluster, {100ms, 7s});
  suspend_client(cluster, {5s, 7s, 20s});
  expect_one_effect_per_task(cluster, group);
}

TEST(TaskOutcomes, ATaskOnACrashedClientFailsSoonAfterASleep) {
  TaskCluster cluster(3);
  TaskNode& executor = add_known_client(cluster);
  const TaskGroupPtr group = submit_pinned_task(cluster, {1min}, executor.get_id());
  cluster.network.schedule_event(5s, [&] { cluster.network.crash_node(executor.node); });
  suspend_client(cluster, {1s, 8s});
  ASSERT_TRUE(cluster.wait_for_group(group, 12s));
  EXPECT_EQ(group->failure.value().kind, FailureKind::kNodeDownUnknown);
}

TEST(TaskOutcomes, ATaskOnAnotherClientSurvivesALateReturnOfTheNetwork) {
  for (Duration delay = 0s; delay < 25s; delay += 700ms) {
    TaskCluster cluster(3);
    const TaskGroupPtr group = submit_pinned_task(
        cluster, {.has_effect = 1, .time_after_effect = 5s}, add_known_client(cluster).get_id());
    suspend_client(cluster, {1s, 8s, delay});
    expect_one_effect_per_task(cluster, group);
  }
}

TEST(TaskOutcomes, ACancellationThatIsLostWithItsEpochIsRepeated) {
  TaskCluster cluster(3);
  const TaskGroupPtr group =
      submit_pinned_task(cluster, {.time_before_effect = 30s, .has_effect = 1});
  cluster.network.run_for(100ms);
  cluster.network.isolate_node(cluster.client->get_id());
  cluster.client->dispatcher.cancel_group(group);
  cluster.network.run_for(10s);
  cluster.network.heal_partitions();
  cluster.network.run_for(1min);
  EXPECT_TRUE(cluster.effect_counts.empty());
}

TEST(TaskOutcomes, AChildOutlivesAPartitionBetweenItsNodeAndTheCaller) {
  TaskCluster cluster(3);
  const NodeId child_node = cluster.add_client().get_id();
  cluster.network.partition_pair(cluster.client->get_id(), child_node);
  const TaskGroupPtr group = cluster.submit_tasks({.has_effect = 1, .child_node = child_node}, 2);
  cluster.network.run_for(1min);
  cluster.network.heal_partitions();
  cluster.network.run_for(10s);
  expect_one_effect_per_task(cluster, group);
}

}  // namespace
}  // namespace alate
