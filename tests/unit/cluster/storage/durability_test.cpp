#include <gmock/gmock.h>

#include <span>

#include "cluster/catalog/store_registry.h"
#include "unit/cluster/storage/storage_checks.h"
#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;
using testing::SizeIs;

/// One server per machine, and a value of several chunks.
class DurableCluster : public TaskCluster {
 public:
  explicit DurableCluster(size_t machine_count) : TaskCluster(machine_count) {
    network.run_for(2s);
  }

  std::optional<Failure> put_value() { return put_dataset(*client, "a", value); }
  bool is_value_readable() { return fetch_dataset(add_client(), "a") == value; }

  std::vector<std::string> list_replicas() {
    return list_intact_replicas(storage, list_file_records(storage).at("dataset/a"));
  }
  Bytes& get_replica_content(const std::string& machine) {
    return storage.drives.at(machine).files.lower_bound(kReplicaDirectory)->second;
  }
  bool wait_for_replicas(size_t count) {
    for (int second = 0; second < 120 && list_replicas().size() != count; ++second)
      network.run_for(1s);
    return list_replicas().size() == count;
  }

  void crash_machine(const std::string& machine) {
    for (TaskNode* server : servers) {
      if (server->node.membership.get_self().machine == machine && !server->node.is_crashed)
        network.crash_node(server->node);
    }
  }
  void destroy_machine(const std::string& machine) {
    crash_machine(machine);
    storage.drives.at(machine) = {};
  }

  /// `while_down` runs between the power loss and the restart.
  void restart_all_machines(
      const std::function<void()>& while_down = [] {}, uint64_t cluster_id = 1) {
    std::vector<Member> members;
    for (TaskNode* server : std::exchange(servers, {})) {
      const Member& self = server->node.membership.get_self();
      members.push_back({.name = self.name, .machine = self.machine});
      network.crash_node(server->node);
    }
    for (auto& entry : storage.drives) entry.second.lose_power(network);
    while_down();
    for (const Member& member : members) add_server(member).storage_host.cluster_id = cluster_id;
    network.crash_node(client->node);
    client = &add_client();
  }

  void write_catalog(const std::string& key, std::optional<Bytes> content) {
    storage.quorum.get_state().commit_transaction({.writes = {{key, std::move(content)}}});
  }

  const Bytes value = Bytes(600'000, 'x') + "end";
};

TEST(Durability, DatasetsReturnToMemoryAfterAPowerLossOnEveryMachine) {
  DurableCluster cluster(5);
  ASSERT_FALSE(cluster.put_value());
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "small", "value"));
  cluster.restart_all_machines();
  cluster.network.run_for(3s);
  EXPECT_THAT(cluster.list_holders("a"), SizeIs(2));
  EXPECT_TRUE(cluster.is_value_readable());
  EXPECT_EQ(cluster.fetch_dataset(*cluster.client, "small"), "value");
}

TEST(Durability, MapsWorkWithoutAQuorumAlsoAfterARestart) {
  DurableCluster cluster(3);
  ASSERT_FALSE(cluster.put_value());
  cluster.network.run_for(2s);
  cluster.restart_all_machines([&] { cluster.storage.quorum.start_outage(1h); });
  cluster.network.run_for(5s);
  const TaskGroupPtr group = cluster.submit_tasks({.returns_dataset = 1}, 1, "a");
  ASSERT_TRUE(cluster.wait_for_group(group, 1s));
  EXPECT_TRUE(group->tasks[0].result.bytes == cluster.value);
}

TEST(Durability, WithoutAQuorumOperationsFailWithinFiveSecondsAndDenyNothing) {
  DurableCluster cluster(3);
  cluster.storage.quorum.start_outage(1h);
  std::vector<FailureKind> kinds;
  DatasetStore& datasets = cluster.client->datasets;
  const auto record_completion = [&](const std::optional<Failure>& failure) {
    kinds.push_back(failure.value().kind);
  };
  const auto record_result = [&](const auto& result) {
    kinds.push_back(std::get<Failure>(result).kind);
  };
  datasets.put_dataset("large", {}, {cluster.value}, "owner", {}, record_completion);
  datasets.put_dataset("small", {}, {"value"}, "owner", {}, record_completion);
  datasets.drop_dataset("unknown", "owner", record_completion);
  datasets.fetch_dataset("unknown", record_result);
  datasets.list_datasets("", record_result);
  cluster.network.run_for(5s);
  EXPECT_THAT(kinds, SizeIs(5));
  EXPECT_THAT(kinds, testing::Each(testing::AnyOf(FailureKind::kNodeDownNotApplied,
                                                  FailureKind::kNodeDownUnknown)));
}

