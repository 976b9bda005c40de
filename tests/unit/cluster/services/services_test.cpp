#include <gmock/gmock.h>

#include "cluster/timing.h"
#include "unit/cluster/simulation/random_scenario.h"
#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr char kName[] = "positions";
constexpr char kKey[] = "acme";

using Completion = std::optional<Failure>;
using PendingOutcome = std::shared_ptr<std::optional<ChunkOutcome>>;

/// A cluster with the service kName.
class ServiceCluster : public TaskCluster {
 public:
  explicit ServiceCluster(size_t server_count = 3, const Timing& timing = kDefaultTiming)
      : TaskCluster(server_count, 0, 1, timing) {
    EXPECT_FALSE(start_service(kName));
  }

  ServiceRegistry& get_registry() const { return client->service_protocol.get_registry(); }
  Completion start_service(const std::string& name) {
    return wait_for_result<Completion>([&](const auto& on_done) {
      get_registry().start_service(name, "owner", share_bytes(encode_frame(KeyHistory())),
                                   make_fake_handler(0), on_done);
    });
  }
  Completion upgrade_service(uint32_t version, const std::string& user = "owner") {
    return wait_for_result<Completion>([&](const auto& on_done) {
      get_registry().upgrade_service(kName, user, make_fake_handler(version), on_done);
    });
  }
  Completion drop_service(const std::string& user = "owner") {
    return wait_for_result<Completion>(
        [&](const auto& on_done) { get_registry().drop_service(kName, user, on_done); });
  }

  /// The requests have the ids 1, 2 and so on.
  PendingOutcome start_call(TaskNode& caller, const Bytes& key = kKey) {
    RequestChunk chunk{ChunkKind::kCall};
    append_request(chunk.requests, key, encode_frame(FakeRequest{.id = ++request_count_}));
    auto outcome = std::make_shared<std::optional<ChunkOutcome>>();
    caller.service_protocol.submit_chunk(kName, compute_shard_index(key), chunk,
                                         [outcome](const auto& result) { *outcome = result; });
    return outcome;
  }
  ChunkOutcome wait_for_outcome(const PendingOutcome& outcome) {
    EXPECT_TRUE(network.run_until([&] { return outcome->has_value(); }, 1min));
    return outcome->value_or(ChunkOutcome());
  }
  ChunkOutcome call_service(TaskNode& caller, const Bytes& key = kKey) {
    return wait_for_outcome(start_call(caller, key));
  }
  TaskNode& call_and_get_owner() { return get_node(call_service(*client).location.owner); }

  size_t count_entries(const std::string& prefix) {
    return storage.quorum.get_state().list_entries({prefix}).entries.size();
  }
  void delete_entries(const std::string& prefix) {
    CatalogState& catalog = storage.quorum.get_state();
    for (const CatalogEntry& entry : catalog.list_entries({prefix}).entries)
      catalog.commit_transaction({.writes = {{entry.key}}});
  }
  std::vector<size_t> count_shards() const {
    std::vector<size_t> counts;
    for (TaskNode* server : servers) {
      if (server->node.is_running())
        counts.push_back(server->service_protocol.get_owner().get_shard_count());
    }
    return counts;
  }

 private:
  uint32_t request_count_ = 0;
};

KeyHistory get_history(const ChunkOutcome& outcome) {
  return outcome.result ? decode_frame<KeyHistory>(outcome.result->value) : KeyHistory();
}

std::vector<uint32_t> list_ids(const ChunkOutcome& outcome) {
  std::vector<uint32_t> ids;
  for (const AppliedRequest& request : get_history(outcome)) ids.push_back(request.id);
  return ids;
}

std::string get_message(const Completion& failure) { return failure.value_or(Failure()).message; }

/// A key of each shard, so long that its commits need replicas.
std::vector<Bytes> make_shard_keys() {
  std::vector<Bytes> keys;
  for (size_t number = 0; keys.size() < kShardCount; ++number) {
    const Bytes key = std::to_string(number) + Bytes(kMaxInlineFileSize, 'k');
    if (compute_shard_index(key) == keys.size()) keys.push_back(key);
  }
  return keys;
}

