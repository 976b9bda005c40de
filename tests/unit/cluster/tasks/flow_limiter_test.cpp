#include "cluster/tasks/flow_limiter.h"

#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// The limiter admits three accounts, and accounts 1 to 3 of user 0 are admitted.
class FlowLimiterTest : public testing::Test {
 protected:
  FlowLimiterTest() {
    for (const uint64_t account : {1, 2, 3}) admitted_flows_.push_back(add_flow(account));
  }

  TaskFlowPtr add_flow(uint64_t account, size_t user = 0, size_t task_count = 10) {
    auto flow = std::make_shared<TaskFlow>(
        TaskFlow{.level = {account},
                 .serial = ++flow_count_,
                 .reports = ReportBuffer(false),
                 .service = std::make_shared<AttainedService>(user_totals_.at(user)),
                 .route_count = task_count,
                 .upstream_queue_time = upstream_queue_time_});
    limiter_.add_flow(flow);
    return flow;
  }

  /// Ends the oldest admitted flow, and returns the account that is admitted last.
  uint64_t finish_flow() {
    limiter_.remove_flow(*admitted_flows_.front());
    admitted_flows_.pop_front();
    cluster_.network.run_for(1ms);
    return admitted_flows_.back()->level.account;
  }

  TaskCluster cluster_{1};
  bool is_saturated_ = true;
  Duration upstream_queue_time_{};
  uint64_t flow_count_ = 0;
  std::deque<TaskFlowPtr> admitted_flows_;
  std::vector<std::shared_ptr<AttainedService::UserTotal>> user_totals_{
      std::make_shared<AttainedService::UserTotal>(),
      std::make_shared<AttainedService::UserTotal>()};
  FlowLimiter limiter_{cluster_.servers[0]->node.endpoint,
                       {[] { return 3; }, [this] { return is_saturated_; },
                        [this](const TaskFlowPtr& flow) { admitted_flows_.push_back(flow); }}};
};

TEST_F(FlowLimiterTest, AdmitsTheNewestTicketsAndPeriodicallyTheOldest) {
  std::vector<TaskFlowPtr> flows;
  for (uint64_t account = 4; account < 10; ++account)
    EXPECT_TRUE(flows.emplace_back(add_flow(account))->is_held);
  for (const uint64_t expected : {4, 9, 8, 7, 5, 6}) EXPECT_EQ(finish_flow(), expected);
}

TEST_F(FlowLimiterTest, DoesNotHoldAnotherUserOrASingleTask) {
  EXPECT_TRUE(add_flow(4)->is_held);
  EXPECT_FALSE(add_flow(5, 1)->is_held);
  EXPECT_FALSE(add_flow(6, 0, 1)->is_held);
  EXPECT_TRUE(add_flow(6, 0, 1)->is_held);
}

TEST_F(FlowLimiterTest, ExpiresTicketsThatDoNotFinish) {
  const TaskFlowPtr flow = add_flow(4);
  cluster_.network.run_for(900ms);
  EXPECT_TRUE(flow->is_held);
  cluster_.network.run_for(200ms);
  EXPECT_FALSE(flow->is_held);
}

TEST_F(FlowLimiterTest, ExpiresOneTicketPerSecondUnderOverload) {
  const TaskFlowPtr first = add_flow(4);
  const TaskFlowPtr second = add_flow(5);
  cluster_.network.run_for(1900ms);
  EXPECT_NE(first->is_held, second->is_held);
  cluster_.network.run_for(200ms);
  EXPECT_FALSE(first->is_held || second->is_held);
}

TEST_F(FlowLimiterTest, AdmitsFewOverdueTicketsAndNewOnesBesideThem) {
  std::vector<TaskFlowPtr> backlog;
  upstream_queue_time_ = 1s;
  for (uint64_t account = 4; account < 10; ++account) backlog.push_back(add_flow(account));
  for (int count = 0; count < 3; ++count) finish_flow();
  EXPECT_EQ(std::ranges::count(backlog, false, &TaskFlow::is_held), 2);
  upstream_queue_time_ = {};
  for (uint64_t account = 10; account < 13; ++account) EXPECT_FALSE(add_flow(account)->is_held);
  EXPECT_TRUE(add_flow(13)->is_held);
  cluster_.network.run_for(12s);
  EXPECT_EQ(std::ranges::count(backlog, true, &TaskFlow::is_held), 0);
}

TEST_F(FlowLimiterTest, HoldsAFurtherJobOfAnAdmittedAccountOnlyUnderOverload) {
  cluster_.network.run_for(60ms);
  is_saturated_ = false;
  EXPECT_FALSE(add_flow(1)->is_held);
  is_saturated_ = true;
  EXPECT_TRUE(add_flow(2)->is_held);
}

TEST_F(FlowLimiterTest, DoesNotCountSleepingTasksOrBatchWork) {
  admitted_flows_.back()->service->add_time(10s);
  EXPECT_FALSE(add_flow(4)->is_held);
  is_saturated_ = false;
  cluster_.network.run_for(150ms);
  EXPECT_FALSE(add_flow(5)->is_held);
}

TEST_F(FlowLimiterTest, RelayCompletesOrCancelsHeldMaps) {
  std::vector<TaskGroupPtr> groups(40);
  for (size_t index = 0; index < groups.size(); ++index) {
    groups[index] = std::make_shared<TaskGroup>();
    groups[index]->context = Bytes(index, '@');
    cluster_.submit_tasks({50ms}, 2, "", groups[index]);
  }
  cluster_.network.run_for(20ms);
  cluster_.client->dispatcher.cancel_group(groups.back());
  groups.pop_back();
  for (const TaskGroupPtr& group : groups) expect_success(cluster_, group);
  cluster_.network.run_for(1s);
  EXPECT_EQ(cluster_.servers[0]->started_count, 2 * groups.size());
  EXPECT_LT(cluster_.servers[0]->max_running_count, groups.size());
  EXPECT_EQ(cluster_.servers[0]->relay.get_entry_count(), 0);
}

}  // namespace
}  // namespace alate
