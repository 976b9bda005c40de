#include <algorithm>

#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr char kName[] = "nightly";

class Jobs : public testing::Test {
 protected:
  using Completion = std::optional<Failure>;

  JobClient& get_client() const { return cluster_.client->jobs.get_client(); }
  /// The thunk is too large to be inline, and returns itself.
  Completion submit_job(TaskScript script, bool is_idempotent = false) {
    script.job_number = 1;
    thunk_ = script.encode().bytes + Bytes(2 * kMaxInlineFileSize, 'x');
    auto failure = cluster_.wait_for_result<Completion>([&](const auto& on_done) {
      get_client().submit_job({.name = kName, .is_idempotent = is_idempotent}, {thunk_}, on_done);
    });
    network_.run_for(100ms);
    return failure;
  }
  JobClient::QueryResult query_job(Duration max_wait = {}) {
    return cluster_.wait_for_result<JobClient::QueryResult>(
        [&](const auto& on_done) { get_client().wait_for_result(kName, max_wait, on_done); });
  }
  JobRecord get_job() { return std::get<JobReport>(query_job()).record; }
  bool has_result() { return std::get<JobReport>(query_job()).result.bytes == thunk_; }
  Bytes read_log() {
    return *std::get<JobReport>(
                cluster_.wait_for_result<JobClient::QueryResult>(
                    [&](const auto& on_done) { get_client().read_log(kName, on_done); }))
                .log;
  }
  void write_log(Bytes text) {
    get_runner().jobs.get_runner().find_executing_run(kName)->get_log().set_source(
        [text = std::move(text)]() mutable { return std::exchange(text, {}); });
  }
  Completion cancel_job() {
    return cluster_.wait_for_result<Completion>(
        [&](const auto& on_done) { get_client().cancel_job(kName, on_done); });
  }
  Completion drop_job(const std::string& user = "") {
    return cluster_.wait_for_result<Completion>(
        [&](const auto& on_done) { get_client().drop_job(kName, user, on_done); });
  }
  TaskNode& get_runner() { return cluster_.get_node(get_job().run.node); }
  int count_effects() { return cluster_.effect_counts[thunk_]; }
  void set_disk_capacity(uint64_t capacity_bytes) {
    for (auto& [machine, drive] : cluster_.storage.drives) drive.capacity_bytes = capacity_bytes;
  }
  void restart_after_power_loss() {
    for (TaskNode* server : cluster_.servers) network_.crash_node(server->node);
    for (auto& [machine, drive] : cluster_.storage.drives) drive.lose_power(network_);
    for (const TaskNode* server : std::exchange(cluster_.servers, {})) {
      const Member& member = server->node.membership.get_self();
      cluster_.add_server({.name = member.name, .machine = member.machine});
    }
    network_.crash_node(cluster_.client->node);
    cluster_.client = &cluster_.add_client();
    network_.run_for(15s);
  }

  TaskCluster cluster_{7};
  SimulatedNetwork& network_ = cluster_.network;
  SimulatedQuorum& quorum_ = cluster_.storage.quorum;
  Bytes thunk_;
};