/// Calls every shard in a loop for `duration`, expects no failure, and returns the longest call of
/// each.
std::vector<Duration> run_calls(ServiceCluster& cluster, Duration duration) {
  const std::vector<Bytes> keys = make_shard_keys();
  std::vector<Duration> max_durations(kShardCount);
  std::vector<std::pair<PendingOutcome, Instant>> calls(kShardCount);
  const Instant end_time = cluster.network.get_now() + duration;
  for (bool is_pending = true; is_pending; cluster.network.run_for(100ms)) {
    const Instant now = cluster.network.get_now();
    is_pending = false;
    for (size_t index = 0; index < kShardCount; ++index) {
      auto& [outcome, start_time] = calls[index];
      if (outcome && *outcome) {
        EXPECT_EQ(get_message(std::exchange(outcome, nullptr)->value().failure), "");
        max_durations[index] = std::max(max_durations[index], now - start_time);
      }
      if (!outcome && now < end_time)
        calls[index] = {cluster.start_call(*cluster.client, keys[index]), now};
      is_pending |= outcome != nullptr;
    }
  }
  return max_durations;
}

TEST(Services, HaveOneDefinitionPerNameUntilItsUserDropsIt) {
  ServiceCluster cluster;
  EXPECT_THAT(get_message(cluster.start_service(kName)), HasSubstr("already exists"));
  EXPECT_THAT(list_ids(cluster.call_service(*cluster.client)), ElementsAre(1));
  EXPECT_THAT(get_message(cluster.drop_service("other")), HasSubstr("belongs to the user owner"));
  EXPECT_THAT(get_message(cluster.upgrade_service(1, "other")), HasSubstr("belongs to the user"));
  ASSERT_FALSE(cluster.drop_service());
  EXPECT_EQ(cluster.count_entries("file/service/") + cluster.count_entries("shard/"), 0);
  EXPECT_THAT(get_message(cluster.call_service(*cluster.servers[0]).failure),
              HasSubstr("there is no service"));
  ASSERT_FALSE(cluster.start_service(kName));
  // The client still has a route to the dropped service.
  const PendingOutcome first = cluster.start_call(*cluster.client);
  cluster.network.run_for(100us);
  EXPECT_THAT(list_ids(cluster.call_service(*cluster.client)), ElementsAre(3, 4));
}

TEST(Services, CloseTheirShardsSoonAfterADrop) {
  ServiceCluster cluster;
  for (const Bytes& key : make_shard_keys()) cluster.call_service(*cluster.client, key);
  EXPECT_THAT(cluster.count_shards(), testing::Contains(testing::Gt(0)));
  EXPECT_FALSE(cluster.drop_service());
  cluster.network.run_for(200ms);
  EXPECT_THAT(cluster.count_shards(), ElementsAre(0, 0, 0));
}

TEST(Services, AreNotServedByAFormerOwner) {
  ServiceCluster cluster;
  TaskNode& idle_client = cluster.add_client();
  TaskNode& owner = cluster.get_node(cluster.call_service(idle_client).location.owner);
  cluster.network.pause_node(owner.node);
  EXPECT_THAT(list_ids(cluster.call_service(*cluster.client)), ElementsAre(1, 2));
  // A merge deletes the file of the second commit, whose name would refuse the former owner too.
  for (int count = 0; count < 100; ++count) cluster.call_service(*cluster.client);
  cluster.network.resume_node(owner.node);
  cluster.network.run_for(2s);
  EXPECT_EQ(list_ids(cluster.call_service(idle_client)).size(), 103);
}

TEST(Services, UseTheNewHandlerOnceAnUpgradeHasReturned) {
  ServiceCluster cluster;
  cluster.call_service(*cluster.client);
  ASSERT_FALSE(cluster.upgrade_service(7));
  EXPECT_EQ(get_history(cluster.call_service(*cluster.client)), (KeyHistory{{1, 0}, {2, 7}}));
}

