// Restores and forced recoveries under random clients, against a model of what was confirmed.

#include <gmock/gmock.h>

#include "cluster/storage/backup/backup_restorer.h"
#include "cluster/storage/backup/backup_writer.h"
#include "unit/cluster/storage/storage_checks.h"
#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr char kServiceName[] = "ledger";

using Completion = std::optional<Failure>;
using RequestIds = std::vector<uint32_t>;
/// The entries by their revision. The last element has the revision of the catalog.
using CatalogCopy = std::map<Revision, CatalogTransaction>;

/// A key of each shard, so long that its commits need replicas.
Bytes make_shard_key(size_t shard_index) {
  for (size_t number = 0;; ++number) {
    Bytes key = std::to_string(number) + Bytes(kMaxInlineFileSize, 'k');
    if (compute_shard_index(key) == shard_index) return key;
  }
}

class ModelCluster : public TaskCluster {
 public:
  ModelCluster(size_t server_count, uint64_t seed) : TaskCluster(server_count, 0, seed) {
    network.run_for(2s);
  }

  Completion start_service() {
    return wait_for_result<Completion>([&](const auto& on_done) {
      client->service_protocol.get_registry().start_service(kServiceName, "owner",
                                                            share_bytes(encode_frame(KeyHistory())),
                                                            make_fake_handler(0), on_done);
    });
  }
  Completion upgrade_service() {
    return wait_for_result<Completion>([&](const auto& on_done) {
      client->service_protocol.get_registry().upgrade_service(
          kServiceName, "owner", make_fake_handler(++handler_version), on_done);
    });
  }
  Completion drop_service() {
    return wait_for_result<Completion>([&](const auto& on_done) {
      client->service_protocol.get_registry().drop_service(kServiceName, "owner", on_done);
    });
  }
  /// `on_reply` gets the requests that the shard's key has had, if it succeeds.
  void start_call(size_t shard_index, const std::function<void(RequestIds)>& on_reply) {
    RequestChunk chunk{ChunkKind::kCall};
    append_request(chunk.requests, make_shard_key(shard_index),
                   encode_frame(FakeRequest{.id = ++request_count}));
    client->service_protocol.submit_chunk(
        kServiceName, shard_index, chunk, [=, this](const ChunkOutcome& outcome) {
          last_error = outcome.failure.value_or(Failure()).message;
          RequestIds ids;
          if (outcome.result) {
            const KeyHistory history = decode_frame<KeyHistory>(outcome.result->value);
            for (const AppliedRequest& request : history) ids.push_back(request.id);
            EXPECT_EQ(history.back(), (AppliedRequest{ids.back(), handler_version}));
          }
          on_reply(ids);
        });
  }
  /// Expects the call to succeed, after every request that has been confirmed for the shard.
  void check_call(size_t shard_index) {
    std::optional<RequestIds> ids;
    start_call(shard_index, [&](RequestIds result) { ids = std::move(result); });
    ASSERT_TRUE(network.run_until([&] { return ids.has_value(); }, 1min));
    RequestIds& confirmed = confirmed_ids[shard_index];
    ASSERT_GT(ids->size(), confirmed.size()) << "shard " << shard_index << ": " << last_error;
    ASSERT_EQ(RequestIds(ids->begin(), ids->begin() + std::ssize(confirmed)), confirmed);
    confirmed = *ids;
  }
  void check_random_calls(size_t shard_count, size_t max_call_count) {
    for (size_t count = network.draw_integer(max_call_count); count > 0; --count)
      check_call(network.draw_integer(shard_count));
  }

  template <typename Operation>
  void start_operation(TaskNode& node) {
    outcome.reset();
    operations_.push_back(std::make_unique<Operation>(node.storage.get_context(),
                                                      node.storage.get_files(), node.disk));
    operations_.back()->start_operation([this](const auto& result) {
      const auto* const failure = std::get_if<Failure>(&result);
      outcome = failure != nullptr ? failure->message : "ok";
    });
  }
  std::string run_backup() {
    start_operation<BackupWriter>(*client);
    network.run_until([&] { return outcome.has_value(); }, 600s);
    return outcome.value_or("no outcome");
  }

