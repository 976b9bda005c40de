// The tasks of a map whose caller, on a server, is unreachable for kAbandonmentTimeout.
#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr size_t kTaskCount = 30;
constexpr Duration kTaskDuration = kAbandonmentTimeout + 40s;

class LostCallerTest : public testing::Test {
 protected:
  /// Returns once every task has caused its effect.
  TaskGroupPtr start_map(bool is_idempotent) {
    const auto group = std::make_shared<TaskGroup>();
    group->ends_with_caller = true;
    group->is_idempotent = is_idempotent;
    group->procedure = TaskScript{.has_effect = 1, .time_after_effect = kTaskDuration}.encode();
    for (size_t index = 0; index < kTaskCount; ++index)
      group->add_task({std::to_string(index)}, "");
    caller_.dispatcher.submit_group(group);
    EXPECT_TRUE(
        cluster_.network.run_until([&] { return cluster_.effect_counts.size() == kTaskCount; }));
    EXPECT_GT(executor_.running_count, 0);
    return group;
  }

  TaskCluster cluster_{3};
  TaskNode& caller_ = *cluster_.servers[0];
  TaskNode& executor_ = *cluster_.servers[1];
};

// The kill of the lost attempts must not spread to their reruns after the partition.
TEST_F(LostCallerTest, IdempotentMapFinishesAfterALongPartitionAndNoRerunIsKilled) {
  const TaskGroupPtr group = start_map(/*is_idempotent=*/true);
  const size_t running_count = executor_.running_count;
  cluster_.network.isolate_node(executor_.get_id());
  cluster_.network.run_for(kAbandonmentTimeout + 20s);
  ASSERT_TRUE(executor_.node.endpoint.is_abandoned(caller_.get_id()));
  ASSERT_FALSE(group->is_done);
  cluster_.network.heal_partitions();
  expect_success(cluster_, group);
  for (const TaskNode* server : cluster_.servers)
    EXPECT_EQ(server->killed_member_count, server == &executor_ ? running_count : 0);
}

TEST_F(LostCallerTest, OtherTasksAreKilledOnlyOnceTheCallerIsAbandoned) {
  start_map(/*is_idempotent=*/false);
  const size_t running_count = executor_.running_count;
  cluster_.network.isolate_node(executor_.get_id());
  cluster_.network.run_for(kAbandonmentTimeout - 20s);
  EXPECT_EQ(executor_.killed_member_count, 0);
  cluster_.network.run_for(40s);
  EXPECT_EQ(executor_.killed_member_count, running_count);
}

}  // namespace
}  // namespace alate
