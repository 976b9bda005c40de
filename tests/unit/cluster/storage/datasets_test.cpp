#include <gmock/gmock.h>

#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

void expect_two_machines(TaskCluster& cluster, const std::string& name) {
  const std::vector<TaskNode*> holders = cluster.list_holders(name);
  ASSERT_EQ(holders.size(), 2) << name;
  EXPECT_NE(holders[0]->node.membership.get_self().machine,
            holders[1]->node.membership.get_self().machine);
}

DatasetRecordPtr read_dataset_record(TaskCluster& cluster, const std::string& name) {
  const CatalogEntry entry =
      cluster.storage.quorum.get_state().get_entry(get_dataset_key(name)).entries[0];
  return DatasetRecord::decode(name, entry.value, entry.revision);
}

TEST(Datasets, HaveHoldersOnTwoMachinesAlsoAfterOneIsLost) {
  TaskCluster cluster(9, 3);
  const Bytes value(2 * kMaxInlineFileSize, 'x');
  for (int index = 0; index < 20; ++index) {
    ASSERT_FALSE(cluster.put_dataset(*cluster.client, std::to_string(index), value));
    expect_two_machines(cluster, std::to_string(index));
  }
  cluster.network.run_for(2s);
  const std::string machine = cluster.servers[0]->node.membership.get_self().machine;
  for (TaskNode* server : cluster.servers) {
    if (server->node.membership.get_self().machine == machine)
      cluster.network.crash_node(server->node);
  }
  cluster.network.run_for(15s);
  for (int index = 0; index < 20; ++index) {
    expect_two_machines(cluster, std::to_string(index));
    EXPECT_EQ(cluster.fetch_dataset(*cluster.client, std::to_string(index)), value);
  }
}

TEST(Datasets, WithInlineContentReachTheirSecondHolderJustAfterThePut) {
  TaskCluster cluster(9, 3);
  for (int index = 0; index < 20; ++index) {
    ASSERT_FALSE(cluster.put_dataset(*cluster.client, std::to_string(index), "value"));
    cluster.network.run_for(10ms);
    expect_two_machines(cluster, std::to_string(index));
  }
}

TEST(Datasets, AreNotCopiedWithinAMinorityAndLoseSurplusHoldersAfterAPartition) {
  TaskCluster cluster(9, 3);
  for (int index = 0; index < 20; ++index) {
    ASSERT_FALSE(cluster.put_dataset(*cluster.client, std::to_string(index), "value"));
  }
  const auto is_in_minority = [&](const TaskNode* server) {
    return server->node.membership.get_self().machine ==
           cluster.servers[0]->node.membership.get_self().machine;
  };
  for (const TaskNode* first : cluster.servers) {
    for (const TaskNode* second : cluster.servers) {
      if (is_in_minority(first) != is_in_minority(second))
        cluster.network.block_link(first->get_id(), second->get_id());
    }
  }
  cluster.network.crash_node(cluster.client->node);
  cluster.network.run_for(30s);
  for (int index = 0; index < 20; ++index) {
    EXPECT_LE(std::ranges::count_if(cluster.list_holders(std::to_string(index)), is_in_minority),
              1);
  }
  cluster.network.heal_partitions();
  cluster.network.run_for(30s);
  for (int index = 0; index < 20; ++index) expect_two_machines(cluster, std::to_string(index));
}

TEST(Datasets, KeepTheirValueAfterADropAndAreDroppedOnlyByTheirOwner) {
  TaskCluster cluster(5);
  EXPECT_THAT(cluster.fetch_dataset(*cluster.client, "a"), HasSubstr("does not exist"));
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "first"));
  for (TaskNode* server : cluster.servers) EXPECT_EQ(cluster.fetch_dataset(*server, "a"), "first");
  EXPECT_THAT(cluster.drop_dataset("a", "other").value().message, HasSubstr("only the user owner"));
  ASSERT_FALSE(cluster.drop_dataset("a", "owner"));
  cluster.network.run_for(5ms);
  for (TaskNode* server : cluster.servers) {
    EXPECT_THAT(cluster.fetch_dataset(*server, "a"), HasSubstr("dropped"));
  }
  EXPECT_THAT(cluster.put_dataset(*cluster.client, "a", "second").value().message,
              HasSubstr("'(a 2)"));
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "first"));
  cluster.network.run_for(5s);
  for (TaskNode* server : cluster.servers) EXPECT_EQ(cluster.fetch_dataset(*server, "a"), "first");
}