  CatalogCopy copy_catalog() {
    CatalogCopy copy;
    CatalogState& state = storage.quorum.get_state();
    for (CatalogResult page{.entries = {{}}, .has_more = true}; page.has_more;) {
      page = state.list_entries({"", page.entries.back().key});
      for (const CatalogEntry& entry : page.entries)
        copy[entry.revision].writes.push_back({entry.key, entry.value});
    }
    copy[state.get_revision()];
    return copy;
  }
  /// Crashes every node, and leaves the catalog as a recovery on a replica with `copy` would.
  void recover_catalog(const CatalogCopy& copy) {
    for (TaskNode* server : std::exchange(servers, {})) network.crash_node(server->node);
    network.crash_node(client->node);
    network.run_for(SimulatedCatalog::kMaxCommitDelay);
    storage.quorum.is_second_disk_stalled = false;
    CatalogState& state = storage.quorum.get_state();
    state = CatalogState();
    while (state.get_revision() < copy.rbegin()->first) {
      const auto entry = copy.find(state.get_revision() + 1);
      CatalogTransaction transaction = entry != copy.end() ? entry->second : CatalogTransaction();
      transaction.writes.push_back({"revision", ""});
      ASSERT_TRUE(state.commit_transaction(transaction).is_committed);
    }
    ++cluster_id_;
  }
  void start_machine(const std::string& machine) {
    add_server({.name = "n" + std::to_string(++start_count_), .machine = machine})
        .storage_host.cluster_id = cluster_id_;
    if (client->node.is_crashed) client = &add_client();
    client->storage_host.cluster_id = cluster_id_;
    network.run_for(2s);
  }
  void decommission_machine(const std::string& machine) {
    storage.quorum.get_state().commit_transaction(
        {.writes = {
             {make_store_key(kDecommissionedPrefix, get_simulated_store_id(machine)), machine}}});
  }

  std::optional<std::string> outcome;
  std::array<RequestIds, kShardCount> confirmed_ids;
  uint32_t handler_version = 0;
  uint32_t request_count = 0;
  std::string last_error;

 private:
  std::vector<std::unique_ptr<ArchiveOperation>> operations_;
  uint64_t cluster_id_ = 1;
  size_t start_count_ = 0;
};

/// Returns nothing after a failure.
std::optional<size_t> count_datasets(ModelCluster& cluster) {
  const auto result = cluster.wait_for_result<DatasetStore::ListResult>(
      [&](const auto& on_done) { cluster.client->datasets.list_datasets("", on_done); });
  return result.index() == 0 ? std::optional(std::get<0>(result)->size()) : std::nullopt;
}

TEST(RecoveryModel, ClientsSeeAllOfARestoreOrNone) {
  constexpr size_t kDatasetCount = 60;
  const Bytes value(2 * kMaxInlineFileSize, 'x');
  ModelCluster source(3, 1);
  for (size_t index = 0; index < kDatasetCount; ++index)
    ASSERT_FALSE(source.put_dataset(*source.client, std::to_string(index), value));
  ASSERT_FALSE(source.start_service());
  source.check_call(0);
  ASSERT_EQ(source.run_backup(), "ok");

  std::map<std::string, size_t> outcome_counts;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    ModelCluster target(1 + seed % 4, seed);
    SimulatedNetwork& network = target.network;
    TaskNode* restorer = &target.add_client();
    target.storage.get_drive(restorer->node) = source.storage.get_drive(source.client->node);
    target.start_operation<BackupRestorer>(*restorer);
    network.run_for(network.draw_duration(0ms, 60ms));
    bool has_written = false;  // Before the restore has begun.
    for (size_t step = 0; !target.outcome; ++step) {
      const uint64_t choice = network.draw_integer(12);
      if (choice < 3) {
        has_written |= !target.put_dataset(*target.client, "59", "another value");
      } else if (choice < 5) {
        has_written |= !target.start_service();
      } else if (choice == 5 && !has_written && step < 20 &&
                 !target.storage.quorum.get_state()
                      .get_entry(kRestoreLockKey)
                      .entries.front()
                      .value.empty()) {
        network.crash_node(restorer->node);
        network.run_for(network.draw_duration(0s, 3s));
        restorer = &target.add_client();
        target.start_operation<BackupRestorer>(*restorer);
        EXPECT_TRUE(target.drop_dataset("0", "another user"));
      } else if (const auto count = count_datasets(target); count && !has_written) {
        ASSERT_THAT(*count, testing::AnyOf(0, kDatasetCount));
      }
      network.run_for(network.draw_duration(0ms, 10ms));
    }
    ++outcome_counts[has_written ? "refused" : "restored"];
    if (has_written) {
      ASSERT_THAT(*target.outcome, HasSubstr("not empty"));
    } else {
      ASSERT_THAT(*target.outcome, testing::AnyOf("ok", HasSubstr("not empty")));
      ASSERT_EQ(count_datasets(target), kDatasetCount);
      ASSERT_EQ(target.fetch_dataset(*target.client, "59"), value);
      target.confirmed_ids = source.confirmed_ids;
      target.check_call(0);
    }
    ASSERT_FALSE(target.put_dataset(*target.client, "new", "value"));
  }
  EXPECT_GT(outcome_counts["refused"], 3);
  EXPECT_GT(outcome_counts["restored"], 3);
}

