#include <gmock/gmock.h>

#include "cluster/storage/backup/backup_restorer.h"
#include "cluster/storage/backup/backup_writer.h"
#include "unit/cluster/storage/storage_checks.h"
#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

using Completion = std::optional<Failure>;
using Outcome = std::variant<BackupSummary, Failure>;

Bytes make_value(size_t index) {
  return std::to_string(index) + Bytes(index % 3 == 0 ? 10 : 2 * kMaxInlineFileSize, 'x');
}
std::string get_name(size_t index) { return "d" + std::to_string(index); }

/// The archive is the drive of the client's machine.
class BackupCluster : public TaskCluster {
 public:
  explicit BackupCluster(size_t server_count, uint64_t seed = 1)
      : TaskCluster(server_count, 0, seed) {
    network.run_for(2s);
  }

  SimulatedDrive& get_archive() { return storage.get_drive(client->node); }

  void put_values(size_t count) {
    for (size_t index = 0; index < count; ++index)
      ASSERT_FALSE(put_dataset(*servers[0], get_name(index), make_value(index)));
  }

  template <typename Operation>
  void start_operation() {
    outcome.reset();
    operations_.push_back(std::make_unique<Operation>(client->storage.get_context(),
                                                      client->storage.get_files(), client->disk));
    operations_.back()->start_operation([this](const Outcome& result) { outcome = result; });
  }
  /// Returns the message of the failure, or "ok".
  std::string await_outcome() {
    network.run_until([&] { return outcome.has_value(); }, 600s);
    const auto* const failure = std::get_if<Failure>(&outcome.value());
    return failure != nullptr ? failure->message : "ok";
  }
  std::string run_backup() {
    start_operation<BackupWriter>();
    return await_outcome();
  }
  std::string run_restore(const SimulatedDrive& archive) {
    get_archive() = archive;
    start_operation<BackupRestorer>();
    return await_outcome();
  }

  /// As after a power loss of the client's machine.
  void replace_client() {
    network.crash_node(client->node);
    SimulatedDrive archive = get_archive();
    archive.lose_power(network);
    client = &add_client();
    get_archive() = archive;
  }
  void inject_random_fault() {
    SimulatedNode& server = network.draw_element(servers)->node;
    const Duration duration = network.draw_duration(10ms, 6s);
    const uint64_t kind = network.draw_integer(3);
    if (kind == 0) return storage.quorum.start_outage(duration);
    kind == 1 ? network.isolate_node(server.get_id())
              : network.partition_pair(server.get_id(), client->get_id());
    network.schedule_event(duration, [this] { network.heal_partitions(); });
  }
  bool has_hold() {
    return !storage.quorum.get_state().list_entries({"file/backup/"}).entries.empty();
  }
  void expect_values(size_t count) {
    for (size_t index = 0; index < count; ++index)
      ASSERT_EQ(fetch_dataset(*client, get_name(index)), make_value(index));
  }

  std::optional<Outcome> outcome;

 private:
  std::vector<std::unique_ptr<ArchiveOperation>> operations_;
};

BackupManifest read_manifest(const SimulatedDrive& archive) {
  const auto last = std::prev(archive.files.lower_bound(kArchiveFileDirectory));
  return BackupManifest::decode(last->second);
}

TEST(BackupTest, CopiesOnlyNewAndDamagedFilesAndRemovesDroppedOnes) {
  BackupCluster source(5);
  source.put_values(6);
  ASSERT_EQ(source.run_backup(), "ok");
  EXPECT_EQ(std::get<BackupSummary>(*source.outcome).copied_file_count, 4);
  source.put_values(8);
  ASSERT_FALSE(source.drop_dataset("d1", "owner"));
  source.get_archive().files.at(
      get_archive_path(list_file_records(source.storage).at("dataset/d2"))) = "bad";
  ASSERT_EQ(source.run_backup(), "ok");
  EXPECT_EQ(std::get<BackupSummary>(*source.outcome).copied_file_count, 2);
  EXPECT_EQ(source.get_archive().files.size(), 4 + 1);

  BackupCluster target(3);
  ASSERT_EQ(target.run_restore(source.get_archive()), "ok");
  EXPECT_EQ(target.fetch_dataset(*target.client, "d2"), make_value(2));
  EXPECT_TRUE(target.put_dataset(*target.client, "d1", "another value"));
  EXPECT_THAT(target.run_restore(source.get_archive()), HasSubstr("not empty"));
  target.client->storage_host.cluster_id = 2;
  EXPECT_THAT(target.run_backup(), HasSubstr("another cluster"));
  EXPECT_EQ(target.get_archive().files, source.get_archive().files);
}

