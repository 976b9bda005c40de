// Guarantees 3 and 4 of docs/storage.md, for clients that reach servers that are partitioned.
#include <gmock/gmock.h>

#include "unit/cluster/storage/storage_checks.h"
#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSeedCount = 100;

class PartitionedCluster : public TaskCluster {
 public:
  explicit PartitionedCluster(uint64_t seed) : TaskCluster(8, 0, seed) {
    storage.quorum.request_timeout = kCatalogTimeout - 250ms;
    network.run_for(2s);
  }

  /// Server `index` is on side `index / side_size`. Clients reach every side.
  void partition_servers(size_t side_size, bool is_one_way) {
    for (size_t source = 0; source < servers.size(); ++source) {
      for (size_t destination = 0; destination < servers.size(); ++destination) {
        if (source / side_size < destination / side_size ||
            (!is_one_way && source / side_size > destination / side_size))
          network.block_link(servers[source]->get_id(), servers[destination]->get_id());
      }
    }
  }

  /// Returns the names, each of which is also the end of its value.
  std::vector<std::string> put_datasets(TaskNode& caller) {
    std::vector<std::string> names;
    while (names.size() < 8) {
      const std::string& name = names.emplace_back(std::to_string(names.size()));
      if (const auto failure = put_dataset(caller, name, Bytes(names.size() * 1000, 'x') + name))
        ADD_FAILURE() << failure->message;
    }
    return names;
  }

  TaskGroupPtr submit_map(const std::vector<std::string>& names) {
    const auto group = std::make_shared<TaskGroup>();
    for (const std::string& name : names) group->add_task({}, name);
    return submit_tasks({.returns_dataset = 1}, 0, "", group);
  }

  void expect_values(const TaskGroupPtr& group, Duration timeout) {
    expect_success(*this, group, timeout);
    for (const Task& task : group->tasks)
      EXPECT_TRUE(task.result.bytes.ends_with(task.get_dataset_name()));
  }
};

TEST(Partition, ASubstituteThatSeesAnExitLateLoadsTheDatasetsCommittedMeanwhile) {
  TaskCluster cluster(6, 3);
  cluster.network.run_for(2s);
  const std::vector<TaskNode*>& servers = cluster.servers;
  // The records name servers 0 and 5. Their commits are repeated after the exit of server 5.
  std::vector<std::string> names;
  while (names.size() < 32) {
    ASSERT_FALSE(cluster.put_dataset(*cluster.client,
                                     names.emplace_back(std::to_string(names.size())), "value",
                                     {servers[0]->get_id(), servers[5]->get_id()}));
  }
  CatalogTransaction removal;
  CatalogTransaction insertion;
  for (const auto& [key, record] : list_file_records(cluster.storage)) {
    add_file_removal(removal, key);
    insertion.writes.push_back({kFileKeyPrefix + key, record.encode()});
  }
  cluster.storage.quorum.get_state().commit_transaction(removal);
  cluster.network.run_for(2s);

  // Only the leader of a store has its usage.
  const NodeId substitute = servers[servers[1]->storage.get_store_usage() ? 4 : 1]->get_id();
  for (const auto& node : cluster.network.get_nodes())
    cluster.network.stall_link(node->get_id(), substitute, 2s);
  cluster.network.stop_node(servers[5]->node);
  cluster.network.run_for(1500ms);
  cluster.storage.quorum.get_state().commit_transaction(insertion);
  cluster.network.run_for(30s);
  for (const std::string& name : names) EXPECT_EQ(cluster.list_holders(name).size(), 2) << name;
}

TEST(Partition, PutsSucceedAfterThePowerLossOfAMachineWithHalfOfTheServers) {
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    TaskCluster cluster(4, 3, seed);
    cluster.network.run_for(2s);
    for (const size_t index : {0, 3}) cluster.network.crash_node(cluster.servers[index]->node);
    cluster.network.run_for(seed / 2 * 100ms);
    TaskNode& caller = seed % 2 == 0 ? *cluster.servers[1] : *cluster.client;
    if (const auto failure = cluster.put_dataset(caller, "prices", "value"))
      ADD_FAILURE() << failure->message;
  }
}

TEST(Partition, MapsSucceedWhileNoSideHasAQuorum) {
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    PartitionedCluster cluster(seed);
    const std::vector<std::string> names =
        cluster.put_datasets(seed % 4 < 2 ? *cluster.client : *cluster.servers[0]);
    cluster.partition_servers(2, seed % 2 == 0);
    std::vector<TaskGroupPtr> groups;
    for (; groups.size() < 30; cluster.network.run_for(700ms))
      groups.push_back(cluster.submit_map(names));
    for (const TaskGroupPtr& group : groups) cluster.expect_values(group, kFailureTimeout + 1s);
  }
}

TEST(Partition, AClientThatReachesEverySideReadsDatasetsWithoutAQuorum) {
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    PartitionedCluster cluster(seed);
    const std::vector<std::string> names = cluster.put_datasets(*cluster.client);
    cluster.partition_servers(2, false);
    cluster.network.run_for(15s);
    for (const std::string& name : names)
      EXPECT_THAT(cluster.fetch_dataset(*cluster.client, name), testing::EndsWith("x" + name));
  }
}

TEST(Partition, AMapFindsDatasetsThatWerePutWhileItsEntryWasCutOff) {
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    PartitionedCluster cluster(seed);
    cluster.partition_servers(5, false);
    cluster.network.run_for(15s);
    cluster.expect_values(cluster.submit_map(cluster.put_datasets(*cluster.servers[0])), 1s);
  }
}

