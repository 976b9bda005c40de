// The tree of relays, hedging through it, and partial sums.
#include "cluster/wire_format.h"
#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// The server that the client sends its maps to.
TaskNode& find_entry(TaskCluster& cluster) {
  const TaskGroupPtr group = cluster.submit_tasks({5ms}, 1);
  cluster.network.run_for(3ms);
  TaskNode& entry = cluster.find_busy_server();
  expect_success(cluster, group);
  cluster.network.run_for(20ms);
  return entry;
}

TaskNode& find_other_server(TaskCluster& cluster, const TaskNode& excluded) {
  return *cluster.servers[cluster.servers[0] == &excluded ? 1 : 0];
}

size_t count_starts(const TaskCluster& cluster) {
  size_t count = 0;
  for (const TaskNode* server : cluster.servers) count += server->started_count;
  return count;
}

uint64_t get_sent_size(const TaskNode& node) {
  return node.node.endpoint.get_counters().sent_byte_count;
}

struct Sum {
  TaskGroupPtr group = std::make_shared<TaskGroup>();
  std::vector<Bytes> terms;
};

Sum submit_sum(TaskCluster& cluster, const TaskScript& script, size_t task_count,
               size_t term_size = 8) {
  Sum sum;
  sum.group->is_sum = true;
  sum.group->procedure = script.encode();
  while (sum.terms.size() < task_count) {
    Bytes& term = sum.terms.emplace_back(encode_fields(mix_bits(sum.terms.size() + 1)));
    term.resize(term_size);
    sum.group->add_task({term}, "");
  }
  cluster.client->dispatcher.submit_group(sum.group);
  return sum;
}

void expect_correct_sum(TaskCluster& cluster, const Sum& sum, Duration timeout = 60s) {
  expect_success(cluster, sum.group, timeout);
  std::vector<Bytes> terms = sum.terms;
  for (const auto& [term, count] : cluster.effect_counts) terms.push_back(term);
  EXPECT_TRUE(add_results(*sum.group) == add_terms(terms));
}

TEST(TaskRelay, SendsAProcedureOnceFromAClientAndBoundedlyOftenFromAServer) {
  TaskCluster cluster(36);
  std::map<TaskNode*, uint64_t> initial_sizes{{cluster.client, get_sent_size(*cluster.client)}};
  for (TaskNode* server : cluster.servers) initial_sizes[server] = get_sent_size(*server);
  const auto group = std::make_shared<TaskGroup>();
  group->context = Bytes(100'000, 'x');
  expect_success(cluster, cluster.submit_tasks({1ms}, 360, "", group));
  for (const auto& [node, initial_size] : initial_sizes) {
    EXPECT_LT(get_sent_size(*node) - initial_size, node == cluster.client ? 110'000 : 700'000);
    EXPECT_EQ(node->started_count > 0, node != cluster.client);
  }
}

TEST(TaskRelay, SendsTheBytesThatArgumentsShareOnce) {
  TaskCluster cluster(3);
  const uint64_t initial_size = get_sent_size(*cluster.client);
  const auto group = std::make_shared<TaskGroup>();
  const auto make_argument = [](size_t index) {
    return Bytes(5000, 'a') + std::to_string(index * index) + Bytes(5000 + index % 3, '1');
  };
  for (size_t index = 0; index < 100; ++index) group->add_task({make_argument(index)}, "");
  expect_success(cluster, cluster.submit_tasks({}, 0, "", group));
  for (size_t index = 0; index < 100; ++index)
    EXPECT_TRUE(group->tasks[index].result.bytes == make_argument(index));
  EXPECT_LT(get_sent_size(*cluster.client) - initial_size, 15'000);
}

TEST(TaskRelay, GivesEachExecutorTheServiceOfAllServersAndNotThatOfTheClient) {
  for (const int server_count : {4, 20}) {
    TaskCluster cluster(server_count);
    cluster.client->service->add_time(1h);
    for (TaskNode* server : cluster.servers) server->service->add_time(100ms);
    for (int count = 0; count < 3; ++count)
      expect_success(cluster, cluster.submit_tasks({1ms}, 100));
    for (const TaskNode* server : cluster.servers) {
      EXPECT_EQ(server->service->get_time(), server_count * 100ms);
      EXPECT_EQ(server->service->is_interactive(), server_count == 4);
    }
  }
}

TEST(TaskRelay, LocatesDatasetsForAClientThatKnowsNone) {
  TaskCluster cluster(5);
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value"));
  cluster.client = &cluster.add_client();
  const TaskGroupPtr group = cluster.submit_tasks({.returns_dataset = 1}, 4, "a");
  expect_success(cluster, group);
  EXPECT_EQ(group->tasks[3].result.bytes, "value");
  EXPECT_EQ(cluster.client->locator.find_record("a"), nullptr);
}

TEST(TaskRelay, ThatIsSilentIsBypassedWithinMilliseconds) {
  TaskCluster cluster(5);
  cluster.network.pause_node(find_entry(cluster).node);
  expect_correct_sum(cluster, submit_sum(cluster, {2ms}, 100), 25ms);
  expect_correct_sum(cluster, submit_sum(cluster, {2ms}, 100), 25ms);
  expect_correct_sum(cluster, submit_sum(cluster, {2ms}, 100), 6ms);
}

TEST(TaskRelay, ThatIsSilentIsNotReplacedByANodeOfItsMachine) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    TaskCluster cluster(12, 2, seed);
    const std::string machine = find_entry(cluster).node.membership.get_self().machine;
    for (TaskNode* server : cluster.servers) {
      if (server->node.membership.get_self().machine == machine)
        cluster.network.pause_node(server->node);
    }
    expect_success(cluster, cluster.submit_tasks({}, 1), 20ms);
  }
}