TEST(BackupTest, CopiesFilesThatAreDroppedMeanwhile) {
  BackupCluster source(5);
  source.put_values(90);
  source.start_operation<BackupWriter>();
  ASSERT_TRUE(source.network.run_until([&] { return !source.get_archive().files.empty(); }));
  source.network.pause_node(source.client->node);
  for (size_t index = 0; index < 90; ++index)
    source.servers[0]->datasets.drop_dataset(get_name(index), "owner", [](const Completion&) {});
  source.network.run_for(2s);
  source.network.resume_node(source.client->node);
  ASSERT_EQ(source.await_outcome(), "ok");
  BackupCluster target(3);
  ASSERT_EQ(target.run_restore(source.get_archive()), "ok");
  target.expect_values(90);
  EXPECT_TRUE(source.network.run_until([&] { return is_storage_collected(source.storage); }, 90s));
}

TEST(BackupTest, CrashLeavesThePreviousBackupAndNoHold) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    BackupCluster source(3, seed);
    source.put_values(5);
    ASSERT_EQ(source.run_backup(), "ok");
    source.put_values(40);
    source.start_operation<BackupWriter>();
    ASSERT_TRUE(source.network.run_until([&] { return source.has_hold(); }));
    source.network.run_for(source.network.draw_duration(0ms, 200ms));
    source.replace_client();
    BackupCluster target(3);
    ASSERT_EQ(target.run_restore(source.get_archive()), "ok") << seed;
    target.expect_values(5);
    EXPECT_TRUE(source.network.run_until([&] { return !source.has_hold(); }, 120s)) << seed;
  }
}

/// Each transaction writes its number to a key under every prefix.
TEST(BackupTest, HasOneRevisionDespiteChangesAndFaults) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    BackupCluster source(5, seed);
    source.put_values(20);
    source.storage.quorum.failure_probability = 0.05;
    source.start_operation<BackupWriter>();
    if (seed % 2 == 0) source.inject_random_fault();
    for (size_t number = 0; !source.outcome; ++number) {
      const Bytes value = std::to_string(number);
      source.storage.quorum.get_state().commit_transaction(
          {.writes = {{"tombstone/a", value},
                      {"shard/a", value},
                      {"shard/" + value, value},
                      {"shard/" + std::to_string(number - 1), {}}}});
      source.network.run_for(number < 300 ? 1ms : 20ms);
    }
    ASSERT_EQ(source.await_outcome(), "ok") << seed;
    const auto entries = read_manifest(source.get_archive()).entries;
    const Bytes value = entries.at("tombstone/a").value;
    EXPECT_EQ(entries.at("shard/a").value, value) << seed;
    EXPECT_TRUE(entries.contains("shard/" + value)) << seed;
    EXPECT_EQ(entries.size(), 20 + 3) << seed;
  }
}

TEST(BackupTest, NamesAFileWithoutAReplicaAndKeepsThePreviousBackup) {
  BackupCluster source(3);
  ASSERT_EQ(source.run_backup(), "ok");
  const SimulatedDrive::FileMap previous_files = source.get_archive().files;
  source.put_values(2);
  for (TaskNode* server : source.servers) source.storage.get_drive(server->node).is_failing = true;
  EXPECT_THAT(source.run_backup(), HasSubstr("dataset/d1"));
  EXPECT_EQ(source.get_archive().files, previous_files);
}