TEST(Durability, APutResolvesAnUnknownOutcomeWhileTheQuorumExists) {
  DurableCluster cluster(8);
  cluster.storage.quorum.request_timeout = 100ms;
  cluster.storage.quorum.failure_probability = 0.03;
  for (size_t index = 0; index < 200; ++index) {
    const Bytes value(index % 2 * kMaxInlineFileSize + 1, 'x');
    EXPECT_FALSE(cluster.put_dataset(*cluster.client, std::to_string(index), value)) << index;
  }
}

TEST(Durability, TwoOfFiveMachinesAreLostAndTheirReplicasReplaced) {
  DurableCluster cluster(5);
  ASSERT_FALSE(cluster.put_value());
  for (TaskNode* holder : cluster.list_holders("a"))
    cluster.destroy_machine(holder->node.membership.get_self().machine);
  ASSERT_THAT(cluster.list_replicas(), SizeIs(1));
  cluster.network.run_for(10s);
  EXPECT_THAT(cluster.list_holders("a"), SizeIs(2));
  EXPECT_TRUE(cluster.is_value_readable());
  EXPECT_TRUE(cluster.wait_for_replicas(3));
}

TEST(Durability, ASweepDoesNotReportAReplicaThatWasPartialInItsListing) {
  DurableCluster cluster(3);
  for (auto& entry : cluster.storage.drives) entry.second.listing_delay = 1s;
  // Every disk has a partial file for much of the time around the second sweep.
  cluster.network.run_for(25s);
  const Bytes value(kMaxInlineFileSize + 1, 'x');
  constexpr size_t kPutCount = 3000;
  for (size_t index = 0; index < kPutCount; ++index) {
    cluster.client->datasets.put_dataset(
        std::to_string(index), {}, {value}, "owner", {},
        [](const std::optional<Failure>& failure) { EXPECT_FALSE(failure); });
    cluster.network.run_for(2ms);
  }
  cluster.network.run_for(10s);
  size_t commit_count = 0;
  for (const auto& entry : cluster.storage.drives)
    commit_count += entry.second.replica_commit_count;
  EXPECT_EQ(commit_count, kTargetReplicaCount * kPutCount);
}

TEST(Durability, ReplicasFollowTheGrowthOfTheCluster) {
  DurableCluster cluster(1);
  ASSERT_FALSE(cluster.put_value());
  for (int count = 0; count < 4; ++count) cluster.add_server();
  cluster.network.run_for(5s);
  EXPECT_THAT(cluster.list_replicas(), SizeIs(3));
}

TEST(Durability, TasksOutliveEveryHolder) {
  DurableCluster cluster(5);
  ASSERT_FALSE(cluster.put_value());
  const TaskGroupPtr group =
      cluster.submit_tasks({.time_before_effect = 1s, .returns_dataset = 1}, 2, "a");
  cluster.network.run_for(100ms);
  for (TaskNode* holder : cluster.list_holders("a"))
    cluster.destroy_machine(holder->node.membership.get_self().machine);
  ASSERT_TRUE(cluster.wait_for_group(group, 6s));
  EXPECT_TRUE(group->tasks[1].result.bytes == cluster.value);
}

TEST(Durability, CorruptReplicasAreNeverServedAndAreRepaired) {
  DurableCluster cluster(3);
  ASSERT_FALSE(cluster.put_value());
  for (TaskNode* holder : cluster.list_holders("a"))
    cluster.get_replica_content(holder->node.membership.get_self().machine)[7] ^= 1;
  cluster.restart_all_machines();
  EXPECT_TRUE(cluster.is_value_readable());
  EXPECT_TRUE(cluster.wait_for_replicas(3));
}

