// A process that a task has spawned on another node asks for the task's claim.
#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

class RemoteClaimTest : public testing::Test {
 protected:
  /// After `delay` a task spawns a child, which causes an effect after `delay` again.
  TaskGroupPtr submit_parents(Duration delay, Duration lifetime) {
    const TaskScript script{.time_before_effect = delay,
                            .has_effect = 1,
                            .time_after_effect = lifetime,
                            .child_node = cluster_.servers[0]->get_id()};
    return cluster_.submit_tasks(script, kTaskCount);
  }

  void expect_one_effect_each(const TaskGroupPtr& group) {
    expect_success(cluster_, group);
    cluster_.network.run_for(10s);
    EXPECT_EQ(cluster_.effect_counts.size(), kTaskCount);
    for (const auto& [argument, count] : cluster_.effect_counts) EXPECT_EQ(count, 1) << argument;
  }

  static constexpr size_t kTaskCount = 12;
  TaskCluster cluster_{3};
};

TEST_F(RemoteClaimTest, ThatIsGrantedDuringASleepOfTheClientFailsNoTask) {
  cluster_.servers[0]->node.membership.set_draining(true);
  cluster_.network.run_for(2s);
  const TaskGroupPtr group = submit_parents(1s, 20s);
  cluster_.network.run_for(1500ms);
  cluster_.network.pause_node(cluster_.client->node);
  cluster_.network.run_for(8s);
  cluster_.network.resume_node(cluster_.client->node);
  expect_one_effect_each(group);
}

// The move of packed tasks and the drain of a relay abandon an attempt in the same way.
TEST_F(RemoteClaimTest, ThatPrecedesTheAdoptionFailsNoAbandonedTask) {
  cluster_.servers[0]->node.membership.set_draining(true);
  cluster_.network.run_for(2s);
  const TaskGroupPtr group = submit_parents(100ms, 2s);
  cluster_.network.run_for(50ms);
  for (TaskNode* server : {cluster_.servers[1], cluster_.servers[2]})
    cluster_.network.stall_link(server->get_id(), cluster_.client->get_id(), 300ms);
  ASSERT_TRUE(cluster_.network.run_until(
      [&] { return std::ranges::all_of(group->tasks, &Task::is_claimed); }, 250ms));
  AttemptSet ids(cluster_.client->get_id(), 1);
  for (size_t index = 0; index < kTaskCount; ++index) ids.add_serial(group->first_serial + index);
  cluster_.client->relay.forget_attempts(ids);
  expect_one_effect_each(group);
}

// The caller has no record of the attempt, as after the expiry of its cancellation.
TEST_F(RemoteClaimTest, OfAnAttemptThatHasNotWonIsRefused) {
  struct Processes final : AttemptProcesses {
    explicit Processes(std::string& text) : decision(text) {}
    void permit_effects() override { decision = "permitted"; }
    void kill_processes() override { decision = "killed"; }
    std::string& decision;
  };
  const TaskGroupPtr group = submit_parents(100ms, {});
  expect_one_effect_each(group);
  TaskNode& server = *cluster_.servers[1];
  std::string decision;
  const AttemptId id{{cluster_.client->get_id(), group->first_serial},
                     group->tasks[0].attempt_count + 1};
  server.executor.join_attempt(id, std::make_unique<Processes>(decision));
  server.executor.request_claim(id);
  cluster_.network.run_for(1s);
  EXPECT_EQ(decision, "killed");
}

// The child's node reaches the caller only a minute after the result.
TEST_F(RemoteClaimTest, OfAWinnerIsGrantedLate) {
  cluster_.servers[0]->node.membership.set_draining(true);
  cluster_.network.run_for(2s);
  cluster_.network.block_link(cluster_.servers[0]->get_id(), cluster_.client->get_id());
  const TaskGroupPtr group = submit_parents(100ms, {});
  expect_success(cluster_, group);
  cluster_.network.run_for(1min);
  EXPECT_TRUE(cluster_.effect_counts.empty());
  cluster_.network.heal_partitions();
  expect_one_effect_each(group);
}

}  // namespace
}  // namespace alate
