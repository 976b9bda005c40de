#include "base/mix_bits.h"
#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

TEST(Tasks, AreSpreadEvenlyAndReturnTheirResultsInOrder) {
  TaskCluster cluster(4);
  const TaskGroupPtr group = cluster.submit_tasks({1ms}, 100);
  expect_success(cluster, group, 5ms);
  for (size_t index = 0; index < 100; ++index) {
    EXPECT_EQ(group->tasks[index].result.bytes, std::to_string(index));
  }
  for (const TaskNode* server : cluster.servers) EXPECT_EQ(server->started_count, 25);
}

// Each server is the busy one in turn, so that one case has it as the client's first relay.
TEST(Tasks, AvoidABusyNode) {
  for (size_t busy_index = 0; busy_index < 3; ++busy_index) {
    TaskCluster cluster(3);
    TaskNode& busy_server = *cluster.servers[busy_index];
    const auto pinned = std::make_shared<TaskGroup>();
    pinned->pinned_node = busy_server.get_id();
    cluster.submit_tasks({10s}, 5, "", pinned);
    busy_server.is_fully_loaded = true;
    for (int count = 0; count < 30; ++count) expect_success(cluster, cluster.submit_tasks({}, 1));
    EXPECT_EQ(busy_server.started_count, 5) << busy_index;
  }
}

TEST(Tasks, ShareOneCopyOfTheirProcedurePerNode) {
  TaskCluster cluster(2);
  const auto group = std::make_shared<TaskGroup>();
  group->context = Bytes(10'000, 'x');
  expect_success(cluster, cluster.submit_tasks({}, 100, "", group));
  EXPECT_LT(cluster.client->node.endpoint.get_counters().sent_byte_count, 30'000);
}

TEST(Tasks, RunOnAClientThatIsAlone) {
  TaskCluster cluster(0);
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "prices", "value"));
  expect_success(cluster, cluster.submit_tasks({.has_effect = 1}, 3, "prices"));
  EXPECT_EQ(cluster.client->started_count, 3);
}

TEST(Tasks, OnASilentNodeAreHedgedLongBeforeTheFailureTimeout) {
  TaskCluster cluster(4);
  cluster.network.crash_node(cluster.servers[1]->node);
  expect_success(cluster, cluster.submit_tasks({5ms}, 40), 100ms);
  for (int count = 0; count < 10; ++count) {
    expect_success(cluster, cluster.submit_tasks({5ms}, 1), 150ms);
  }
}

// The first map takes the probe timeout of 10 ms plus its round trips.
TEST(Tasks, OfSmallDatasetMapsWaitOnlyOnceForAPausedHolder) {
  for (size_t index = 0; index < 24; ++index) {
    const size_t holder_index = index % 2;
    TaskCluster cluster(6, 3, /*seed=*/1 + index / 2);
    ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value"));
    ASSERT_TRUE(cluster.wait_for_group(cluster.submit_tasks({}, 1, "a")));
    cluster.network.run_for(1s);
    TaskNode& holder = *cluster.list_holders("a")[holder_index];
    cluster.network.pause_node(holder.node);
    // If that was the client's entry, its next entry has yet to notice the pause.
    const TaskNode* const entry = std::ranges::min(cluster.servers, {}, [&](const TaskNode* node) {
      return mix_bits(node->get_id() ^ mix_bits(cluster.client->get_id()));
    });
    for (const Duration timeout : {15ms, entry == &holder ? 18ms : 3ms, 3ms})
      expect_success(cluster, cluster.submit_tasks({.has_effect = 1}, 4, "a"), timeout);
    cluster.network.resume_node(holder.node);
    cluster.network.run_for(1s);
    EXPECT_EQ(cluster.effect_counts.size(), 12);
    for (const auto& [argument, count] : cluster.effect_counts) EXPECT_EQ(count, 1);
  }
}

TEST(Tasks, AreNotStartedByAFormerHolderOfTheirDataset) {
  TaskCluster cluster(6, 3);
  TaskNode& former_holder = *cluster.servers[0];
  TaskNode& holder = *cluster.servers[1];
  ASSERT_FALSE(cluster.put_dataset(holder, "a", "value", {former_holder.get_id()}));
  ASSERT_TRUE(cluster.wait_for_group(cluster.submit_tasks({}, 1, "a")));
  ASSERT_FALSE(cluster.wait_for_result<std::optional<Failure>>(
      [&](const auto& on_done) { holder.datasets.drop_dataset("a", "owner", on_done); }));
  ASSERT_FALSE(cluster.put_dataset(holder, "a", "value", {holder.get_id()}));
  const TaskGroupPtr group = cluster.submit_tasks({.returns_dataset = 1}, 8, "a");
  ASSERT_TRUE(cluster.wait_for_group(group));
  EXPECT_EQ(group->tasks.back().result.bytes, "value");
  EXPECT_EQ(former_holder.started_count, 1);
  EXPECT_EQ(holder.started_count, 8);
}

