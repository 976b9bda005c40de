#include <algorithm>

#include "cluster/wire_format.h"
#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

class Jobs : public testing::Test {
 protected:
  explicit Jobs(uint64_t seed = 1) : cluster_(7, 0, seed) {}

  std::optional<Failure> submit_job(const TaskScript& script, bool is_idempotent = false) {
    const JobRecord job{
        .name = "nightly", .is_idempotent = is_idempotent, .value = script.encode()};
    auto failure = cluster_.wait_for_result<std::optional<Failure>>(
        [&](auto on_done) { cluster_.client->job_client.submit_job(job, on_done); });
    network_.run_for(100ms);
    return failure;
  }
  JobRecord get_job(JobQuery query = JobQuery::kStatus) {
    return std::get<JobRecord>(cluster_.wait_for_result<JobClient::QueryResult>(
        [&](auto on_done) { cluster_.client->job_client.query_job("nightly", query, on_done); }));
  }
  std::optional<Failure> drop_job(const std::string& user = "") {
    return cluster_.wait_for_result<std::optional<Failure>>(
        [&](auto on_done) { cluster_.client->job_client.drop_job("nightly", user, on_done); });
  }
  std::vector<TaskNode*> list_keepers() {
    std::vector<TaskNode*> keepers = cluster_.servers;
    std::erase_if(keepers, [](TaskNode* server) {
      std::vector<std::string> jobs;
      server->job_keeper.continue_drain(jobs);
      return jobs.empty();
    });
    return keepers;
  }
  TaskNode& get_runner() { return cluster_.get_node(get_job().runner); }

  TaskCluster cluster_;
  SimulatedNetwork& network_ = cluster_.network;
};

TEST_F(Jobs, KeepTheirNameAndResultWhileKeepersFailOneByOne) {
  ASSERT_FALSE(submit_job({500ms}));
  EXPECT_EQ(get_job().state, JobState::kRunning);
  EXPECT_EQ(get_job(JobQuery::kResult).state, JobState::kReturned);
  for (size_t index = 0; index < 7; ++index) {
    network_.stop_node(cluster_.servers[index]->node);
    cluster_.add_server();
    network_.run_for(10s);
    EXPECT_EQ(get_job().state, JobState::kReturned);
  }
  EXPECT_EQ(submit_job({}).value().kind, FailureKind::kInvalidName);
}

TEST_F(Jobs, AreRerunWhenTheirNodeDies) {
  ASSERT_FALSE(submit_job({.time_before_effect = 2s, .has_effect = 1}));
  network_.crash_node(get_runner().node);
  network_.run_for(15s);
  EXPECT_EQ(get_job().state, JobState::kReturned);
  EXPECT_EQ(get_job().run_number, 2);
  EXPECT_EQ(cluster_.effect_counts[""], 1);
}

TEST_F(Jobs, ReportTheLossOfTheirNodeAfterAnEffect) {
  ASSERT_FALSE(submit_job({.has_effect = 1, .time_after_effect = 2s}));
  network_.crash_node(get_runner().node);
  network_.run_for(15s);
  EXPECT_EQ(get_job().state, JobState::kLost);
  EXPECT_EQ(cluster_.effect_counts[""], 1);
}

TEST_F(Jobs, ThatAreIdempotentAreRerunAfterAnEffect) {
  ASSERT_FALSE(submit_job({.has_effect = 1, .time_after_effect = 2s}, true));
  network_.crash_node(get_runner().node);
  network_.run_for(15s);
  EXPECT_EQ(get_job().state, JobState::kReturned);
}

TEST_F(Jobs, CauseTheirEffectOnceWhenBothSidesOfAPartitionRunThem) {
  ASSERT_FALSE(submit_job({.time_before_effect = 8s, .has_effect = 1}));
  network_.isolate_node(get_runner().get_id());
  network_.run_for(20s);
  network_.heal_partitions();
  network_.run_for(30s);
  EXPECT_EQ(cluster_.effect_counts[""], 1);
  EXPECT_EQ(get_job().state, JobState::kReturned);
}

TEST_F(Jobs, KeepTheResultAndLogOfARunThatEndsAfterATakeover) {
  ASSERT_FALSE(submit_job({1500ms}));
  TaskNode& runner = get_runner();
  runner.job_keeper.set_log_source(
      "nightly", [text = Bytes("first run")]() mutable { return std::exchange(text, {}); });
  network_.run_for(500ms);
  runner.node.membership.leave_cluster();
  network_.run_for(1200ms);
  network_.stop_node(runner.node);
  network_.run_for(5s);
  EXPECT_EQ(get_job().state, JobState::kReturned);
  EXPECT_EQ(get_job(JobQuery::kLog).log, "first run");
}