TEST(Durability, ACorruptReplicaThatNobodyReadsIsRepaired) {
  DurableCluster cluster(3);
  ASSERT_FALSE(cluster.put_value());
  cluster.get_replica_content("m0")[7] ^= 1;
  EXPECT_TRUE(cluster.wait_for_replicas(3));
}

TEST(Durability, AnOldDiskGetsWhatItMissedAndServesNoDroppedDataset) {
  DurableCluster cluster(3);
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "old", cluster.value));
  cluster.network.run_for(2s);
  const SimulatedDrive old_drive = cluster.storage.drives.at("m0");
  ASSERT_FALSE(cluster.drop_dataset("old", "owner"));
  ASSERT_FALSE(cluster.put_value());
  cluster.restart_all_machines([&] { cluster.storage.drives.at("m0") = old_drive; });
  EXPECT_THAT(cluster.fetch_dataset(*cluster.servers[0], "old"), HasSubstr("was dropped"));
  EXPECT_TRUE(cluster.wait_for_replicas(3));
  cluster.network.run_for(5s);
  EXPECT_TRUE(is_storage_collected(cluster.storage));
}

TEST(Durability, AnOldDiskThatCannotCatchUpServesNoDroppedDataset) {
  DurableCluster cluster(3);
  ASSERT_FALSE(cluster.put_value());
  cluster.network.run_for(2s);
  cluster.crash_machine("m0");
  ASSERT_FALSE(cluster.drop_dataset("a", "owner"));
  cluster.network.run_for(10s);
  cluster.storage.quorum.start_outage(1h);
  TaskNode& returned = cluster.add_server({.name = "n0", .machine = "m0"});
  cluster.network.run_for(10s);
  EXPECT_THAT(cluster.fetch_dataset(returned, "a").substr(0, 100), HasSubstr("cannot look up"));
}

TEST(Durability, APutNeedsTheDisksOfAMajority) {
  DurableCluster cluster(3);
  cluster.storage.drives.at("m0").capacity_bytes = 100'000;
  cluster.storage.drives.at("m1").is_failing = true;
  const Failure failure = cluster.put_value().value_or(Failure());
  EXPECT_EQ(failure.kind, FailureKind::kMemoryLimit);
  EXPECT_THAT(failure.message,
              testing::AllOf(HasSubstr("machine m0: "), HasSubstr("machine m1: ")));
  EXPECT_FALSE(cluster.put_dataset(*cluster.client, "a", "another value"));
  cluster.storage.drives.at("m1").is_failing = false;
  cluster.network.run_for(2min);
  EXPECT_TRUE(is_storage_collected(cluster.storage));
}

TEST(Durability, APutUsesOtherMachinesInsteadOfFullOnes) {
  DurableCluster cluster(5);
  for (const char* machine : {"m0", "m1"}) cluster.storage.drives.at(machine).capacity_bytes = 0;
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", cluster.value,
                                   {cluster.servers[0]->get_id(), cluster.servers[1]->get_id()}));
  EXPECT_THAT(cluster.list_replicas(), testing::ElementsAre("m2", "m3", "m4"));
}

TEST(Durability, APutBesideAFullDiskLeavesACoordinatorThatHasJustLostAMachine) {
  for (size_t source = 1; source < 4; ++source) {
    DurableCluster cluster(4);
    cluster.storage.drives.at("m0").capacity_bytes = 0;
    // A server that is one of the first holders coordinates its own put.
    TaskNode& caller = *cluster.servers[source];
    cluster.network.partition_pair(caller.get_id(), cluster.servers[source % 3 + 1]->get_id());
    EXPECT_EQ(cluster.put_dataset(caller, "a", cluster.value).value_or(Failure()).message, "");
  }
}

TEST(Durability, ALeaderCorrectsTheCapacityThatAFormerLeaderPublished) {
  DurableCluster cluster(3);
  const std::string key = make_store_key(kCapacityPrefix, get_simulated_store_id("m0"));
  cluster.write_catalog(key, CapacityRecord{0, 0, "m0"}.encode());
  cluster.network.run_for(10s);
  const Bytes record = cluster.storage.quorum.get_state().get_entry(key).entries[0].value;
  EXPECT_GT(CapacityRecord::decode(record).free_bytes, 0);
}

