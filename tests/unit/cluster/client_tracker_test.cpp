#include "cluster/membership/client_tracker.h"

#include <gtest/gtest.h>

#include "unit/cluster/simulated_network.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// A node on which one client has processes in `scopes`.
struct FakeHost final : ClientTracker::Host {
  FakeHost(SimulatedNode& node, NodeId hosted_client)
      : client(hosted_client), tracker(node.endpoint, node.membership, *this) {}

  std::set<NodeId> list_hosted_clients() override {
    return scopes.empty() ? std::set<NodeId>() : std::set{client};
  }
  void kill_client(NodeId killed_client) override {
    if (killed_client == client) scopes.clear();
  }
  void kill_abandoned_processes(NodeId killed_client) override { kill_client(killed_client); }
  void handle_abandonment(NodeId server) override { abandoning_servers.push_back(server); }

  NodeId client;
  std::set<uint64_t> scopes = {1, 2};
  std::vector<NodeId> abandoning_servers;
  ClientTracker tracker;
};

class ClientTrackerTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(network_.run_until_converged());
    network_.run_for(2s);
  }

  SimulatedNetwork network_{1};
  std::vector<SimulatedNode*> servers_ = network_.add_servers(5);
  SimulatedNode& client_ = network_.add_client();
  FakeHost server_host_{*servers_[3], client_.get_id()};
  FakeHost client_host_{client_, client_.get_id()};
};

TEST_F(ClientTrackerTest, KillsTheProcessesOfAClientThatExits) {
  network_.stop_node(client_);
  EXPECT_TRUE(network_.run_until([&] { return server_host_.scopes.empty(); }, 1s));
}

TEST_F(ClientTrackerTest, KillsOnlyAfterFiveMinutesWithoutContact) {
  for (int partition_count = 0; partition_count < 2; ++partition_count) {
    network_.heal_partitions();
    network_.run_for(15s);
    network_.isolate_node(client_.get_id());
    network_.run_for(290s);
    EXPECT_EQ(server_host_.scopes.size(), 2);
  }
  network_.run_for(20s);
  EXPECT_TRUE(server_host_.scopes.empty());
}

TEST_F(ClientTrackerTest, TellsAReturningClientOnlyIfItsProcessesWereKilled) {
  for (const auto absence_duration : {200s, 320s}) {
    EXPECT_TRUE(client_host_.abandoning_servers.empty());
    network_.isolate_node(client_.get_id());
    network_.run_for(absence_duration);
    network_.heal_partitions();
    network_.run_for(60s);
  }
  EXPECT_EQ(client_host_.abandoning_servers, std::vector{servers_[3]->get_id()});
}

TEST_F(ClientTrackerTest, KillsTheProcessesOfAnExitingClientOnceAPartitionHeals) {
  network_.partition_pair(client_.get_id(), servers_[3]->get_id());
  network_.run_on_node(client_, [&] { client_host_.tracker.end_own_processes(); });
  network_.run_for(20s);
  network_.heal_partitions();
  EXPECT_TRUE(network_.run_until([&] { return server_host_.scopes.empty(); }));
}

}  // namespace
}  // namespace alate
