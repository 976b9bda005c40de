#include "process/workers/run_queue.h"

#include <gtest/gtest.h>

#include <deque>

namespace alate {
namespace {

using namespace std::chrono_literals;

class RunQueueTest : public testing::Test {
 protected:
  RunQueueTest() { batch_.get_service().add_time(1s); }

  Account batch_{nullptr};
  Account interactive_{nullptr};
  RunQueue queue_;
  std::array<RunQueueNode, 4> nodes_;
};

TEST_F(RunQueueTest, ServesTheLeastServiceFirst) {
  queue_.push_node(nodes_[0], batch_, RunClass::kWoken);
  queue_.push_node(nodes_[1], interactive_, RunClass::kUnstarted);
  EXPECT_EQ(queue_.pop_node({}), &nodes_[1]);
  EXPECT_EQ(queue_.pop_node({}), &nodes_[0]);
  EXPECT_EQ(queue_.pop_node({}), nullptr);
}

TEST_F(RunQueueTest, ServesTheLeastServedUserAndThenItsLeastServedAccount) {
  const auto user_total = std::make_shared<AttainedService::UserTotal>();
  Account old_job(nullptr, false, user_total);
  Account new_job(nullptr, false, user_total);
  old_job.get_service().add_time(2s);
  queue_.push_node(nodes_[0], old_job, RunClass::kWoken);
  queue_.push_node(nodes_[1], new_job, RunClass::kWoken);
  queue_.push_node(nodes_[2], batch_, RunClass::kWoken);
  for (const int index : {2, 1, 0}) EXPECT_EQ(queue_.pop_node({}), &nodes_[index]);
}

TEST_F(RunQueueTest, ServesAnotherUserBeforeThousandsOfEarlierAndLaterJobs) {
  const auto user_total = std::make_shared<AttainedService::UserTotal>();
  std::deque<Account> jobs;
  std::vector<RunQueueNode> job_nodes(2000);
  interactive_.get_service().add_time(50ms);
  for (RunQueueNode& node : job_nodes) {
    jobs.emplace_back(nullptr, false, user_total).get_service().add_time(1ms);
    queue_.push_node(node, jobs.back(), RunClass::kWoken);
    if (jobs.size() == 1000) queue_.push_node(nodes_[0], interactive_, RunClass::kWoken);
  }
  EXPECT_EQ(queue_.pop_node({}), &nodes_[0]);
  for (size_t count = 0; count < jobs.size(); ++count) ASSERT_NE(queue_.pop_node({}), nullptr);
}

TEST_F(RunQueueTest, ServesThePreferredClassAndThenTheDefaultOrder) {
  queue_.push_node(nodes_[0], batch_, RunClass::kUnstarted);
  queue_.push_node(nodes_[1], batch_, RunClass::kUnstarted);
  queue_.push_node(nodes_[2], batch_, RunClass::kPreempted);
  queue_.push_node(nodes_[3], batch_, RunClass::kWoken);
  EXPECT_EQ(queue_.pop_node({.preferred_class = RunClass::kUnstarted}), &nodes_[0]);
  for (const int index : {3, 2, 1}) EXPECT_EQ(queue_.pop_node({}), &nodes_[index]);
}

TEST_F(RunQueueTest, ServesOnlyWokenProcessesAboveTheServiceLimit) {
  queue_.push_node(nodes_[0], batch_, RunClass::kPreempted);
  queue_.push_node(nodes_[1], batch_, RunClass::kWoken);
  const RunQueue::Policy policy{.preferred_class = RunClass::kPreempted, .service_limit = 10ms};
  EXPECT_EQ(queue_.pop_node(policy), &nodes_[1]);
  EXPECT_EQ(queue_.pop_node(policy), nullptr);
  EXPECT_EQ(queue_.get_size(), 1);
}

TEST_F(RunQueueTest, StealsHalfOfTheLeastServedAccount) {
  queue_.push_node(nodes_[0], batch_, RunClass::kWoken);
  queue_.push_node(nodes_[1], interactive_, RunClass::kUnstarted);
  queue_.push_node(nodes_[2], interactive_, RunClass::kUnstarted);
  RunQueue thief;
  for (const int index : {1, 2}) {
    ASSERT_TRUE(thief.steal_from(queue_, batch_.get_rank(), 10ms));
    EXPECT_EQ(thief.pop_node({}), &nodes_[index]);
  }
  EXPECT_FALSE(thief.steal_from(queue_, batch_.get_rank(), 10ms));
  EXPECT_EQ(queue_.pop_node({}), &nodes_[0]);
}

}  // namespace
}  // namespace alate
