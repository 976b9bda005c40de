#include "cluster/tasks/claim_batcher.h"

#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

class ClaimBatcherTest : public testing::Test {
 protected:
  ClaimBatcherTest() {
    server_.start_delay = 1s;
    group_ = cluster_.submit_tasks({}, 100);
    cluster_.network.run_for(100ms);
  }

  void add_request(int number, uint64_t account, NodeId caller) {
    cluster_.network.run_on_node(server_.node, [=, this] {
      batcher_.add_request(account, caller, [=, this] { sent_numbers_.push_back(number); });
    });
  }

  TaskCluster cluster_{1};
  TaskNode& server_ = *cluster_.servers[0];
  const NodeId client_ = cluster_.client->get_id();
  TaskGroupPtr group_;
  ClaimBatcher batcher_{server_.node.endpoint, server_.executor.get_admission()};
  std::vector<int> sent_numbers_;
};

TEST_F(ClaimBatcherTest, DelaysOnlyTheRemoteRequestsOfAnAccountWithQueuedTasks) {
  add_request(1, 0, client_);
  add_request(2, 0, client_);
  add_request(3, 1, client_);
  add_request(4, 0, server_.get_id());
  EXPECT_EQ(sent_numbers_, std::vector({3, 4}));
  cluster_.network.run_for(ClaimBatcher::kMaxDelay + 1ms);
  EXPECT_EQ(sent_numbers_, std::vector({3, 4, 1, 2}));
}

TEST_F(ClaimBatcherTest, SendsAtOnceWhenTheLastTaskHasStarted) {
  server_.start_delay = {};
  expect_success(cluster_, group_);
  add_request(1, 0, client_);
  EXPECT_EQ(sent_numbers_, std::vector({1}));
}

}  // namespace
}  // namespace alate