TEST(Services, DiscloseNothingBeforeItIsCommitted) {
  ServiceCluster cluster;
  const ShardLocation location = cluster.call_service(*cluster.client).location;
  cluster.network.run_for(100ms);
  cluster.storage.quorum.start_outage(2s);
  const PendingOutcome outcome = cluster.start_call(*cluster.client);
  cluster.network.run_for(500ms);
  bool has_snapshot = false;
  cluster.get_node(location.owner)
      .service_protocol.get_owner()
      .read_snapshot(location.shard, location.commit_number,
                     [&](const auto& snapshot) { has_snapshot = snapshot != nullptr; });
  cluster.network.run_for(1s);
  EXPECT_FALSE(outcome->has_value());
  EXPECT_FALSE(has_snapshot);
  EXPECT_THAT(list_ids(cluster.wait_for_outcome(outcome)), ElementsAre(1, 2));
  cluster.network.run_for(1s);
}

TEST(Services, StartAlthoughTransactionsHaveUnknownOutcomes) {
  const Timing timing{.service_retry_duration = 1min};
  ServiceCluster cluster(3, timing);
  cluster.storage.quorum.failure_probability = 0.2;
  for (int number = 0; number < 40; ++number) {
    const Completion failure = cluster.start_service(std::to_string(number));
    // Only its lookup may fail.
    EXPECT_TRUE(!failure || failure->kind == FailureKind::kNodeDownNotApplied) << failure->message;
  }
}

TEST(Services, RepeatALostReplyAfterTheCrashOfTheOwner) {
  ServiceCluster cluster;
  TaskNode& owner = cluster.call_and_get_owner();
  cluster.network.block_link(owner.get_id(), cluster.client->get_id());
  const PendingOutcome outcome = cluster.start_call(*cluster.client);
  cluster.network.run_for(200ms);
  cluster.network.crash_node(owner.node);
  EXPECT_THAT(list_ids(cluster.wait_for_outcome(outcome)), ElementsAre(1, 2));
  EXPECT_THAT(list_ids(cluster.call_service(*cluster.client)), ElementsAre(1, 2, 3));
}

TEST(Services, RefuseAStreamThatTheyHaveForgotten) {
  const Timing timing{.service_stream_lifetime = 20s};
  ServiceCluster cluster(3, timing);
  TaskNode& owner = cluster.call_and_get_owner();
  TaskNode& idle_client = cluster.add_client();
  cluster.call_service(idle_client);
  cluster.network.block_link(owner.get_id(), cluster.client->get_id());
  const PendingOutcome outcome = cluster.start_call(*cluster.client);
  cluster.network.run_for(200ms);
  cluster.network.pause_node(cluster.client->node);
  cluster.network.run_for(30s);
  for (int count = 0; count < 60; ++count) cluster.call_service(owner);
  cluster.network.heal_partitions();
  cluster.network.resume_node(cluster.client->node);
  EXPECT_EQ(cluster.wait_for_outcome(outcome).failure.value_or(Failure()).kind,
            FailureKind::kNodeDownUnknown);
  EXPECT_FALSE(cluster.call_service(idle_client).failure);
  EXPECT_EQ(std::ranges::count(list_ids(cluster.call_service(*cluster.client)), 3), 1);
}

TEST(Services, FailARequestOnlyAfterThirtySecondsWithoutAnOwner) {
  ServiceCluster cluster;
  cluster.storage.quorum.start_outage(40s);
  const PendingOutcome outcome = cluster.start_call(*cluster.client);
  cluster.network.run_for(30s);
  EXPECT_FALSE(outcome->has_value());
  EXPECT_EQ(cluster.wait_for_outcome(outcome).failure.value_or(Failure()).kind,
            FailureKind::kNodeDownNotApplied);
  EXPECT_THAT(list_ids(cluster.call_service(*cluster.client)), ElementsAre(2));
}

TEST(Services, AreReachedThroughAnotherServerDuringAPartitionFromTheOwner) {
  ServiceCluster cluster;
  TaskNode& owner = cluster.call_and_get_owner();
  cluster.network.partition_pair(owner.get_id(), cluster.client->get_id());
  const ChunkOutcome outcome = cluster.call_service(*cluster.client);
  EXPECT_THAT(list_ids(outcome), ElementsAre(1, 2));
  EXPECT_EQ(outcome.location.owner, owner.get_id());
}