TEST(Datasets, AreDroppedByAtMostOneOfTwoConcurrentCallers) {
  constexpr int kNameCount = 300;
  TaskCluster cluster(3);
  int dropped_count = 0;
  for (int index = 0; index < kNameCount; ++index) {
    const std::string name = std::to_string(index);
    ASSERT_FALSE(cluster.put_dataset(*cluster.client, name, "value"));
    cluster.storage.quorum.failure_probability = 0.2;
    int success_count = 0;
    for (TaskNode* caller : {cluster.client, cluster.servers[0]}) {
      caller->datasets.drop_dataset(
          name, "owner", [&](const std::optional<Failure>& failure) { success_count += !failure; });
    }
    cluster.network.run_for(100ms);
    cluster.storage.quorum.failure_probability = 0;
    cluster.network.run_for(SimulatedCatalog::kMaxCommitDelay + 2s);
    EXPECT_LE(success_count, 1) << name;
    dropped_count += success_count;
  }
  EXPECT_GT(dropped_count, kNameCount / 2);
}

TEST(Datasets, AreReleasedByAHolderThatTheCallerOfADropCannotReach) {
  // The seed varies whether the holder is also a registrar.
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    TaskCluster cluster(7, 0, seed);
    ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value"));
    const NodeId holder = cluster.list_holders("a")[0]->get_id();
    cluster.network.partition_pair(cluster.client->get_id(), holder);
    cluster.client->node.endpoint.watch_peer(holder);
    cluster.network.run_for(40s);
    ASSERT_FALSE(cluster.drop_dataset("a", "owner"));
    cluster.network.run_for(5s);
    EXPECT_TRUE(cluster.list_holders("a").empty()) << "seed " << seed;
  }
}

TEST(Datasets, AreReleasedByANewServerThatALaggingLeaderAssignsThemTo) {
  TaskCluster cluster(1);
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value"));
  const DatasetRecordPtr record = read_dataset_record(cluster, "a");
  const AssignDatasetsRequest assignment{record->file.revision, {record}};
  ASSERT_FALSE(cluster.drop_dataset("a", "owner"));
  const NodeId server = cluster.add_server().get_id();  // Its watch starts after the drop.
  cluster.network.run_for(5s);
  bool is_assigned = false;
  cluster.client->node.requests.send_request(
      server, assignment,
      [&](std::optional<EmptyReply> reply) { is_assigned = reply.has_value(); });
  cluster.network.run_for(5s);
  EXPECT_TRUE(is_assigned);
  EXPECT_TRUE(cluster.list_holders("a").empty());
}

TEST(Datasets, AreReleasedByANonHolderThatLoadsThemAfterTheirDrop) {
  TaskCluster cluster(2);
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value"));
  const LoadDatasetRequest request{read_dataset_record(cluster, "a")};
  ASSERT_FALSE(cluster.drop_dataset("a", "owner"));
  const NodeId server = cluster.add_server().get_id();  // Its watch starts after the drop.
  cluster.network.run_for(5s);
  cluster.client->node.requests.send_request(server, request);
  ASSERT_TRUE(cluster.network.run_until([&] { return !cluster.list_holders("a").empty(); }, 1s));
  EXPECT_TRUE(cluster.network.run_until([&] { return cluster.list_holders("a").empty(); }, 5s));
}

TEST(Datasets, HaveOneWinnerWhenPutsRace) {
  TaskCluster cluster(8);
  std::vector<Bytes> winners;
  for (TaskNode* server : cluster.servers) {
    const Bytes value = server->node.membership.get_self().name;
    server->datasets.put_dataset("a", compute_content_hash(value), {value}, "owner", {},
                                 [&, value](const std::optional<Failure>& failure) {
                                   if (!failure) winners.push_back(value);
                                 });
  }
  cluster.network.run_for(5s);
  ASSERT_EQ(winners.size(), 1);
  EXPECT_EQ(cluster.fetch_dataset(*cluster.client, "a"), winners[0]);
}