TEST(Durability, WritesLeaveANodeThatRegainsTheCatalogBeforeTheOtherMachines) {
  DurableCluster cluster(5);
  for (TaskNode* server : std::span(cluster.servers).subspan(1))
    cluster.network.partition_pair(cluster.servers[0]->get_id(), server->get_id());
  cluster.network.run_for(3s);
  std::vector<std::string> outcomes;
  const auto record_outcome = [&](const std::optional<Failure>& failure) {
    outcomes.push_back(failure ? failure->message : "stored");
  };
  const Bytes thunk = TaskScript().encode().bytes + Bytes(2 * kMaxInlineFileSize, 'x');
  for (int index = 0; index < 20; ++index) {
    const std::string name = std::to_string(index);
    cluster.client->datasets.put_dataset(name, {}, {thunk}, "owner", {}, record_outcome);
    cluster.client->jobs.get_client().submit_job({.name = name}, {thunk}, record_outcome);
  }
  cluster.network.run_for(2500ms);
  cluster.network.heal_partitions();
  cluster.network.run_for(10s);
  EXPECT_EQ(outcomes, std::vector<std::string>(40, "stored"));
}

TEST(Durability, ReadSucceedsIfTheReplicasMoveAfterItsLookup) {
  DurableCluster cluster(3);
  ASSERT_FALSE(cluster.put_value());
  ASSERT_TRUE(cluster.wait_for_replicas(3));
  for (TaskNode* server : cluster.servers)
    cluster.network.stall_link(cluster.client->get_id(), server->get_id(), 1s);
  const auto result = cluster.wait_for_result<FileStore::ReadResult>([&](const auto& on_done) {
    cluster.client->storage.get_files().read_file("dataset/a", on_done);
    cluster.network.run_for(500ms);
    FileRecord record = list_file_records(cluster.storage).at("dataset/a");
    const UploadId upload_id{1, 2};
    for (Replica& replica : record.replicas) replica.upload_id = upload_id;
    for (const std::string& machine : cluster.list_replicas()) {
      const Bytes content = cluster.get_replica_content(machine);
      cluster.storage.drives.at(machine).files[get_replica_path(upload_id)] = content;
    }
    cluster.write_catalog("file/dataset/a", record.encode());
  });
  ASSERT_TRUE(std::holds_alternative<FileContent>(result)) << std::get<Failure>(result).message;
  EXPECT_EQ(std::get<FileContent>(result).record.revision,
            list_file_records(cluster.storage).at("dataset/a").revision);
}

class UploadTest : public testing::Test {
 protected:
  bool commit_upload() {
    CatalogTransaction transaction;
    upload_->add_commit(transaction, "dataset/a");
    return cluster_.storage.quorum.get_state().commit_transaction(transaction).is_committed;
  }

  DurableCluster cluster_{3};
  UploadPtr upload_ = std::get<UploadPtr>(
      cluster_.wait_for_result<FileStore::WriteResult>([this](const auto& on_done) {
        cluster_.client->storage.get_files().write_file("owner", share_bytes(cluster_.value),
                                                        on_done);
      }));
};

TEST_F(UploadTest, IsKeptWhileItsWriterIsRunning) {
  cluster_.network.run_for(2min);
  ASSERT_TRUE(commit_upload());
  EXPECT_THAT(cluster_.list_replicas(), SizeIs(3));
}

TEST_F(UploadTest, CannotBeCommittedOnceItIsCollected) {
  cluster_.network.pause_node(cluster_.client->node);
  cluster_.network.run_for(2min);
  EXPECT_TRUE(is_storage_collected(cluster_.storage));
  EXPECT_FALSE(commit_upload());
}

