// How many executors a map reaches, and how calls of `async` share frames.
#include "cluster/tasks/async_call.h"
#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// Returns the number of servers that start a task during `run_tasks`.
size_t count_executors(TaskCluster& cluster, const std::function<void()>& run_tasks) {
  for (TaskNode* server : cluster.servers) server->started_count = 0;
  run_tasks();
  return std::ranges::count_if(cluster.servers,
                               [](const TaskNode* server) { return server->started_count > 0; });
}

class FewExecutorsTest : public testing::Test {
 protected:
  FewExecutorsTest() {
    for (int index = 0; index < 12; ++index) {
      names_.push_back("shard " + std::to_string(index));
      // The holders form a chain, which every second one covers.
      EXPECT_FALSE(cluster_.put_dataset(
          *cluster_.client, names_.back(), "value",
          {cluster_.servers[index]->get_id(), cluster_.servers[index + 1]->get_id()}));
    }
    cluster_.network.run_for(1s);
  }

  /// Four tasks per dataset.
  size_t count_map_executors(uint64_t code_key, Duration task_time) {
    return count_executors(cluster_, [&] {
      const auto group = std::make_shared<TaskGroup>();
      group->code_key = code_key;
      for (size_t index = 0; index < 4 * names_.size(); ++index)
        group->add_task({}, names_[index / 4]);
      expect_success(cluster_, cluster_.submit_tasks({task_time}, 0, "", group));
    });
  }

  TaskCluster cluster_{13};
  std::vector<std::string> names_;
};

TEST_F(FewExecutorsTest, TasksShareHoldersOnlyWhileTheirCodeIsMeasuredAsFast) {
  EXPECT_EQ(count_map_executors(1, 20us), 13);
  EXPECT_LE(count_map_executors(1, 20us), 8);
  EXPECT_EQ(count_map_executors(2, 20us), 13);
  count_map_executors(1, 1s);
  EXPECT_EQ(count_map_executors(1, 1s), 13);
}

TEST(FewExecutors, TasksMoveToTheOtherHoldersIfTheirCodeHasBecomeSlow) {
  for (const uint32_t has_effect : {0, 1}) {
    TaskCluster cluster(3);
    std::vector<NodeId> holders;
    holders.reserve(cluster.servers.size());
    for (const TaskNode* server : cluster.servers) holders.push_back(server->get_id());
    ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value", holders));
    const auto submit_map = [&](const TaskScript& script) {
      const auto group = std::make_shared<TaskGroup>();
      group->code_key = 1;
      return cluster.submit_tasks(script, 24, "a", group);
    };
    expect_success(cluster, submit_map({20us}));
    TaskGroupPtr group;
    const size_t initial_count = count_executors(cluster, [&] {
      group = submit_map({1s, 0, has_effect});
      cluster.network.run_for(100ms);
    });
    EXPECT_EQ(initial_count, 1);
    cluster.network.run_for(400ms);
    for (const TaskNode* server : cluster.servers)
      EXPECT_EQ(server->executor.get_attempt_count(), 8);
    expect_success(cluster, group);
    EXPECT_EQ(cluster.effect_counts.size(), 24 * has_effect);
    for (const auto& [argument, count] : cluster.effect_counts) EXPECT_EQ(count, 1);
  }
}

TEST(FewExecutors, NestedTasksLeaveTheirParentsHolderOnlyIfThatRepaysARoundTrip) {
  TaskCluster cluster(2);
  TaskNode& parent_node = *cluster.servers[0];
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value",
                                   {parent_node.get_id(), cluster.servers[1]->get_id()}));
  const auto count_nested_executors = [&](size_t task_count) {
    return count_executors(cluster, [&] {
      const auto group = std::make_shared<TaskGroup>();
      group->context = "+";
      group->code_key = 1;
      group->procedure = TaskScript{500us}.encode();
      for (size_t index = 0; index < task_count; ++index) group->add_task({}, "a");
      parent_node.dispatcher.submit_group(group);
      expect_success(cluster, group);
      cluster.network.run_for(20ms);
    });
  };
  for (const Duration delay : {100us, 10000us, 100us}) {
    cluster.network.conditions.min_delay = cluster.network.conditions.max_delay = delay;
    for (int index = 0; index < 60; ++index) EXPECT_EQ(count_nested_executors(200), 2);
    EXPECT_EQ(count_nested_executors(20), delay > 1ms ? 1 : 2);
  }
}