TEST(Services, RaiseIfAFileOfAShardIsLost) {
  ServiceCluster cluster;
  cluster.call_service(*cluster.client);
  const ShardLocation location = cluster.call_service(*cluster.client).location;
  cluster.delete_entries(kFileKeyPrefix + get_shard_file_prefix(location.shard) + "2-2");
  cluster.network.crash_node(cluster.get_node(location.owner).node);
  EXPECT_THAT(get_message(cluster.call_service(*cluster.client).failure), HasSubstr("been lost"));
}

TEST(Services, KeepCommitsThatOnlyALateMachineHasAfterAForcedRecovery) {
  ServiceCluster cluster(2);
  cluster.network.run_for(2s);
  const SimulatedDrive old_drive = cluster.storage.drives.at("m0");
  const ShardAddress shard = cluster.call_service(*cluster.client).location.shard;
  cluster.network.run_for(2s);
  for (TaskNode* server : std::exchange(cluster.servers, {}))
    cluster.network.crash_node(server->node);
  cluster.network.crash_node(cluster.client->node);
  cluster.storage.drives.at("m0") = old_drive;
  cluster.delete_entries(get_shard_key(shard));
  cluster.delete_entries(kFileKeyPrefix + get_shard_file_prefix(shard));
  cluster.add_server({.name = "first", .machine = "m0"}).storage_host.cluster_id = 2;
  const PendingOutcome outcome = cluster.start_call(cluster.add_client());
  cluster.network.run_for(5s);
  cluster.add_server({.name = "late", .machine = "m1"}).storage_host.cluster_id = 2;
  EXPECT_THAT(list_ids(cluster.wait_for_outcome(outcome)), ElementsAre(1, 2));
}

TEST(Services, AnswerWithinTenSecondsOfASilentCrashWhileTheOtherShardsContinue) {
  for (const size_t machine_count : {4, 8}) {
    ServiceCluster cluster(machine_count);
    run_calls(cluster, 1s);
    cluster.network.crash_node(cluster.servers[3]->node);
    std::vector<Duration> durations = run_calls(cluster, 9s);
    std::ranges::sort(durations);
    EXPECT_LT(durations[kShardCount - kShardCount / machine_count - 1], 2s);
    EXPECT_LT(durations.back(), 8s);
  }
}

TEST(Services, MoveToAMachineThatJoinsAndFromOneThatDrainsWithoutAFailure) {
  ServiceCluster cluster;
  run_calls(cluster, 1s);
  EXPECT_THAT(cluster.count_shards(), testing::UnorderedElementsAre(5, 5, 6));
  cluster.add_server();
  EXPECT_LT(std::ranges::max(run_calls(cluster, 18s)), 500ms);
  EXPECT_THAT(cluster.count_shards(), ElementsAre(4, 4, 4, 4));
  cluster.servers[0]->node.membership.set_draining(true);
  EXPECT_LT(std::ranges::max(run_calls(cluster, 1s)), 500ms);
  EXPECT_EQ(cluster.count_shards()[0], 0);
  EXPECT_TRUE(cluster.network.run_until([&] { return cluster.servers[0]->continue_drain(); }));
}

TEST(Services, KeepABoundedNumberOfFiles) {
  ServiceCluster cluster;
  size_t max_count = 0;
  for (int number = 0; number < 500; ++number) {
    cluster.call_service(*cluster.client);
    max_count = std::max(max_count, cluster.count_entries("file/service/"));
  }
  EXPECT_LT(max_count, 60);
  cluster.network.crash_node(cluster.call_and_get_owner().node);
  EXPECT_EQ(list_ids(cluster.call_service(*cluster.client)).size(), 502);
}

TEST(Services, KeepEveryPromiseInRandomScenarios) {
  std::map<std::string, uint64_t> event_counts;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    const ScenarioResult result = run_random_scenario({.seed = seed, .uses_services = true});
    EXPECT_EQ(result.violation, "") << "replay with: build/simulator --services " << seed << " 1";
    for (const auto& [name, count] : result.event_counts) event_counts[name] += count;
  }
  EXPECT_GT(event_counts["service requests"], 50'000);
  EXPECT_GT(event_counts["node-down reports"], 100);
}

}  // namespace
}  // namespace alate