TEST(Durability, ADecommissionedStoreIsEvacuated) {
  for (const size_t machine_count : {2, 3, 4}) {
    DurableCluster cluster(machine_count);
    ASSERT_FALSE(cluster.put_value());
    const std::string machine = cluster.list_replicas().front();
    const StoreId store = get_simulated_store_id(machine);

    cluster.write_catalog(make_store_key(kDecommissionedPrefix, store), machine);
    cluster.network.run_for(5s);
    EXPECT_EQ(list_file_records(cluster.storage).at("dataset/a").find_replica(store), nullptr);
    EXPECT_THAT(cluster.list_replicas(),
                testing::AllOf(SizeIs(machine_count - 1), Not(Contains(machine))));
  }
}

TEST(Durability, AForcedRecoveryAdoptsFilesThatTheCatalogLacks) {
  DurableCluster cluster(3);
  ASSERT_FALSE(cluster.put_value());
  cluster.network.run_for(2s);
  cluster.restart_all_machines([&] { cluster.write_catalog(get_dataset_key("a"), std::nullopt); },
                               2);
  cluster.network.run_for(1min);
  EXPECT_THAT(cluster.list_replicas(), SizeIs(3));
  EXPECT_TRUE(cluster.is_value_readable());
}

TEST(Durability, AForcedRecoveryListsAdoptedDatasetsBeforeLaterPuts) {
  DurableCluster cluster(1);
  for (const char* name : {"c", "b"})
    ASSERT_FALSE(cluster.put_dataset(*cluster.client, name, name));
  cluster.network.run_for(2s);
  const SimulatedDrive follower_drive = cluster.storage.drives.at("m0");
  cluster.restart_all_machines(
      [&] {
        cluster.storage.drives.at("m0") = {};
        for (const char* name : {"c", "b"})
          cluster.write_catalog(get_dataset_key(name), std::nullopt);
      },
      2);
  cluster.network.run_for(2s);
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "a"));
  cluster.storage.drives["m1"] = follower_drive;
  cluster.add_server({.name = "follower", .machine = "m1"}).storage_host.cluster_id = 2;
  cluster.network.run_for(5s);
  std::map<Revision, std::string> keys;
  for (const auto& [key, record] : list_file_records(cluster.storage))
    keys[record.first_revision] = key;
  EXPECT_THAT(keys, testing::ElementsAre(testing::Pair(testing::_, "dataset/c"),
                                         testing::Pair(testing::_, "dataset/b"),
                                         testing::Pair(testing::_, "dataset/a")));
}

TEST(Durability, AReplacedReplicaRestoresAFileWhoseListedReplicasAreLost) {
  DurableCluster cluster(5);
  ASSERT_FALSE(cluster.put_value());
  const std::string machine = cluster.list_replicas().front();
  cluster.crash_machine(machine);
  cluster.network.run_for(90s);
  const std::vector<std::string> listed_machines = cluster.list_replicas();
  ASSERT_THAT(listed_machines, Not(Contains(machine)));
  for (const std::string& listed : listed_machines) cluster.get_replica_content(listed)[7] ^= 1;
  cluster.add_server({.name = "returned", .machine = machine});
  cluster.network.run_for(2min);
  EXPECT_THAT(cluster.list_replicas(), SizeIs(3));
  EXPECT_TRUE(is_storage_collected(cluster.storage));
}

TEST(Durability, ADrainOfEveryMachineWithAReplicaMovesOne) {
  DurableCluster cluster(5);
  ASSERT_FALSE(cluster.put_value());
  const std::vector<std::string> machines = cluster.list_replicas();
  std::vector<TaskNode*> drained_servers;
  for (TaskNode* server : cluster.servers) {
    if (std::ranges::count(machines, server->node.membership.get_self().machine) == 0) continue;
    server->node.membership.set_draining(true);
    drained_servers.push_back(server);
  }
  cluster.network.run_for(1s);
  for (TaskNode* server : drained_servers)
    ASSERT_TRUE(cluster.network.run_until([&] { return server->continue_drain(); }, 5s));
  for (const std::string& machine : machines) cluster.destroy_machine(machine);
  EXPECT_THAT(cluster.list_replicas(), Not(testing::IsEmpty()));
}