TEST(TaskRelay, ThatCannotReachAHolderIsBypassed) {
  TaskCluster cluster(5);
  TaskNode& entry = find_entry(cluster);
  TaskNode& holder = find_other_server(cluster, entry);
  for (TaskNode* server : cluster.servers) server->storage_host.has_disks = false;
  ASSERT_FALSE(cluster.put_dataset(holder, "a", "value", {holder.get_id()}));
  cluster.network.partition_pair(entry.get_id(), holder.get_id());
  for (int round = 0; round < 2; ++round) {
    const TaskGroupPtr group = cluster.submit_tasks({.returns_dataset = 1}, 1, "a");
    expect_success(cluster, group);
    EXPECT_EQ(group->tasks[0].result.bytes, "value");
  }
}

/// The clients reach all six servers, and three of those reach no copy of the dataset.
class PartitionedExecutors : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_FALSE(cluster_.put_dataset(*cluster_.client, "a", Bytes(100'000, 'x')));
    for (int count = 0; count < 3; ++count) cluster_.add_server();
    for (int count = 0; count < 6; ++count) clients_.push_back(&cluster_.add_client());
    ASSERT_TRUE(cluster_.network.run_until_converged());
    for (TaskNode* server : cluster_.servers) server->nested_dataset_name = "a";
    for (const size_t first : {0, 1, 2}) {
      for (const size_t second : {3, 4, 5})
        cluster_.network.partition_pair(get_server(first), get_server(second));
    }
    cluster_.network.run_for(12s);
  }
  NodeId get_server(size_t index) const { return cluster_.servers[index]->get_id(); }
  void expect_failure_without_rerun(const TaskGroupPtr& group) {
    ASSERT_TRUE(cluster_.wait_for_group(cluster_.submit_tasks(kScript, 1, "", group)));
    EXPECT_EQ(group->failed_index, 0);
    EXPECT_EQ(cluster_.client->dispatcher.get_counters().rerun_count, 0);
  }

  static constexpr TaskScript kScript{.nesting_depth = 1, .returns_dataset = 1};
  TaskCluster cluster_{3};
  std::vector<TaskNode*> clients_;  ///< They have entries on both sides.
};

TEST_F(PartitionedExecutors, TaskIsRerunWhereItsNestedTasksReachTheirDataset) {
  uint64_t rerun_count = 0;
  for (TaskNode* client : clients_) {
    cluster_.client = client;
    expect_success(cluster_, cluster_.submit_tasks(kScript, 12));
    rerun_count += client->dispatcher.get_counters().rerun_count;
  }
  EXPECT_GT(rerun_count, 0);
}

TEST_F(PartitionedExecutors, PinnedTaskIsNotRerun) {
  const auto group = std::make_shared<TaskGroup>();
  group->pinned_node = get_server(3);
  expect_failure_without_rerun(group);
}

TEST_F(PartitionedExecutors, TaskIsNotRerunIfTheClientHasLostTheHoldersToo) {
  for (const size_t index : {0, 1, 2}) cluster_.network.crash_node(cluster_.servers[index]->node);
  cluster_.network.run_for(12s);
  expect_failure_without_rerun(std::make_shared<TaskGroup>());
}

TEST(TaskRelay, AvoidsAMachineThatOftenAnswersLate) {
  TaskCluster cluster(5);
  TaskNode& slow_server = find_other_server(cluster, find_entry(cluster));
  for (int round = 0; round < 8; ++round) {
    cluster.network.pause_node(slow_server.node);
    expect_correct_sum(cluster, submit_sum(cluster, {2ms}, 100), round < 3 ? 25ms : 6ms);
    cluster.network.resume_node(slow_server.node);
    cluster.network.run_for(100ms);
  }
}

/// Runs one task on another server than the entry, which crashes after `crash_delay`.
void expect_task_to_outlive_its_entry(const TaskScript& script, Duration crash_delay) {
  TaskCluster cluster(3);
  TaskNode& entry = find_entry(cluster);
  TaskNode& holder = find_other_server(cluster, entry);
  ASSERT_FALSE(cluster.put_dataset(holder, "a", "value", {holder.get_id()}));
  const TaskGroupPtr group = cluster.submit_tasks(script, 1, "a");
  cluster.network.run_for(crash_delay);
  cluster.network.crash_node(entry.node);
  expect_success(cluster, group);
  EXPECT_EQ(holder.started_count, 1);
}

TEST(TaskRelay, ThatFailsDoesNotEndAClaimedTask) {
  for (Duration delay = 5ms; delay < 20ms; delay += 5ms)
    expect_task_to_outlive_its_entry({10ms, 0, 1, 20s}, delay);
}

TEST(TaskRelay, ThatFailsDoesNotRestartALongTask) { expect_task_to_outlive_its_entry({30s}, 5s); }

TEST(TaskRelay, ThatFailsDuringAnAdoptionDoesNotEndTheTask) {
  TaskCluster cluster(3);
  TaskNode& entry = find_entry(cluster);
  TaskNode& holder = find_other_server(cluster, entry);
  ASSERT_FALSE(cluster.put_dataset(holder, "a", "value", {holder.get_id()}));
  const TaskGroupPtr group = cluster.submit_tasks({50ms, 0, 1}, 1, "a");
  cluster.network.run_for(40ms);
  cluster.network.pause_node(cluster.client->node);
  cluster.network.run_for(40ms);
  Endpoint& endpoint = holder.node.endpoint;
  cluster.network.run_on_node(holder.node, [&] {
    endpoint.fence_epoch(entry.get_id(), endpoint.get_epoch(entry.get_id()));
  });
  cluster.network.resume_node(cluster.client->node);
  expect_success(cluster, group);
  EXPECT_EQ(cluster.effect_counts.size(), 1);
}

TEST(TaskRelay, RerunsATaskWhoseExecutorCannotReachTheCaller) {
  TaskCluster cluster(3);
  TaskNode& server = find_other_server(cluster, find_entry(cluster));
  cluster.network.partition_pair(cluster.client->get_id(), server.get_id());
  for (TaskNode* node : cluster.servers) node->is_fully_loaded = true;
  expect_success(cluster, cluster.submit_tasks({.has_effect = 1}, 9));
  EXPECT_EQ(cluster.effect_counts.size(), 9);
}

TEST(TaskHedger, CancelsTheHedgesOfLongTasksWhenTheirNodeRecovers) {
  TaskCluster cluster(3);
  TaskNode& server = find_other_server(cluster, find_entry(cluster));
  cluster.network.pause_node(server.node);
  cluster.submit_tasks({10s}, 3);
  const auto count_attempts = [&] {
    size_t count = 0;
    for (const TaskNode* node : cluster.servers) count += node->executor.get_attempt_count();
    return count;
  };
  cluster.network.run_for(30ms);
  cluster.network.resume_node(server.node);
  cluster.network.run_for(10ms);
  EXPECT_EQ(count_attempts(), 4);
  cluster.network.run_for(100ms);
  EXPECT_EQ(count_attempts(), 3);
}

TEST(TaskHedger, WaitsWhileAClientReceivesMuchData) {
  TaskCluster cluster(3);
  TaskNode& entry = find_entry(cluster);
  const auto download = std::make_shared<TaskGroup>();
  TaskNode& server = find_other_server(cluster, entry);
  download->pinned_node = server.get_id();
  server.max_extra_time = 300ms;
  for (int count = 0; count < 600; ++count) download->add_task({Bytes(10'000, 'x')}, "");
  cluster.submit_tasks({}, 0, "", download);
  cluster.network.run_for(50ms);
  cluster.network.pause_node(entry.node);
  const TaskGroupPtr group = cluster.submit_tasks({}, 1);
  cluster.network.run_for(100ms);
  EXPECT_EQ(cluster.client->dispatcher.get_counters().hedged_count, 0);
  expect_success(cluster, group, 1s);
}

TEST(PeerMonitor, AvoidsTheMachineOfANodeThatHasTimedOut) {
  TaskCluster cluster(4, 2);
  SimulatedNode& client = cluster.client->node;
  SimulatedNode& paused = cluster.servers[0]->node;
  PeerMonitor peers(client.endpoint, client.membership);
  cluster.network.pause_node(paused);
  peers.probe_peer(paused.get_id());
  ASSERT_TRUE(
      cluster.network.run_until([&] { return client.endpoint.is_unreachable(paused.get_id()); }));
  for (const TaskNode* server : cluster.servers) {
    EXPECT_EQ(peers.is_degraded(server->get_id()),
              server->node.membership.get_self().machine == paused.membership.get_self().machine);
  }
}

TEST(TaskHedger, WaitsLongerForASilentNodeInBatchWork) {
  TaskCluster cluster(4);
  for (TaskNode* server : cluster.servers) server->service->add_time(10s);
  cluster.client = cluster.servers[0];
  cluster.network.pause_node(cluster.servers[1]->node);
  const TaskGroupPtr group = cluster.submit_tasks({5ms}, 400);
  cluster.network.run_for(25ms);
  EXPECT_EQ(cluster.client->dispatcher.get_counters().hedged_count, 0);
  expect_success(cluster, group, 400ms);
}

TEST(TaskHedger, StaysWithinItsBudget) {
  HedgeBudget budget;
  size_t hedge_count = 0;
  for (int count = 0; count < 100'000; ++count) {
    budget.record_attempt();
    hedge_count += budget.admit_hedge(HedgeReason::kSilence) ? 1 : 0;
  }
  EXPECT_NEAR(hedge_count, 25'000 + 2048, 1);
}

TEST(TaskSums, ReachTheClientAsOnePart) {
  TaskCluster cluster(8);
  const EndpointCounters& counters = cluster.client->node.endpoint.get_counters();
  const uint64_t initial_size = counters.received_byte_count;
  expect_correct_sum(cluster, submit_sum(cluster, {1ms}, 640, 1000));
  EXPECT_LT(counters.received_byte_count - initial_size, 5000);
}

TEST(TaskSums, OfHedgesAreAddedInTheClusterToo) {
  for (const bool pauses_entry : {false, true}) {
    TaskCluster cluster(8);
    TaskNode& entry = find_entry(cluster);
    cluster.network.pause_node((pauses_entry ? entry : find_other_server(cluster, entry)).node);
    const EndpointCounters& counters = cluster.client->node.endpoint.get_counters();
    const uint64_t initial_size = counters.received_byte_count;
    expect_correct_sum(cluster, submit_sum(cluster, {1ms}, 640, 1000), 30ms);
    EXPECT_LT(counters.received_byte_count - initial_size, 10'000);
  }
}

TEST(TaskHedger, BypassesOneSilentMachineAfterItsBudgetIsSpent) {
  TaskCluster cluster(8);
  for (int round = 0; round < 12; ++round) {
    SimulatedNode& entry = find_entry(cluster).node;
    cluster.network.pause_node(entry);
    expect_correct_sum(cluster, submit_sum(cluster, {1ms}, 640), 150ms);
    cluster.network.resume_node(entry);
    cluster.network.run_for(1s);
  }
}

// The paused server returns while the others still run, after its hedges have finished.
TEST(TaskSums, AreNotRerunBecauseAHedgeOfSomeTasksWon) {
  TaskCluster cluster(4);
  TaskNode& entry = find_entry(cluster);
  TaskNode& paused = find_other_server(cluster, entry);
  cluster.network.pause_node(paused.node);
  entry.start_delay = 8ms;
  const Sum sum = submit_sum(cluster, {1ms}, 24);
  cluster.network.run_for(18ms);
  cluster.network.resume_node(paused.node);
  expect_correct_sum(cluster, sum);
  EXPECT_GT(cluster.client->dispatcher.get_counters().hedged_count, 0);
  EXPECT_EQ(cluster.client->dispatcher.get_counters().rerun_count, 0);
}

TEST(TaskHedger, LearnsNotToRepeatAMapForTheOrdinaryDelayOfItsEntry) {
  TaskCluster cluster(3);
  const uint64_t& hedged_count = cluster.client->dispatcher.get_counters().hedged_count;
  const auto count_hedges = [&](Duration pause_duration) {
    SimulatedNode& entry = find_entry(cluster).node;
    const uint64_t initial_count = hedged_count;
    cluster.network.pause_node(entry);
    const Sum sum = submit_sum(cluster, {1ms}, 100);
    cluster.network.run_for(pause_duration);
    cluster.network.resume_node(entry);
    expect_correct_sum(cluster, sum);
    cluster.network.run_for(100ms);
    return hedged_count - initial_count;
  };
  EXPECT_EQ(count_hedges(25ms), 100);
  EXPECT_EQ(count_hedges(25ms), 0);
  EXPECT_EQ(count_hedges(70ms), 100);
}

TEST(TaskHedger, UsesAnEntryForATaskThatBypassesItIfTheClientKnowsNoHolder) {
  TaskCluster cluster(4);
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value"));
  cluster.client = &cluster.add_client();
  cluster.network.pause_node(find_entry(cluster).node);
  const auto group = std::make_shared<TaskGroup>();
  // The first 16 tasks would have the client look up their dataset.
  for (int count = 0; count < 16; ++count) group->add_task({}, "");
  cluster.submit_tasks({1ms}, 4, "a", group);
  cluster.network.run_for(1ms);
  for (Task& task : group->tasks) task.bypasses_entry = true;
  expect_success(cluster, group, 100ms);
}

TEST(HedgeBudget, RefillsWithTime) {
  HedgeBudget budget;
  const auto count_admissions = [&](Instant now) {
    budget.advance_time(now);
    size_t count = 0;
    while (budget.admit_hedge(HedgeReason::kSilence)) ++count;
    return count;
  };
  EXPECT_EQ(count_admissions(Instant(1h)), 2048);
  EXPECT_EQ(count_admissions(Instant(1h + 2s)), 256);
}

TEST(TaskSums, NeverAddTwoAttemptsOfOneTask) {
  TaskCluster cluster(1);
  SumMerger& merger = cluster.servers[0]->relay.get_sum_merger();
  ReportBuffer reports(true);
  const auto add_term = [&](uint64_t serial, uint32_t number) {
    reports.add_report({.ids = AttemptSet(AttemptId{{cluster.client->get_id(), serial}, number}),
                        .values = {encode_fields(serial)},
                        .is_summable = true});
  };
  add_term(1, 1);
  add_term(1, 2);
  add_term(2, 2);
  ASSERT_TRUE(reports.start_merge(merger, [] {}));
  cluster.network.run_for(1s);
  const std::vector<AttemptReport> sums = reports.take_reports();
  ASSERT_EQ(sums.size(), 2);
  EXPECT_TRUE(sums[0].values == std::vector{encode_fields(uint64_t{1})});
  EXPECT_TRUE(sums[1].values == std::vector{encode_fields(uint64_t{3})});
}

TEST(TaskSums, AreMergedByTheCallerAsTheyArrive) {
  TaskCluster cluster(2);
  const Sum sum = submit_sum(cluster, {.time_before_effect = 5ms, .has_effect = 1}, 1000, 40'000);
  expect_correct_sum(cluster, sum);
  const auto has_result = [](const Task& task) { return !task.result.bytes.empty(); };
  EXPECT_LT(std::ranges::count_if(sum.group->tasks, has_result), 300);
}

// With over 16 executors, the attempts from two entries can pass through the same second relay.
TEST(TaskSums, CompleteWhenAClientChangesItsEntryInALargeCluster) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    TaskCluster cluster(20, 0, seed);
    SimulatedNetwork& network = cluster.network;
    SimulatedNode& entry = find_entry(cluster).node;
    for (TaskNode* server : cluster.servers) server->max_extra_time = 500ms;
    const Sum sum = submit_sum(cluster, {}, 8000);
    network.run_for(network.draw_duration(1ms, 4ms));
    network.pause_node(entry);
    network.run_for(1500ms);
    if (seed % 2 == 0) network.resume_node(entry);
    expect_correct_sum(cluster, sum, 20s);
  }
}

// The entry is paused as soon as its ranges have arrived, before the client has sent the others.
TEST(TaskSums, CompleteWhenRangesFromTwoEntriesMeetOnOneExecutor) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    TaskCluster cluster(20, 0, seed);
    TaskNode& entry = find_entry(cluster);
    for (TaskNode* server : cluster.servers) {
      server->max_extra_time = 500ms;
      server->is_fully_loaded = true;  // No straggler is hedged.
    }
    const Sum sum = submit_sum(cluster, {}, 12'000);
    ASSERT_TRUE(cluster.network.run_until([&] { return entry.started_count > 1; }));
    cluster.network.pause_node(entry.node);
    expect_correct_sum(cluster, sum, 20s);
  }
}

/// Checks one sum per seed, with `task_counts[seed % 2]` tasks. Returns how many had hedges.
size_t race_hedges_with_sums(uint64_t seed_count, std::array<size_t, 2> task_counts) {
  size_t hedged_run_count = 0;
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    SCOPED_TRACE(seed);
    TaskCluster cluster(3, 0, seed);
    SimulatedNetwork& network = cluster.network;
    find_entry(cluster);
    for (TaskNode* server : cluster.servers) {
      server->max_extra_time = seed % 4 < 2 ? 30ms : 120ms;
      server->omits_effects = network.draw_boolean(0.7);
    }
    SimulatedNode& paused = cluster.servers[network.draw_integer(3)]->node;
    const Sum sum = submit_sum(cluster, {.has_effect = 1}, task_counts[seed % 2]);
    network.run_for(network.draw_duration(0ms, 20ms));
    network.pause_node(paused);
    network.run_for(network.draw_duration(15ms, 50ms));
    network.resume_node(paused);
    expect_correct_sum(cluster, sum);
    hedged_run_count += count_starts(cluster) > sum.terms.size() + 1 ? 1 : 0;
  }
  return hedged_run_count;
}

TEST(TaskSums, CountEachTaskOnceWhenHedgesRaceWithPartialSums) {
  EXPECT_GT(race_hedges_with_sums(1200, {30, 6}), 100);
}

// Relays add the results of a hedge only if it has over 32 tasks.
TEST(TaskSums, CountEachTaskOnceWhenSummedHedgesRaceWithPartialSums) {
  EXPECT_GT(race_hedges_with_sums(200, {120, 200}), 100);
}

}  // namespace
}  // namespace alate
