#include "cluster/tasks/fence_service.h"

#include <gtest/gtest.h>

#include <deque>

#include "unit/cluster/simulated_network.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

const Fence kScopeFence{Fence::Kind::kEvaluation, {1, 2}};
const Fence kJobFence{.kind = Fence::Kind::kJob, .name = "eod"};

struct FakeHost final : FenceService::Host {
  explicit FakeHost(SimulatedNode& node) : service(node.endpoint, node.membership, *this) {}

  void add_fence(const Fence& fence) override { EXPECT_TRUE(fences.insert(fence).second); }
  void remove_fence(const Fence& fence) override { EXPECT_EQ(fences.erase(fence), 1); }

  std::set<Fence> fences;
  FenceService service;
};

class FenceServiceTest : public testing::Test {
 protected:
  void SetUp() override {
    for (SimulatedNode* server : servers_) server_hosts_.emplace_back(*server);
    ASSERT_TRUE(network_.run_until_converged());
    network_.run_for(2s);
  }

  void issue_on_client(const Fence& fence) {
    network_.run_on_node(client_, [&] { client_host_.service.issue_fence(fence); });
  }
  bool wait_for_fence(const FakeHost& host, const Fence& fence) {
    return network_.run_until([&] { return host.fences.contains(fence); });
  }

  SimulatedNetwork network_{1};
  std::vector<SimulatedNode*> servers_ = network_.add_servers(5);
  SimulatedNode& client_ = network_.add_client();
  std::deque<FakeHost> server_hosts_;
  FakeHost client_host_{client_};
};

TEST_F(FenceServiceTest, KillsOneScopeOnceAPartitionHeals) {
  network_.partition_pair(client_.get_id(), servers_[3]->get_id());
  issue_on_client(kScopeFence);
  network_.run_for(20s);
  network_.heal_partitions();
  EXPECT_TRUE(wait_for_fence(server_hosts_[3], kScopeFence));
  EXPECT_EQ(server_hosts_[3].fences.size(), 1);
}

// The server times out first, so the client never finds it unreachable.
TEST_F(FenceServiceTest, ResendsAFenceWhoseEpochTheServerEnded) {
  SimulatedNode& server = *servers_[3];
  network_.run_on_node(server, [&] { server.endpoint.watch_peer(client_.get_id()); });
  network_.run_for(2s);
  network_.block_link(client_.get_id(), server.get_id());
  issue_on_client(kScopeFence);
  network_.run_for(100ms);
  network_.pause_node(client_);
  ASSERT_TRUE(network_.run_until([&] { return server.endpoint.is_unreachable(client_.get_id()); }));
  network_.run_for(1s);
  network_.heal_partitions();
  network_.resume_node(client_);
  EXPECT_TRUE(wait_for_fence(server_hosts_[3], kScopeFence));
}

TEST_F(FenceServiceTest, ReachesAServerThatWasDownForLongerThanTheAbandonmentTimeout) {
  network_.isolate_node(servers_[3]->get_id());
  network_.run_for(20s);
  issue_on_client(kScopeFence);
  network_.run_for(6min);
  network_.heal_partitions();
  network_.run_for(1min);
  EXPECT_TRUE(server_hosts_[3].fences.contains(kScopeFence));
}

TEST_F(FenceServiceTest, ServersSpreadTheFenceOfAJobAfterItsIssuerHasExited) {
  network_.isolate_node(servers_[3]->get_id());
  issue_on_client(kJobFence);
  network_.run_for(1s);
  network_.stop_node(client_);
  network_.run_for(20s);
  network_.heal_partitions();
  EXPECT_TRUE(wait_for_fence(server_hosts_[3], kJobFence));
}

TEST_F(FenceServiceTest, ForwardsAFenceToAClientOnWhichItHasStartedAProcess) {
  server_hosts_[1].service.record_process_destination(client_.get_id());
  network_.run_on_node(
      client_, [&] { client_.endpoint.send_frame(servers_[1]->get_id(), ServiceId::kFences, {}); });
  network_.run_on_node(*servers_[0], [&] { server_hosts_[0].service.issue_fence(kScopeFence); });
  EXPECT_TRUE(wait_for_fence(client_host_, kScopeFence));
}

TEST_F(FenceServiceTest, KeepsOnlyTheLatestFences) {
  constexpr uint64_t kFenceCount = 20000;
  for (uint64_t serial = 1; serial <= kFenceCount; ++serial) issue_on_client({.id = {1, serial}});
  EXPECT_TRUE(wait_for_fence(server_hosts_[0], {.id = {1, kFenceCount}}));
  EXPECT_LT(server_hosts_[0].fences.size(), kFenceCount);
}

}  // namespace
}  // namespace alate