TEST(Datasets, StayBoundAndGainAHolderWhenTheClusterGrows) {
  TaskCluster cluster(1);
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "first"));
  for (int count = 0; count < 40; ++count) cluster.add_server();
  ASSERT_TRUE(cluster.network.run_until_converged());
  EXPECT_TRUE(cluster.put_dataset(*cluster.servers.back(), "a", "second"));
  cluster.network.run_for(5s);
  EXPECT_EQ(cluster.fetch_dataset(*cluster.servers.back(), "a"), "first");
  expect_two_machines(cluster, "a");
}

TEST(Datasets, StayReadableAfterAFailedPutOfAnotherValue) {
  TaskCluster cluster(3);
  TaskNode& isolated = *cluster.servers[2];
  const std::vector<std::string> names = {"a", "b", "c", "d", "e", "f", "g", "h"};
  ASSERT_FALSE(cluster.put_dataset(isolated, "earlier", "value"));
  cluster.network.isolate_node(isolated.get_id());
  for (const std::string& name : names) {
    isolated.datasets.put_dataset(
        name, {}, {Bytes(2 * kMaxInlineFileSize, 'x')}, "owner", {}, [](const auto& failure) {
          EXPECT_EQ(failure.value().kind, FailureKind::kNodeDownNotApplied);
        });
  }
  cluster.network.run_for(20s);
  for (const std::string& name : names) {
    ASSERT_FALSE(cluster.put_dataset(*cluster.client, name, "value"));
  }
  cluster.network.heal_partitions();
  cluster.network.run_for(20s);
  for (const std::string& name : names) EXPECT_EQ(cluster.fetch_dataset(isolated, name), "value");
}

TEST(Datasets, APutFailsWithinFiveSecondsWithoutAQuorumAlsoIfItsCoordinatorIsSlow) {
  for (int step = 0; step < 30; ++step) {
    TaskCluster cluster(8);
    cluster.network.run_for(2s);
    bool has_ended = false;
    cluster.servers[0]->datasets.put_dataset("a", {}, {Bytes(10'000, 'x')}, "owner", {},
                                             [&](const auto&) { has_ended = true; });
    cluster.network.run_for(step * 200us);
    cluster.network.isolate_node(cluster.servers[0]->get_id());
    cluster.network.run_for(5s);
    ASSERT_TRUE(has_ended) << "step " << step;
  }
}

TEST(Datasets, AreNotBoundByAMinority) {
  TaskCluster cluster(5);
  cluster.network.isolate_node(cluster.servers[4]->get_id());
  cluster.network.run_for(20s);
  EXPECT_THAT(cluster.put_dataset(*cluster.servers[4], "a", "minority").value().message,
              HasSubstr("quorum"));
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "first"));
  EXPECT_THAT(cluster.fetch_dataset(*cluster.servers[4], "a"), HasSubstr("cannot look up"));
  cluster.network.heal_partitions();
  ASSERT_TRUE(cluster.network.run_until_converged());
  EXPECT_EQ(cluster.fetch_dataset(*cluster.servers[4], "a"), "first");
}

TEST(Datasets, AreNotBoundByOneMachineAfterAPowerLossJustAfterTheJoin) {
  TaskCluster cluster(1);
  cluster.add_server();
  cluster.add_server();
  cluster.network.run_for(100ms);
  for (TaskNode* server : cluster.servers) cluster.network.crash_node(server->node);
  TaskNode& restarted = cluster.add_server({.name = "n0", .machine = "m0"});
  cluster.network.run_for(1s);
  EXPECT_TRUE(cluster.put_dataset(restarted, "a", Bytes(2 * kMaxInlineFileSize, 'x')));
}