TEST(Tasks, ThatHaveClaimedFailWithinFiveSecondsInsteadOfRunningAgain) {
  TaskCluster cluster(3);
  const TaskGroupPtr group = cluster.submit_tasks({.has_effect = 1, .time_after_effect = 1s}, 1);
  cluster.network.run_for(100ms);
  cluster.network.crash_node(cluster.find_busy_server().node);
  ASSERT_TRUE(cluster.wait_for_group(group, 5s));
  EXPECT_EQ(group->failure.value().kind, FailureKind::kNodeDownUnknown);
  EXPECT_EQ(cluster.effect_counts["0"], 1);
}

TEST(Tasks, ThatAreIdempotentRunAgainAfterAClaim) {
  TaskCluster cluster(3);
  const auto group = std::make_shared<TaskGroup>();
  group->is_idempotent = true;
  cluster.submit_tasks({.has_effect = 1, .time_after_effect = 1s}, 1, "", group);
  cluster.network.run_for(100ms);
  cluster.network.crash_node(cluster.find_busy_server().node);
  expect_success(cluster, group);
  EXPECT_EQ(cluster.effect_counts["0"], 2);
}

TEST(Tasks, ThatArePinnedAreNotRerun) {
  TaskCluster cluster(3);
  const auto group = std::make_shared<TaskGroup>();
  group->pinned_node = cluster.servers[2]->get_id();
  cluster.submit_tasks({1s}, 1, "", group);
  cluster.network.crash_node(cluster.servers[2]->node);
  ASSERT_TRUE(cluster.wait_for_group(group, 5s));
  EXPECT_EQ(group->failure.value().node, group->pinned_node);
  EXPECT_EQ(cluster.servers[0]->started_count + cluster.servers[1]->started_count, 0);
}

TEST(Tasks, ThatResumeAfterAHedgeDoNotRepeatTheEffect) {
  TaskCluster cluster(3);
  const TaskGroupPtr group = cluster.submit_tasks({.time_before_effect = 50ms, .has_effect = 1}, 1);
  cluster.network.run_for(10ms);
  SimulatedNode& first = cluster.find_busy_server().node;
  cluster.network.pause_node(first);
  expect_success(cluster, group, 1s);
  cluster.network.resume_node(first);
  cluster.network.run_for(10s);
  EXPECT_EQ(cluster.effect_counts["0"], 1);
}

TEST(Tasks, AreCancelledTogetherWithTheirNestedTasks) {
  TaskCluster cluster(3);
  const TaskGroupPtr group = cluster.submit_tasks({100ms, 2, 1}, 5);
  cluster.network.run_for(250ms);
  cluster.client->dispatcher.cancel_group(group);
  cluster.network.run_for(5s);
  EXPECT_EQ(group->failure.value().kind, FailureKind::kCancelled);
  EXPECT_TRUE(cluster.effect_counts.empty());
}

TEST(Tasks, AreCancelledInStepsAndObtainNoClaimMeanwhile) {
  TaskCluster cluster(2);
  const TaskGroupPtr group = cluster.submit_tasks({3s, 0, 1}, 5000);
  cluster.network.run_for(3s);
  cluster.client->dispatcher.cancel_group(group);
  EXPECT_TRUE(group->is_done);
  EXPECT_GT(cluster.client->relay.get_entry_count(), 3000);
  cluster.network.run_for(5s);
  EXPECT_TRUE(cluster.effect_counts.empty());
  EXPECT_EQ(cluster.client->relay.get_entry_count(), 0);
  for (const TaskNode* server : cluster.servers) EXPECT_EQ(server->executor.get_attempt_count(), 0);
}

TEST(Tasks, SurviveAPauseOfTheirCaller) {
  TaskCluster cluster(3);
  const TaskGroupPtr group = cluster.submit_tasks({1s}, 9);
  cluster.network.run_for(100ms);
  cluster.network.pause_node(cluster.client->node);
  cluster.network.run_for(20s);
  cluster.network.resume_node(cluster.client->node);
  expect_success(cluster, group);
}