TEST(RecoveryModel, LaggingSecondMachineKeepsConfirmedCalls) {
  for (uint64_t seed = 1; seed <= 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    ModelCluster cluster(2, seed);
    ASSERT_FALSE(cluster.start_service());
    // The commit after the 48th has the first merge.
    for (size_t index = 0; index < 4; ++index) {
      for (size_t count = 47 + cluster.network.draw_integer(3); count > 0; --count)
        cluster.check_call(index);
    }
    const CatalogCopy copy = cluster.copy_catalog();
    cluster.storage.quorum.is_second_disk_stalled = true;
    for (size_t index = 0; index < 4; ++index) cluster.start_call(index, [](const RequestIds&) {});
    cluster.network.run_for(cluster.network.draw_duration(0ms, 300ms));
    cluster.recover_catalog(copy);
    cluster.decommission_machine("m0");
    cluster.start_machine("m1");
    EXPECT_EQ(cluster.run_backup(), "ok");
    for (size_t index = 0; index < 4; ++index) cluster.check_call(index);
  }
}

TEST(RecoveryModel, FollowersOnlyExtendTheLogsOfLiveServices) {
  constexpr size_t kUsedShardCount = 2;
  for (uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    ModelCluster cluster(3, seed);
    SimulatedNetwork& network = cluster.network;
    ASSERT_FALSE(cluster.start_service());
    // Each machine stops at a random time, with its drive and its replica of the catalog.
    struct Machine {
      std::string label;
      SimulatedDrive drive;
      CatalogCopy catalog;
      std::array<RequestIds, kShardCount> confirmed_ids;
      uint32_t handler_version;
      size_t stop_index;
    };
    std::vector<Machine> machines;
    for (const std::string label : {"m0", "m1", "m2"}) {
      if (network.draw_integer(6) == 0) {
        ASSERT_FALSE(cluster.drop_service());
        ASSERT_FALSE(cluster.start_service());
        cluster.confirmed_ids = {};
        cluster.handler_version = 0;
      }
      if (network.draw_integer(3) == 0) {
        ASSERT_FALSE(cluster.upgrade_service());
      }
      cluster.check_random_calls(kUsedShardCount, 120);
      network.run_for(2s);
      machines.push_back({label, cluster.storage.drives.at(label), cluster.copy_catalog(),
                          cluster.confirmed_ids, cluster.handler_version, machines.size()});
    }
    for (size_t index = 1; index < machines.size(); ++index)
      std::swap(machines[index], machines[network.draw_integer(index + 1)]);

    // The first is recovered. The others follow at once, or after the service has continued.
    cluster.recover_catalog(machines[0].catalog);
    for (const Machine& machine : machines)
      cluster.storage.drives.at(machine.label) = machine.drive;
    const size_t timely_count = 1 + network.draw_integer(3);
    for (size_t index = timely_count; index < machines.size(); ++index)
      cluster.decommission_machine(machines[index].label);
    const Machine* latest = machines.data();
    for (size_t index = 0; index < machines.size(); ++index) {
      cluster.start_machine(machines[index].label);
      const Machine& machine = machines[index];
      if (index < timely_count && machine.stop_index >= latest->stop_index) {
        latest = &machine;
        cluster.confirmed_ids = machine.confirmed_ids;
        cluster.handler_version = machine.handler_version;
      }
      if (index + 1 < timely_count) continue;
      for (size_t shard_index = 0; shard_index < kUsedShardCount; ++shard_index)
        cluster.check_call(shard_index);
    }
    // The shards are loaded again.
    for (TaskNode* server : std::exchange(cluster.servers, {})) network.crash_node(server->node);
    network.crash_node(cluster.client->node);
    for (const Machine& machine : machines) cluster.start_machine(machine.label);
    EXPECT_EQ(cluster.run_backup(), "ok");
    for (size_t shard_index = 0; shard_index < kUsedShardCount; ++shard_index)
      cluster.check_call(shard_index);
    ASSERT_FALSE(cluster.drop_service());
    EXPECT_THAT(list_file_records(cluster.storage), testing::IsEmpty());
  }
}

TEST(RecoveryModel, ServicesWaitForEachStoreOfAMachine) {
  ModelCluster cluster(2, 1);
  ASSERT_FALSE(cluster.start_service());
  cluster.check_call(0);
  cluster.network.run_for(2s);
  cluster.storage.quorum.get_state().commit_transaction(
      {.writes = {
           {make_store_key(kCapacityPrefix, 12345), CapacityRecord{.machine = "m1"}.encode()}}});
  cluster.recover_catalog(cluster.copy_catalog());
  cluster.start_machine("m0");
  cluster.start_machine("m1");
  cluster.start_call(0, [](const RequestIds&) {});
  cluster.network.run_for(40s);
  EXPECT_THAT(cluster.last_error, HasSubstr("these machines: m1"));
  EXPECT_THAT(cluster.run_backup(), HasSubstr("these machines: m1"));
  cluster.storage.quorum.get_state().commit_transaction(
      {.writes = {{make_store_key(kDecommissionedPrefix, 12345), "m1"}}});
  cluster.check_call(0);
}

}  // namespace
}  // namespace alate