TEST(Datasets, AreFoundByAReadThatJoinsALookupFromBeforeThePut) {
  TaskCluster cluster(3);
  TaskNode& reader = cluster.add_client();
  ASSERT_THAT(cluster.fetch_dataset(reader, "a"), HasSubstr("does not exist"));
  reader.datasets.fetch_dataset("a", [](const auto&) {});
  cluster.network.run_for(50us);
  cluster.network.pause_node(reader.node);
  cluster.network.run_for(100ms);
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value"));
  cluster.network.schedule_event(1ms, [&] { cluster.network.resume_node(reader.node); });
  EXPECT_EQ(cluster.fetch_dataset(reader, "a"), "value");
}

TEST(Datasets, AreFoundByAServerThatLearnsOfADropFromBeforeTheLatestPut) {
  TaskCluster cluster(1);
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value"));
  const DatasetRecordPtr dropped_record = read_dataset_record(cluster, "a");
  ASSERT_FALSE(cluster.drop_dataset("a", "owner"));
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value"));
  cluster.storage.quorum.start_outage(1s);
  TaskNode& reader = cluster.add_server();
  cluster.network.run_for(10ms);
  ASSERT_EQ(reader.locator.find_record("a"), nullptr);

  // A lagging watch reports the first put before the read, and the drop during it.
  const auto result = cluster.wait_for_result<DatasetStore::FetchResult>([&](const auto& on_done) {
    reader.locator.add_record(dropped_record, true);
    reader.datasets.fetch_dataset("a", on_done);
    reader.locator.remove_record("a", dropped_record->file.revision + 1);
  });
  ASSERT_TRUE(std::holds_alternative<Payload>(result)) << std::get<Failure>(result).message;
  EXPECT_EQ(std::get<Payload>(result).bytes, "value");
}

TEST(Datasets, StayDroppedWhenAnAbandonedPutResumes) {
  for (int step = 0; step < 40; ++step) {
    TaskCluster cluster(3, 0, step);
    cluster.storage.quorum.max_delay = 10ms;
    cluster.network.run_for(2s);
    const Bytes value(10'000, 'x');
    for (const char* generation : {"without a tombstone", "with a tombstone"}) {
      SimulatedNode& node = cluster.servers[step % 3]->node;
      cluster.network.schedule_event(step * 500us, [&] { cluster.network.pause_node(node); });
      ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", value));
      cluster.network.run_for(6s);
      ASSERT_FALSE(cluster.drop_dataset("a", "owner"));
      cluster.network.resume_node(node);
      cluster.network.run_for(20s);
      ASSERT_THAT(cluster.fetch_dataset(cluster.add_client(), "a").substr(0, 50),
                  HasSubstr("was dropped"))
          << generation << ", step " << step;
    }
  }
}

TEST(Datasets, WithoutDisksReportTheLossOfEveryHolderAndCanBeRestored) {
  TaskCluster cluster(7);
  for (TaskNode* server : cluster.servers) server->storage_host.has_disks = false;
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value"));
  for (TaskNode* holder : cluster.list_holders("a")) cluster.network.crash_node(holder->node);
  EXPECT_THAT(cluster.fetch_dataset(*cluster.client, "a"),
              testing::AllOf(HasSubstr("every holder"), HasSubstr("usable again")));
  EXPECT_TRUE(cluster.put_dataset(*cluster.client, "a", "other"));
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value"));
  EXPECT_EQ(cluster.fetch_dataset(*cluster.client, "a"), "value");
}

TEST(Datasets, SurviveTheDrainOfEveryOriginalNode) {
  TaskCluster cluster(4);
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value"));
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "b", "value", {cluster.servers[0]->get_id()}));
  for (size_t index = 0; index < 4; ++index) {
    TaskNode& server = *cluster.servers[index];
    server.node.membership.set_draining(true);
    ASSERT_TRUE(cluster.network.run_until([&] { return server.continue_drain(); }, 5s));
    cluster.network.stop_node(server.node);
    cluster.add_server();
    const TaskGroupPtr group = cluster.submit_tasks({}, 4, "b");
    ASSERT_TRUE(cluster.wait_for_group(group));
    EXPECT_FALSE(group->failed_index);
  }
  EXPECT_EQ(cluster.fetch_dataset(cluster.add_client(), "a"), "value");
  EXPECT_GE(cluster.list_holders("a").size(), 2);
  cluster.network.run_for(1s);  // A holder that the last server displaced frees its copy in a tick.
  expect_two_machines(cluster, "a");
}

