#include "cluster/traces/slow_map_store.h"
#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

Duration add_phases(const PhaseTimes& phases) {
  Duration total{};
  for (const auto& [name, phase] : kPhaseNames) total += phases.*phase;
  return total;
}

TaskGroupPtr run_map(TaskCluster& cluster, const TaskScript& script, size_t task_count) {
  const auto group = std::make_shared<TaskGroup>();
  group->ends_with_caller = true;
  expect_success(cluster, cluster.submit_tasks(script, task_count, "", group));
  return group;
}

TEST(TaskTimes, CoverEachTaskWithAnyClocksAndPaths) {
  constexpr size_t kTaskCount = 40;
  for (const Duration skew : {Duration(-10min), Duration(), Duration(10min)}) {
    for (const uint32_t has_effect : {0, 1}) {
      TaskCluster cluster(3);
      for (TaskNode* server : cluster.servers) {
        server->wall_clock_offset += skew;
        server->start_delay = 2ms;
      }
      const Instant start_time = cluster.client->node.endpoint.get_now();
      const TaskTimes times =
          run_map(cluster, {.time_before_effect = 300ms, .has_effect = has_effect}, kTaskCount)
              ->times;
      EXPECT_EQ(times.attempt_count, kTaskCount);
      EXPECT_GE(times.phases.queued, kTaskCount * 2ms);
      EXPECT_GE(times.phases.computing, kTaskCount * 299ms);
      for (const auto& [name, phase] : kPhaseNames) EXPECT_GE(times.phases.*phase, 0s) << name;
      EXPECT_EQ(times.phases.transferring > 0s, skew >= 0s);
      EXPECT_EQ(times.phases.returning > 0s, skew <= 0s);
      EXPECT_LE(add_phases(times.phases),
                kTaskCount * (cluster.client->node.endpoint.get_now() - start_time));
    }
  }
}

TEST(TaskTimes, KeepTheSlowestTasksInOrder) {
  TaskTimes total;
  for (const uint64_t index : {4, 9, 1, 7, 3, 8}) {
    TaskTimes times;
    times.add_attempt(index, 100 + index, {.computing = Duration(index)});
    total.add_times(decode_frame<TaskTimes>(encode_frame(times)));
  }
  ASSERT_EQ(total.slow_tasks.size(), 3);
  for (uint64_t index = 9; const TaskTimes::SlowTask& task : total.slow_tasks) {
    EXPECT_EQ(task.node, 100 + index);
    EXPECT_EQ(task.index, index--);
  }
}

TEST(TaskTrace, IsBoundedAndLosesNoTask) {
  TaskTrace trace;
  for (uint32_t index = 0; index < 1000; ++index)
    trace.add_map({.procedure = std::to_string(index % 97), .depth = index % 2, .task_count = 2});
  const TaskTrace decoded = TaskTrace::decode(trace.encode());
  EXPECT_EQ(decoded.maps.size(), TaskTrace::kMaxNamedCount + 1);
  MapTrace total{.map_count = 0};
  for (const MapTrace& map : decoded.maps) total.add_map(map);
  EXPECT_EQ(total.map_count, 1000);
  EXPECT_EQ(total.task_count, 2000);
  EXPECT_TRUE(TaskTrace::decode("\xff").maps.empty());
}

TEST(SlowMapStore, KeepsAMapOnTwoServersForAnHour) {
  TaskCluster cluster(3);
  std::deque<SlowMapStore> stores;
  for (TaskNode* node :
       {cluster.servers[0], cluster.servers[1], cluster.servers[2], cluster.client})
    stores.emplace_back(node->node.endpoint, node->node.requests, node->services.servers);
  const auto count_copies = [&](SlowMap::State state) {
    size_t count = 0;
    for (SlowMapStore& store : stores)
      count += std::ranges::count(store.list_maps(10), state, &SlowMap::state);
    return count;
  };
  run_map(cluster, {}, 1);
  cluster.network.run_on_node(cluster.client->node, [&] { stores.back().report_map({{1, 2}}); });
  cluster.network.run_for(1s);
  EXPECT_EQ(count_copies(SlowMap::State::kRunning), 2);
  cluster.network.run_for(59min);
  EXPECT_EQ(count_copies(SlowMap::State::kUnknown), 2);
  cluster.network.run_for(2min);
  EXPECT_EQ(count_copies(SlowMap::State::kUnknown), 0);
}

}  // namespace
}  // namespace alate