TEST(Tasks, FailWithinFiveSecondsWhenEveryHolderIsLost) {
  TaskCluster cluster(3);
  for (TaskNode* server : cluster.servers) server->storage_host.has_disks = false;
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value", {cluster.servers[1]->get_id()}));
  const TaskGroupPtr group =
      cluster.submit_tasks({.time_after_effect = 1s, .returns_dataset = 1}, 2, "a");
  cluster.network.run_for(100ms);
  cluster.network.crash_node(cluster.servers[1]->node);
  ASSERT_TRUE(cluster.wait_for_group(group, 5s));
  EXPECT_TRUE(group->failed_index);
  EXPECT_NE(cluster.fetch_dataset(*cluster.client, "a").find("every holder"), std::string::npos);
}

TEST(Tasks, LeaveADrainingNode) {
  TaskCluster cluster(2);
  const TaskGroupPtr group = cluster.submit_tasks({20s}, 1);
  cluster.network.run_for(2s);
  TaskNode& first = cluster.find_busy_server();
  first.node.membership.set_draining(true);
  EXPECT_TRUE(cluster.network.run_until([&] { return first.continue_drain(); }, 2s));
  expect_success(cluster, group);
}

/// Makes `server` end its epoch with the client `count` times, 100 ms apart.
void end_client_epochs(TaskCluster& cluster, SimulatedNode& server, int count) {
  const NodeId client = cluster.client->get_id();
  for (; count > 0; --count) {
    cluster.network.run_on_node(
        server, [&] { server.endpoint.fence_epoch(client, server.endpoint.get_epoch(client)); });
    cluster.network.run_for(100ms);
  }
}

TEST(Tasks, SurviveEpochsThatEndedWhileTheirCallerWasPaused) {
  TaskCluster cluster(1);
  const TaskGroupPtr group = cluster.submit_tasks({20s}, 1);
  cluster.network.run_for(100ms);
  cluster.network.pause_node(cluster.client->node);
  end_client_epochs(cluster, cluster.servers[0]->node, 30);
  cluster.network.resume_node(cluster.client->node);
  expect_success(cluster, group);
}

TEST(Tasks, FailIfTheirExecutorKeepsEndingEpochsWithARunningCaller) {
  TaskCluster cluster(1);
  const TaskGroupPtr group = cluster.submit_tasks({20s}, 1);
  cluster.network.run_for(100ms);
  end_client_epochs(cluster, cluster.servers[0]->node, 30);
  EXPECT_TRUE(group->failure.value_or(Failure()).message.ends_with("lost too often to be rerun"));
}

void inject_random_fault(TaskCluster& cluster) {
  SimulatedNetwork& network = cluster.network;
  const auto draw_server = [&]() -> SimulatedNode& {
    return cluster.servers[network.draw_integer(cluster.servers.size())]->node;
  };
  SimulatedNode& victim = draw_server();
  if (!victim.is_running()) return;
  const Duration duration = network.draw_duration(50ms, 6s);
  switch (network.draw_integer(4)) {
    case 0:
      network.crash_node(victim);
      cluster.add_server();
      return;
    case 1:
      network.pause_node(victim);
      return network.schedule_event(duration, [&] { network.resume_node(victim); });
    case 2:
      network.block_link(victim.get_id(), cluster.client->get_id());
      break;
    default:
      network.isolate_node(victim.get_id());
  }
  network.schedule_event(duration, [&] { network.heal_partitions(); });
}

TEST(Tasks, NeverRepeatAnEffectOrFailWithoutOneUnderRandomFaults) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    TaskCluster cluster(8, 0, seed);
    SimulatedNetwork& network = cluster.network;
    std::vector<std::pair<TaskScript, TaskGroupPtr>> groups;
    for (int step = 0; step < 40; ++step) {
      const TaskScript script{network.draw_duration(0ms, 300ms),
                              static_cast<uint32_t>(network.draw_integer(3)),
                              network.draw_boolean(0.6), network.draw_duration(0ms, 300ms)};
      groups.emplace_back(script, cluster.submit_tasks(script, 1 + network.draw_integer(12)));
      network.run_for(network.draw_duration(10ms, 600ms));
      if (network.draw_boolean(0.2)) inject_random_fault(cluster);
    }
    network.run_for(30s);
    for (const auto& [argument, count] : cluster.effect_counts) EXPECT_EQ(count, 1) << argument;
    for (const auto& [script, group] : groups) {
      ASSERT_TRUE(group->is_done);
      EXPECT_TRUE(script.has_effect || !group->failed_index);
      if (group->failed_index) continue;
      for (const Task& task : group->tasks) {
        EXPECT_EQ(cluster.effect_counts.count(task.result.bytes), script.has_effect);
      }
    }
    for (const TaskNode* server : cluster.servers) {
      EXPECT_TRUE(server->node.is_crashed || server->executor.get_attempt_count() == 0);
    }
  }
}

}  // namespace
}  // namespace alate