TEST(BackupTest, RestoreResumesAfterFaultsAndRefusesPutsUntilItEnds) {
  BackupCluster source(3);
  source.put_values(100);
  ASSERT_EQ(source.run_backup(), "ok");
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    BackupCluster target(2 + seed % 4, seed);
    target.get_archive() = source.get_archive();
    target.storage.quorum.failure_probability = 0.02;
    target.start_operation<BackupRestorer>();
    ASSERT_TRUE(
        target.network.run_until([&] { return !list_file_records(target.storage).empty(); }, 120s));
    target.replace_client();
    EXPECT_TRUE(target.put_dataset(*target.client, "d99", "other"));
    target.start_operation<BackupRestorer>();
    target.network.run_for(target.network.draw_duration(0ms, 200ms));
    target.inject_random_fault();
    ASSERT_EQ(target.await_outcome(), "ok") << seed;
    target.storage.quorum.failure_probability = 0;
    target.network.run_for(15s);
    target.expect_values(100);
    ASSERT_FALSE(target.put_dataset(*target.client, "new", "value"));
    const auto records = list_file_records(target.storage);
    EXPECT_LT(records.at("dataset/d9").first_revision, records.at("dataset/d10").first_revision);
    EXPECT_LT(records.at("dataset/d99").first_revision, records.at("dataset/new").first_revision);
    target.network.run_for(150s);
    EXPECT_TRUE(is_storage_collected(target.storage) && is_storage_repaired(target.storage))
        << seed;
  }
}

TEST(BackupTest, DamagedBackupChangesNothing) {
  BackupCluster source(3);
  source.put_values(3);
  ASSERT_EQ(source.run_backup(), "ok");
  BackupCluster target(3);
  for (const auto& [path, content] : source.get_archive().files) {
    SimulatedDrive damaged = source.get_archive();
    damaged.files.at(path).back() ^= 1;
    EXPECT_NE(target.run_restore(damaged), "ok") << path;
    damaged.files.erase(path);
    EXPECT_NE(target.run_restore(damaged), "ok") << path;
  }
  EXPECT_TRUE(list_file_records(target.storage).empty());
  EXPECT_FALSE(target.put_dataset(*target.client, "new", "value"));
}

TEST(BackupTest, PlansOrRefusesEachMutatedManifest) {
  BackupCluster source(3);
  source.put_values(4);
  ASSERT_FALSE(source.drop_dataset("d1", "owner"));
  ASSERT_EQ(source.run_backup(), "ok");
  const Bytes manifest = read_manifest(source.get_archive()).encode();
  size_t refusal_count = 0;
  for (int count = 0; count < 20'000; ++count) {
    Bytes mutated = manifest;
    source.network.draw_element(mutated) = static_cast<char>(source.network.draw_integer(256));
    try {
      EXPECT_LE(plan_restore(BackupManifest::decode(mutated)).size(), 5);
    } catch (const DecodeError&) {
      ++refusal_count;
    }
  }
  EXPECT_GT(refusal_count, 0);
}

TEST(BackupTest, RerunsOnlyIdempotentJobs) {
  const Bytes thunk =
      TaskScript{.time_before_effect = 3s, .has_effect = 1, .job_number = 1}.encode().bytes +
      Bytes(2 * kMaxInlineFileSize, 'x');
  BackupCluster source(3);
  for (const std::string name : {"idempotent", "plain"}) {
    ASSERT_FALSE(source.wait_for_result<Completion>([&](const auto& on_done) {
      source.client->jobs.get_client().submit_job({.name = name, .is_idempotent = name != "plain"},
                                                  {thunk}, on_done);
    }));
  }
  ASSERT_EQ(source.run_backup(), "ok");
  BackupCluster target(4, 2);
  ASSERT_EQ(target.run_restore(source.get_archive()), "ok");
  target.network.run_for(30s);
  const auto get_state = [&](const std::string& name) {
    return std::get<JobReport>(
               target.wait_for_result<JobClient::QueryResult>([&](const auto& on_done) {
                 target.client->jobs.get_client().wait_for_result(name, {}, on_done);
               }))
        .record.state;
  };
  EXPECT_EQ(get_state("idempotent"), JobState::kReturned);
  EXPECT_EQ(get_state("plain"), JobState::kLost);
  EXPECT_EQ(target.effect_counts[thunk], 1);
  EXPECT_FALSE(list_file_records(target.storage).contains("job/thunk/plain"));
}

}  // namespace
}  // namespace alate