// As when the map's lookup joins an earlier one that is about to time out.
TEST(Partition, AMapSucceedsIfTheLookupOfItsEntryFailsAtOnce) {
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    PartitionedCluster cluster(seed);
    cluster.partition_servers(5, false);
    cluster.network.run_for(15s);
    const std::vector<std::string> names = cluster.put_datasets(*cluster.servers[0]);
    cluster.storage.quorum.request_timeout = {};
    cluster.expect_values(cluster.submit_map(names), 1s);
  }
}

TEST(Partition, AClientThatJoinsThroughTheMinorityUsesTheMajority) {
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    PartitionedCluster cluster(seed);
    cluster.partition_servers(5, false);
    cluster.network.run_for(15s);
    const std::vector<std::string> names = cluster.put_datasets(*cluster.servers[0]);
    // It joins through a random server.
    cluster.client = &cluster.attach_services(cluster.network.add_client());
    cluster.network.run_for(100ms);
    cluster.expect_values(cluster.submit_map(names), 1s);
  }
}

TEST(Partition, APutLeavesCoordinatorsInTheMinority) {
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    PartitionedCluster cluster(seed);
    cluster.partition_servers(5, false);
    cluster.network.run_for(15s);
    const std::vector<std::string> names = cluster.put_datasets(*cluster.client);
    cluster.expect_values(cluster.submit_map(names), kFailureTimeout + 1s);
  }
}

TEST(Partition, AMapSucceedsIfTheQuorumAndAHolderAreLostAsThePutReturns) {
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    PartitionedCluster cluster(seed);
    cluster.network.conditions.loss_probability = 0.3;
    // The caller is the first holder, and coordinates the put.
    TaskNode& caller = *cluster.servers[0];
    const Bytes value = Bytes(seed % 2 * kMaxInlineFileSize, 'x') + "a";
    caller.datasets.put_dataset("a", {}, {value}, "owner", {}, [&](const auto& failure) {
      EXPECT_FALSE(failure);
      EXPECT_THAT(cluster.list_holders("a"), testing::SizeIs(2));
      cluster.storage.quorum.start_outage(1h);
      cluster.network.isolate_node(caller.get_id());
      cluster.network.conditions.loss_probability = 0;
    });
    cluster.network.run_for(20s);
    cluster.expect_values(cluster.submit_map({"a"}), 2s);
  }
}

/// Runs one catalog operation after another, and checks the time of each failure.
class CatalogCaller {
 public:
  CatalogCaller(TaskCluster& cluster, TaskNode& node, Instant outage_time)
      : network_(cluster.network), node_(node), outage_time_(outage_time) {}

  void start_operation() {
    const std::string name = std::to_string(network_.draw_integer(20));
    const Bytes padding(network_.draw_integer(2) * kMaxInlineFileSize, 'x');
    JobClient& jobs = node_.jobs.get_client();
    const auto on_done = [this](const auto& /*result*/) {
      check_duration();
      node_.node.endpoint.start_timer(network_.draw_duration({}, 50ms),
                                      [this] { start_operation(); });
    };
    start_time_ = network_.get_now();
    switch (operation_index_ = network_.draw_integer(9)) {
      case 0:
        return node_.datasets.put_dataset(name, {}, {padding + name}, "owner", {}, on_done);
      case 1:
        return node_.datasets.drop_dataset(name, "owner", on_done);
      case 2:
        return node_.datasets.list_datasets("", on_done);
      case 3:
        return node_.datasets.fetch_dataset("unknown", on_done);
      case 4: {
        const TaskScript script{.time_before_effect = network_.draw_duration({}, 3s),
                                .job_number = 1};
        return jobs.submit_job({.name = name, .user = "owner"}, {script.encode().bytes + padding},
                               on_done);
      }
      case 5:
        return jobs.wait_for_result(name, 1s, on_done);
      case 6:
        return jobs.read_log(name, on_done);
      case 7:
        return jobs.cancel_job(name, on_done);
      default:
        return jobs.drop_job(name, "owner", on_done);
    }
  }

  void check_duration() const {
    EXPECT_LE((network_.get_now() - std::max(start_time_, outage_time_)) / 1ms, 5000)
        << "operation " << operation_index_;
  }

 private:
  SimulatedNetwork& network_;
  TaskNode& node_;
  Instant outage_time_;
  Instant start_time_;
  uint64_t operation_index_ = 0;
};

TEST(Partition, EveryOperationEndsWithinFiveSecondsWithoutAQuorum) {
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    PartitionedCluster cluster(seed);
    const Duration outage_delay = cluster.network.draw_duration({}, 300ms);
    std::deque<CatalogCaller> callers;
    while (callers.size() < 40) {
      TaskNode& node = callers.size() % 2 == 0 ? *cluster.client : *cluster.servers[0];
      callers.emplace_back(cluster, node, cluster.network.get_now() + outage_delay)
          .start_operation();
    }
    cluster.network.run_for(outage_delay);
    cluster.storage.quorum.start_outage(1h);
    if (seed % 4 < 2) cluster.partition_servers(2, seed % 4 == 0);
    for (size_t index = 3; seed % 4 == 2 && index < cluster.servers.size(); ++index)
      cluster.network.pause_node(cluster.servers[index]->node);
    cluster.network.run_for(15s);
    for (const CatalogCaller& caller : callers) caller.check_duration();
  }
}

}  // namespace
}  // namespace alate