// The parameter varies which of the two keepers the directory lists first.
class JobsWithSeed : public Jobs, public testing::WithParamInterface<uint64_t> {
 protected:
  JobsWithSeed() : Jobs(GetParam()) {}
};

TEST_P(JobsWithSeed, StayFinishedWhileAKeeperThatWasCutOffRerunsThem) {
  ASSERT_FALSE(submit_job({2s}));
  const std::vector<TaskNode*> keepers = list_keepers();
  ASSERT_EQ(keepers.size(), 2);
  network_.partition_pair(keepers[0]->get_id(), keepers[1]->get_id());
  for (int index = 0; get_job(JobQuery::kResult).state != JobState::kReturned; ++index)
    ASSERT_LT(index, 10);
  for (int index = 0; index < 30; ++index) {
    ASSERT_EQ(get_job(JobQuery::kLog).state, JobState::kReturned);
    network_.run_for(100ms);
  }
}

TEST_P(JobsWithSeed, LeaveADrainingKeeperThatWasReplacedDuringAPause) {
  ASSERT_FALSE(submit_job({}));
  TaskNode& keeper = *list_keepers().at(GetParam() % 2);
  network_.pause_node(keeper.node);
  network_.run_for(10s);
  network_.resume_node(keeper.node);
  network_.run_for(10s);
  keeper.node.membership.set_draining(true);
  ASSERT_TRUE(network_.run_until([&] { return keeper.continue_drain(); }, 5s));
  EXPECT_GE(list_keepers().size(), 2);
  network_.stop_node(keeper.node);
  EXPECT_EQ(get_job().state, JobState::kReturned);
}

TEST_P(JobsWithSeed, ExistOnceSubmittedToAKeeperThatReachesNoRegistrar) {
  for (const TaskNode* server : std::span(cluster_.servers).subspan(1))
    network_.partition_pair(cluster_.servers[0]->get_id(), server->get_id());
  JobClient& client = cluster_.client->job_client;
  int answer_count = 0;
  const auto check_answer = [&](const JobClient::QueryResult& result) {
    const auto* failure = std::get_if<Failure>(&result);
    EXPECT_TRUE(failure == nullptr || failure->kind == FailureKind::kNodeDownUnknown)
        << failure->message;
    ++answer_count;
  };
  for (int index = 0; index < 50; ++index) {
    const std::string name = std::to_string(index);
    client.submit_job({.name = name, .value = TaskScript().encode()},
                      [&, name](const auto& failure) {
                        if (!failure) client.query_job(name, JobQuery::kStatus, check_answer);
                      });
  }
  network_.run_for(30s);
  EXPECT_EQ(answer_count, 50);
}

INSTANTIATE_TEST_SUITE_P(, JobsWithSeed, testing::Range<uint64_t>(1, 9));

TEST_F(Jobs, AreDroppedOnlyByTheirUserAndOnlyOnceFinished) {
  ASSERT_FALSE(submit_job({2s}));
  EXPECT_EQ(drop_job().value().message, "job nightly is running; wait for it, or cancel it first");
  network_.run_for(3s);
  EXPECT_EQ(drop_job("other").value().kind, FailureKind::kInvalidName);
  EXPECT_EQ(list_keepers().size(), 2);
  EXPECT_FALSE(drop_job());
  EXPECT_TRUE(list_keepers().empty());
  EXPECT_EQ(drop_job().value().message, "job nightly was dropped");
  EXPECT_EQ(submit_job({}).value().kind, FailureKind::kInvalidName);
}

TEST_F(Jobs, AreFreedByAKeeperThatMissedTheDrop) {
  ASSERT_FALSE(submit_job({}));
  network_.isolate_node(get_runner().get_id());
  network_.run_for(10s);
  EXPECT_FALSE(drop_job());
  EXPECT_EQ(list_keepers().size(), 1);
  network_.heal_partitions();
  network_.run_for(30s);
  EXPECT_TRUE(list_keepers().empty());
}

TEST_F(Jobs, CauseTheirEffectOnceInAPartitionOfAnyLength) {
  ASSERT_FALSE(submit_job({.time_before_effect = 60s, .has_effect = 1}));
  network_.isolate_node(get_runner().get_id());
  network_.run_for(10min);
  EXPECT_EQ(cluster_.effect_counts[""], 1);
}