TEST_F(Jobs, KeepTheirNameResultAndLogInAPowerLoss) {
  ASSERT_FALSE(submit_job({500ms}));
  write_log(Bytes(10'000, 'a'));
  EXPECT_EQ(read_log(), Bytes(10'000, 'a'));
  EXPECT_EQ(std::get<JobReport>(query_job(1s)).result.bytes, thunk_);
  restart_after_power_loss();
  EXPECT_TRUE(has_result());
  EXPECT_EQ(get_job().run_number, 1);
  EXPECT_EQ(read_log(), Bytes(10'000, 'a'));
  EXPECT_EQ(submit_job({}).value().kind, FailureKind::kInvalidName);
}

TEST_F(Jobs, ResumeAfterAPowerLoss) {
  ASSERT_FALSE(submit_job({.time_before_effect = 2s, .has_effect = 1}));
  restart_after_power_loss();
  EXPECT_TRUE(has_result());
  EXPECT_EQ(get_job().run_number, 2);
  EXPECT_EQ(count_effects(), 1);
}

TEST_F(Jobs, AreRerunWhenTheirNodeDies) {
  ASSERT_FALSE(submit_job({.time_before_effect = 2s, .has_effect = 1}));
  network_.crash_node(get_runner().node);
  network_.run_for(10s);
  EXPECT_TRUE(has_result());
  EXPECT_EQ(get_job().run_number, 2);
  EXPECT_EQ(count_effects(), 1);
}

TEST_F(Jobs, ReportTheLossOfTheirNodeAfterAnEffect) {
  ASSERT_FALSE(submit_job({.has_effect = 1, .time_after_effect = 2s}));
  network_.crash_node(get_runner().node);
  network_.run_for(15s);
  EXPECT_EQ(get_job().state, JobState::kLost);
  EXPECT_EQ(count_effects(), 1);
}

TEST_F(Jobs, ThatAreIdempotentAreRerunAfterAnEffect) {
  ASSERT_FALSE(submit_job({.has_effect = 1, .time_after_effect = 2s}, true));
  network_.crash_node(get_runner().node);
  network_.run_for(15s);
  EXPECT_TRUE(has_result());
}

TEST_F(Jobs, CauseTheirEffectOnceWhenBothSidesOfAPartitionRunThem) {
  ASSERT_FALSE(submit_job({.time_before_effect = 8s, .has_effect = 1}));
  const NodeId runner = get_runner().get_id();
  network_.isolate_node(runner);
  network_.run_for(6min);
  network_.heal_partitions();
  network_.run_for(30s);
  EXPECT_EQ(count_effects(), 1);
  EXPECT_TRUE(has_result());
  EXPECT_NE(get_job().run.node, runner);
}

TEST_F(Jobs, StopOnARunnerThatMissedTheirCancellation) {
  ASSERT_FALSE(submit_job({1h}));
  TaskNode& runner = get_runner();
  network_.partition_pair(runner.get_id(), cluster_.client->get_id());
  EXPECT_FALSE(cancel_job());
  network_.run_for(11s);
  EXPECT_EQ(runner.jobs.get_runner().get_run_count(), 0);
  EXPECT_EQ(runner.executor.get_attempt_count(), 0);
}

TEST_F(Jobs, StopAndKeepTheirLogWhenCancelled) {
  ASSERT_FALSE(submit_job({.time_before_effect = 2s, .has_effect = 1}));
  write_log("started");
  EXPECT_FALSE(cancel_job());
  network_.run_for(5s);
  EXPECT_EQ(get_job().state, JobState::kCancelled);
  EXPECT_EQ(read_log(), "started");
  EXPECT_EQ(count_effects(), 0);
}

TEST_F(Jobs, AreFencedByTheCallerIfTheirRunnerCrashesWhileItCommitsTheCancellation) {
  ASSERT_FALSE(submit_job({1h}));
  TaskNode& runner = get_runner();
  get_client().cancel_job(kName, [](const Completion& failure) { EXPECT_FALSE(failure); });
  ASSERT_TRUE(network_.run_until([&] { return !runner.job_host.fenced_names.empty(); }));
  network_.crash_node(runner.node);
  network_.run_for(10s);
  EXPECT_TRUE(cluster_.client->job_host.fenced_names.contains(kName));
}

TEST_F(Jobs, AreFencedAgainByARepeatedCancellation) {
  ASSERT_FALSE(submit_job({1h}));
  ASSERT_FALSE(cancel_job());
  cluster_.client->job_host.fenced_names.clear();
  ASSERT_FALSE(cancel_job());
  EXPECT_TRUE(cluster_.client->job_host.fenced_names.contains(kName));
}

TEST_F(Jobs, AreNotFencedByACancellationAfterTheyHaveReturned) {
  ASSERT_FALSE(submit_job({}));
  ASSERT_TRUE(has_result());
  ASSERT_FALSE(cancel_job());
  EXPECT_TRUE(cluster_.client->job_host.fenced_names.empty());
}

TEST_F(Jobs, DiscloseNoOutcomeBeforeItIsCommitted) {
  const auto failure = cluster_.wait_for_result<Completion>([&](const auto& on_done) {
    get_client().submit_job({.name = kName}, TaskScript{500ms}.encode(), on_done);
  });
  ASSERT_FALSE(failure);
  network_.schedule_event(200ms, [&] { quorum_.start_outage(10s); });
  EXPECT_EQ(std::get<JobReport>(query_job(1s)).record.state, JobState::kRunning);
  network_.run_for(15s);
  EXPECT_EQ(get_job().state, JobState::kReturned);
  EXPECT_EQ(get_job().run_number, 1);
}

TEST_F(Jobs, ThatHaveFinishedAreReadableWithoutAQuorum) {
  ASSERT_FALSE(submit_job({}));
  ASSERT_TRUE(has_result());
  quorum_.start_outage(1h);
  const Instant start_time = network_.get_now();
  const JobClient::QueryResult result = query_job();
  ASSERT_TRUE(std::holds_alternative<JobReport>(result));
  EXPECT_EQ(std::get<JobReport>(result).result.bytes, thunk_);
  EXPECT_LT(network_.get_now() - start_time, 1s);
}

TEST_F(Jobs, FailWithinFiveSecondsWithoutAQuorum) {
  quorum_.start_outage(1h);
  std::vector<FailureKind> kinds;
  const auto record_failure = [&](const auto& result) {
    kinds.push_back(std::get<Failure>(result).kind);
  };
  get_client().get_status(kName, record_failure);
  cluster_.client->jobs.get_store().list_names(record_failure);
  get_client().submit_job({.name = kName}, TaskScript().encode(), [&](const Completion& failure) {
    kinds.push_back(failure.value().kind);
  });
  network_.run_for(5s);
  EXPECT_EQ(std::ranges::count(kinds, FailureKind::kNodeDownNotApplied) +
                std::ranges::count(kinds, FailureKind::kNodeDownUnknown),
            3);
}

TEST_F(Jobs, AllEndAlthoughTransactionsHaveUnknownOutcomes) {
  quorum_.failure_probability = 0.3;
  for (int index = 0; index < 50; ++index)
    get_client().submit_job({.name = std::to_string(index)}, TaskScript().encode(),
                            [](const auto&) {});
  network_.run_for(2min);
  EXPECT_EQ(quorum_.get_state().list_entries({"job/"}).entries.size(), 0);
  EXPECT_GT(quorum_.get_state().list_entries({"file/job/outcome/"}).entries.size(), 25);
}

TEST_F(Jobs, RunIfTheirRecordCommitsLongAfterTheCrashOfTheirNode) {
  const NodeId crashed = cluster_.servers[0]->get_id();
  network_.crash_node(cluster_.servers[0]->node);
  network_.run_for(1min);
  cluster_.client->jobs.get_store().commit_record(
      {.name = kName,
       .run_number = 1,
       .run = {crashed, 1},
       .inline_value = FakeJobHost::encode_bytes(TaskScript().encode().bytes)},
      {}, {}, [](const auto&) {});
  network_.run_for(10s);
  EXPECT_EQ(get_job().state, JobState::kReturned);
}

TEST_F(Jobs, AreSubmittedOnceIfTheFirstServerCannotReply) {
  network_.block_link(cluster_.servers[0]->get_id(), cluster_.client->get_id());
  int success_count = 0;
  for (int index = 0; index < 50; ++index) {
    get_client().submit_job({.name = std::to_string(index)}, TaskScript{.has_effect = 1}.encode(),
                            [&](const Completion& failure) { success_count += failure ? 0 : 1; });
  }
  network_.run_for(10s);
  EXPECT_EQ(success_count, 50);
  EXPECT_EQ(cluster_.effect_counts[""], 50);
}

TEST_F(Jobs, AreNotTakenOverWhenAQuorumReturnsJustBeforeTheirRunner) {
  ASSERT_FALSE(submit_job({.has_effect = 1, .time_after_effect = 1h}));
  const NodeId runner = get_runner().get_id();
  for (int round = 0; round < 5; ++round) {
    for (const TaskNode* server : cluster_.servers) network_.isolate_node(server->get_id());
    network_.run_for(20s);
    network_.heal_partitions();
    network_.isolate_node(runner);
    network_.run_for(1s);
    network_.heal_partitions();
    network_.run_for(20s);
  }
  EXPECT_EQ(get_job().state, JobState::kRunning);
}

TEST_F(Jobs, KeepTheirResultUntilTheDisksHaveSpace) {
  ASSERT_FALSE(submit_job({1s}));
  set_disk_capacity(0);
  network_.run_for(1min);
  EXPECT_EQ(get_job().state, JobState::kRunning);
  EXPECT_TRUE(get_job().failure.starts_with("its result waits for disk space"));
  set_disk_capacity(SimulatedDrive().capacity_bytes);
  network_.run_for(30s);
  EXPECT_TRUE(has_result());
}

TEST_F(Jobs, LeaveTheirNameFreeIfTheDisksHaveNoSpaceForTheirThunk) {
  set_disk_capacity(0);
  EXPECT_EQ(submit_job({}).value().kind, FailureKind::kMemoryLimit);
  set_disk_capacity(SimulatedDrive().capacity_bytes);
  network_.run_for(30s);
  EXPECT_FALSE(submit_job({}));
}

TEST_F(Jobs, AreDroppedOnlyByTheirUserAndOnlyOnceFinished) {
  ASSERT_FALSE(submit_job({2s}));
  EXPECT_EQ(drop_job().value().message, "job nightly is running; wait for it, or cancel it first");
  network_.run_for(3s);
  EXPECT_EQ(drop_job("other").value().kind, FailureKind::kInvalidName);
  EXPECT_TRUE(has_result());
  EXPECT_FALSE(drop_job());
  EXPECT_TRUE(quorum_.get_state().list_entries({"file/job/"}).entries.empty());
  EXPECT_EQ(drop_job().value().message, "job nightly was dropped");
  EXPECT_EQ(submit_job({}).value().kind, FailureKind::kInvalidName);
}

TEST_F(Jobs, MoveOffADrainingNode) {
  ASSERT_FALSE(submit_job({5s}));
  TaskNode& runner = get_runner();
  runner.node.membership.set_draining(true);
  EXPECT_FALSE(runner.jobs.get_runner().has_unrepeatable_work());
  ASSERT_TRUE(network_.run_until([&] { return runner.continue_drain(); }, 2s));
  network_.stop_node(runner.node);
  network_.run_for(6s);
  EXPECT_TRUE(has_result());
}

TEST_F(Jobs, MoveOffALeavingNodeOnWhichTheyStartLate) {
  quorum_.start_outage(1s);
  int success_count = 0;
  for (int index = 0; index < 50; ++index) {
    get_client().submit_job({.name = std::to_string(index)}, TaskScript{10s}.encode(),
                            [&](const Completion& failure) { success_count += failure ? 0 : 1; });
  }
  network_.run_for(100ms);
  TaskNode& server = *cluster_.servers[0];
  ASSERT_GT(server.jobs.get_runner().get_run_count(), 0);
  server.node.membership.set_draining(true);
  server.node.membership.leave_cluster();
  ASSERT_TRUE(network_.run_until([&] { return server.continue_drain(); }, 3s));
  network_.stop_node(server.node);
  network_.run_for(12s);
  EXPECT_EQ(success_count, 50);
  EXPECT_EQ(quorum_.get_state().list_entries({"file/job/outcome/"}).entries.size(), 50);
}

TEST_F(Jobs, ThatHaveBegunAnEffectDelayADrain) {
  ASSERT_FALSE(submit_job({.has_effect = 1, .time_after_effect = 5s}));
  TaskNode& runner = get_runner();
  runner.node.membership.set_draining(true);
  EXPECT_TRUE(runner.jobs.get_runner().has_unrepeatable_work());
  ASSERT_TRUE(network_.run_until([&] { return runner.continue_drain(); }));
  network_.stop_node(runner.node);
  EXPECT_TRUE(has_result());
  EXPECT_EQ(get_job().run_number, 1);
}

}  // namespace
}  // namespace alate