TEST(Durability, ARestartedServerDoesNotWaitForAMachineThatIsLost) {
  DurableCluster cluster(4);
  cluster.crash_machine("m3");
  cluster.network.run_for(70s);
  cluster.crash_machine("m0");
  TaskNode& restarted = cluster.add_server({.name = "n0", .machine = "m0"});
  cluster.network.run_for(2s);
  cluster.storage.drives.at("m1").is_failing = true;
  EXPECT_FALSE(cluster.put_dataset(restarted, "a", cluster.value, {restarted.get_id()}));
}

TEST(Durability, APutThatOverlapsADecommissionIsWrittenAgain) {
  DurableCluster cluster(2);
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "earlier", cluster.value));
  cluster.write_catalog(make_store_key(kDecommissionedPrefix, get_simulated_store_id("m0")), "m0");
  ASSERT_FALSE(cluster.put_value());
  EXPECT_THAT(cluster.list_replicas(), testing::ElementsAre("m1"));
}

TEST(Durability, AStoppingLeaderFlushesItsMarkers) {
  DurableCluster cluster(1);
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value"));
  ASSERT_TRUE(cluster.network.run_until([&] { return cluster.servers[0]->storage.flush_markers(); },
                                        100ms));
  cluster.restart_all_machines([&] { cluster.storage.quorum.start_outage(1h); });
  cluster.network.run_for(10s);
  EXPECT_EQ(cluster.fetch_dataset(*cluster.client, "a"), "value");
}

TEST(Durability, StatusCountsUnderReplicatedFiles) {
  DurableCluster cluster(3);
  ASSERT_FALSE(cluster.put_value());
  cluster.network.run_for(1s);
  const auto get_usage = [&] { return cluster.servers[0]->storage.get_store_usage().value(); };
  EXPECT_EQ(get_usage().stored_bytes, cluster.get_replica_content("m0").size());
  EXPECT_EQ(get_usage().under_replicated_count, 0);
  cluster.crash_machine("m1");
  cluster.network.run_for(10s);
  EXPECT_EQ(get_usage().under_replicated_count, 1);
}

TEST(Durability, CommitMarkersAreCompacted) {
  DurableCluster cluster(1);
  for (int index = 0; index < 400; ++index) {
    ASSERT_FALSE(cluster.put_dataset(*cluster.client, std::to_string(index), "value"));
    cluster.network.run_for(500ms);
  }
  EXPECT_LT(cluster.storage.drives.at("m0").files.size(), 300);
  cluster.restart_all_machines([&] { cluster.storage.quorum.start_outage(1h); });
  cluster.network.run_for(10s);
  EXPECT_EQ(cluster.fetch_dataset(*cluster.client, "0"), "value");
}

TEST(ClusterQuota, RefusesAUserWhoFillsMostOfTheDisksUntilADrop) {
  DurableCluster cluster(1);
  cluster.storage.drives.at("m0").capacity_bytes = 800'000;
  ASSERT_FALSE(cluster.put_value());
  cluster.network.run_for(10s);
  EXPECT_THAT(cluster.put_dataset(*cluster.client, "b", "value").value().message,
              HasSubstr("5/8 of the usable disk space"));
  ASSERT_FALSE(cluster.drop_dataset("a", "owner"));
  cluster.network.run_for(1s);
  EXPECT_FALSE(cluster.put_dataset(*cluster.client, "b", "value"));
}

TEST(ClusterQuota, RefusesOnlyTheUserWhoseDroppedNamesFillTheShare) {
  DurableCluster cluster(1);
  for (int index = 0; index < 20; ++index) {
    ASSERT_FALSE(cluster.put_dataset(*cluster.client, std::to_string(index), "value"));
    ASSERT_FALSE(cluster.drop_dataset(std::to_string(index), "owner"));
  }
  cluster.servers[0]->storage_host.catalog_share = 2000;
  cluster.network.run_for(2s);
  EXPECT_THAT(cluster.put_value().value().message, HasSubstr("share of the catalog"));
  EXPECT_FALSE(cluster.wait_for_result<std::optional<Failure>>([&](const auto& on_done) {
    cluster.client->datasets.put_dataset("a", {}, {"value"}, "other", {}, on_done);
  }));
}

}  // namespace
}  // namespace alate