TEST(Datasets, RunALongTaskWhileTheirOnlyHolderWaitsToCopyThemInADrain) {
  TaskCluster cluster(3);
  TaskNode& holder = *cluster.servers[0];
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value", {holder.get_id()}));
  const TaskGroupPtr group = cluster.submit_tasks({3s}, 1, "a");
  ASSERT_TRUE(cluster.network.run_until([&] {
    std::vector<std::string> remaining;
    holder.executor.continue_drain(remaining);
    return group->is_done;
  }));
  EXPECT_FALSE(group->failed_index) << group->failure->message;
}

TEST(Datasets, AreReportedAsDroppedToAClientThatHasLocatedThem) {
  TaskCluster cluster(5);
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "a"));
  TaskNode& analyst = cluster.add_client();
  ASSERT_FALSE(cluster.wait_for_result<std::optional<Failure>>(
      [&](const auto& on_done) { analyst.locator.refresh_location("a", on_done); }));
  ASSERT_NE(analyst.locator.find_location("a"), nullptr);
  EXPECT_EQ(analyst.locator.find_location("a")->holders.size(), 2);
  ASSERT_FALSE(cluster.drop_dataset("a", "owner"));
  EXPECT_THAT(cluster.fetch_dataset(analyst, "a"), HasSubstr("dropped"));
}

TEST(Datasets, AreListedByPrefixWithTheRevisionOfTheirFirstPut) {
  TaskCluster cluster(3);
  for (const char* name : {"p2", "q", "p1", "p3"})
    ASSERT_FALSE(cluster.put_dataset(*cluster.client, name, name));
  for (const char* name : {"p2", "p3"}) ASSERT_FALSE(cluster.drop_dataset(name, "owner"));
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "p2", "p2"));
  const auto listed = std::get<0>(cluster.wait_for_result<DatasetStore::ListResult>(
      [&](const auto& on_done) { cluster.client->datasets.list_datasets("p", on_done); }));
  ASSERT_EQ(listed->size(), 2);
  EXPECT_EQ(listed->front().name, "p1");
  EXPECT_EQ(listed->back().name, "p2");
  EXPECT_LT(listed->back().first_revision, listed->front().first_revision);
}

TEST(Datasets, ShareAListingOnlyIfItStartsAfterTheCall) {
  TaskCluster cluster(3);
  std::vector<DatasetStore::ListResult> results;
  for (int count = 0; count < 3; ++count)
    cluster.client->datasets.list_datasets("",
                                           [&](const auto& result) { results.push_back(result); });
  ASSERT_TRUE(cluster.network.run_until([&] { return results.size() == 3; }));
  EXPECT_NE(std::get<0>(results[0]), std::get<0>(results[1]));
  EXPECT_EQ(std::get<0>(results[1]), std::get<0>(results[2]));
}

TEST(Datasets, GainNoHolderOnABusyNode) {
  TaskCluster cluster(6);
  for (TaskNode* server : cluster.servers) server->storage_host.is_idle = false;
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value"));
  for (int count = 0; count < 50; ++count) {
    ASSERT_TRUE(cluster.wait_for_group(cluster.submit_tasks({100ms}, 20, "a")));
  }
  EXPECT_EQ(cluster.list_holders("a").size(), 2);
}

TEST(Datasets, GainHoldersWhileTheyAreHot) {
  TaskCluster cluster(6);
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value"));
  for (int count = 0; count < 50; ++count) {
    ASSERT_TRUE(cluster.wait_for_group(cluster.submit_tasks({100ms}, 20, "a")));
  }
  EXPECT_GT(cluster.list_holders("a").size(), 2);
  cluster.network.run_for(70s);
  expect_two_machines(cluster, "a");
}

}  // namespace
}  // namespace alate