TEST_F(Jobs, StopWhenCancelled) {
  ASSERT_FALSE(submit_job({.time_before_effect = 2s, .has_effect = 1}));
  EXPECT_EQ(get_job(JobQuery::kCancel).state, JobState::kCancelled);
  network_.run_for(5s);
  EXPECT_TRUE(cluster_.effect_counts.empty());
}

TEST_F(Jobs, AreRemovedFromAKeeperThatTheCallerOfADropCannotReach) {
  ASSERT_FALSE(submit_job({}));
  const std::vector<TaskNode*> keepers = list_keepers();
  TaskNode& caller = cluster_.add_server();
  ASSERT_TRUE(network_.run_until_converged());
  network_.partition_pair(caller.get_id(), keepers[0]->get_id());
  caller.node.endpoint.watch_peer(keepers[0]->get_id());
  network_.run_for(40s);
  ASSERT_FALSE(cluster_.wait_for_result<std::optional<Failure>>(
      [&](auto on_done) { caller.job_client.drop_job("nightly", "", on_done); }));
  network_.run_for(5s);
  EXPECT_TRUE(list_keepers().empty());
}

TEST_F(Jobs, AnswerAQueryThatWaitsDuringManyConsecutiveDrains) {
  ASSERT_FALSE(submit_job({60s}));
  const auto result = cluster_.wait_for_result<JobClient::QueryResult>([&](auto on_done) {
    cluster_.client->job_client.query_job("nightly", JobQuery::kResult, on_done);
    for (int drain_count = 0; drain_count < 10; ++drain_count) {
      TaskNode& runner = get_runner();
      runner.node.membership.set_draining(true);
      EXPECT_TRUE(network_.run_until([&] { return runner.continue_drain(); }));
      runner.node.membership.set_draining(false);
    }
  });
  EXPECT_TRUE(std::holds_alternative<JobRecord>(result));
}

TEST_F(Jobs, AreNotClaimedTwiceAfterSomeVotersOfTheFirstClaimExit) {
  ASSERT_FALSE(submit_job({.time_before_effect = 20s, .has_effect = 1}));
  const JobRecord job = get_job();
  std::vector<NodeId> voters = job.arbiters;
  for (TaskNode* keeper : list_keepers()) std::erase(voters, keeper->get_id());
  voters.resize(3);
  const Bytes vote = encode_fields(job.binding.hash, GlobalId{voters[2], 1});
  for (const NodeId voter : voters) {
    cluster_.client->node.requests.send_request(voter, "job.vote", vote, [](auto) {});
  }
  network_.run_for(1s);
  network_.stop_node(cluster_.get_node(voters[0]).node);
  network_.stop_node(cluster_.get_node(voters[1]).node);
  network_.run_for(5s);
  network_.isolate_node(voters[2]);
  network_.run_for(40s);
  network_.heal_partitions();
  network_.run_for(30s);
  EXPECT_EQ(cluster_.effect_counts[""], 0);
  EXPECT_EQ(get_job().state, JobState::kLost);
}

TEST_F(Jobs, StayOnAKeeperThatBecomesThePartnerAgainDuringItsReplacement) {
  ASSERT_FALSE(submit_job({60s}));
  TaskNode& runner = get_runner();
  const std::vector<TaskNode*> keepers = list_keepers();
  TaskNode& backup = *keepers.at(keepers[0] == &runner ? 1 : 0);
  std::vector<TaskNode*> candidates = cluster_.servers;
  for (TaskNode* keeper : keepers) std::erase(candidates, keeper);
  for (TaskNode* candidate : candidates) network_.pause_node(candidate->node);
  backup.node.membership.set_draining(true);
  network_.run_for(700ms);
  backup.node.membership.set_draining(false);
  network_.run_for(700ms);
  // The runner adopts the backup's record while the update of the replacement is in flight.
  const Bytes query = static_cast<char>(JobQuery::kCancel) + Bytes("nightly");
  cluster_.client->node.requests.send_request(backup.get_id(), "job.query", query, [](auto) {});
  network_.run_for(100ms);
  for (TaskNode* candidate : candidates) network_.resume_node(candidate->node);
  network_.run_for(5s);
  EXPECT_EQ(std::ranges::count(list_keepers(), &backup), 1);
}

TEST_F(Jobs, MoveOffADrainingNode) {
  ASSERT_FALSE(submit_job({5s}));
  TaskNode& runner = get_runner();
  runner.node.membership.set_draining(true);
  ASSERT_TRUE(network_.run_until([&] { return runner.continue_drain(); }, 2s));
  network_.stop_node(runner.node);
  network_.run_for(10s);
  EXPECT_EQ(get_job().state, JobState::kReturned);
}

}  // namespace
}  // namespace alate