// The move races with the tasks' claims.
TEST(FewExecutors, MovedTasksCauseTheirEffectOnce) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    TaskCluster cluster(4, 0, seed);
    ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value"));
    if (seed % 3 == 0) cluster.client = cluster.servers[0];
    for (const TaskScript& script : {TaskScript{20us}, TaskScript{248ms, 0, 1, 10ms}}) {
      const auto group = std::make_shared<TaskGroup>();
      group->code_key = 1;
      expect_success(cluster, cluster.submit_tasks(script, 24, "a", group));
      for (TaskNode* server : cluster.servers) server->max_extra_time = 4ms;
    }
    EXPECT_EQ(cluster.effect_counts.size(), 24);
    for (const auto& [argument, count] : cluster.effect_counts) EXPECT_EQ(count, 1);
  }
}

TEST(FewExecutors, TasksFillTheThreadsOfTheSameFewExecutorsOfALargeCluster) {
  TaskCluster cluster(1);
  for (int index = 0; index < 24; ++index) {
    const std::string name = "server" + std::to_string(index);
    cluster.add_server({.name = name, .machine = name, .thread_count = 4});
  }
  cluster.client = &cluster.add_client();
  const auto run_maps = [&](size_t task_count) {
    return count_executors(cluster, [&] {
      for (int round = 0; round < 5; ++round)
        expect_success(cluster, cluster.submit_tasks({1ms}, task_count));
    });
  };
  EXPECT_LE(run_maps(12), 4);
  EXPECT_EQ(run_maps(960), 25);
}

TEST(CoalescedCalls, ShareAFrameButKeepTheirProceduresAndOutcomes) {
  TaskCluster cluster(1);
  const EndpointCounters& counters = cluster.client->node.endpoint.get_counters();
  const uint64_t initial_size = counters.sent_byte_count;
  std::vector<TaskGroupPtr> groups(100);
  cluster.network.run_on_node(cluster.client->node, [&] {
    for (size_t index = 0; index < groups.size(); ++index) {
      groups[index] = std::make_shared<TaskGroup>();
      groups[index]->context = Bytes(10'000, '@');
      cluster.submit_tasks({index == 0 ? 0ms : 1000ms}, 1, "", groups[index]);
    }
  });
  expect_success(cluster, groups[0], 3ms);
  cluster.client->dispatcher.cancel_group(groups[1]);
  for (size_t index = 2; index < groups.size(); ++index) {
    expect_success(cluster, groups[index]);
    EXPECT_EQ(groups[index]->tasks[0].result.bytes, std::to_string(index));
  }
  EXPECT_EQ(groups[1]->failure.value().kind, FailureKind::kCancelled);
  EXPECT_LT(counters.sent_byte_count - initial_size, 30'000);
}

TEST(CoalescedCalls, AreCheckedBeforeTheyAreUnpacked) {
  const Payload packed = pack_async_call({{"procedure"}, "argument", 7});
  const AsyncCall call = unpack_async_call(packed);
  EXPECT_EQ(std::tie(call.procedure.bytes, call.argument, call.lineage),
            std::tuple("procedure", "argument", 7U));
  EXPECT_THROW(check_async_call(packed.bytes.substr(12)), DecodeError);
  EXPECT_THROW(check_async_call("short"), DecodeError);
}

}  // namespace
}  // namespace alate
