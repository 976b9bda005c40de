#include "cluster/membership/membership.h"

#include <gtest/gtest.h>

#include "cluster/frame_observer.h"
#include "cluster/membership/membership_frames.h"
#include "cluster/timing.h"
#include "unit/cluster/simulated_network.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

class MembershipTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(network_.run_until_converged(1s)); }
  void partition_halves() {
    for (size_t left = 0; left < 20; ++left) {
      for (size_t right = 20; right < 40; ++right) {
        network_.partition_pair(servers_[left]->get_id(), servers_[right]->get_id());
      }
    }
  }

  SimulatedNetwork network_{7};
  std::vector<SimulatedNode*> servers_ = network_.add_servers(40);
  SimulatedNode& client_ = network_.add_client();
};

TEST_F(MembershipTest, CrashedServerLeavesEveryListWithinFiveSeconds) {
  network_.run_for(2s);
  network_.crash_node(*servers_[5]);
  EXPECT_TRUE(network_.run_until_converged(5s));
  EXPECT_TRUE(client_.membership.is_down(servers_[5]->get_id()));
  EXPECT_EQ(client_.membership.get_name(servers_[5]->get_id()), "n5");
}

TEST_F(MembershipTest, ClientFollowsChangesAfterMostServersExit) {
  for (size_t index = 1; index < servers_.size(); ++index) {
    network_.stop_node(*servers_[index]);
    EXPECT_TRUE(network_.run_until_converged(6s));
  }
}

TEST_F(MembershipTest, ClientRemovesACrashedServerWhoseRefutationOnlyItReceived) {
  SimulatedNode& server = *servers_[5];
  const auto is_listed = [&] { return client_.membership.find_member(server.get_id())->is_live(); };
  network_.run_for(1s);
  for (const SimulatedNode* peer : servers_) network_.block_link(server.get_id(), peer->get_id());
  network_.pause_node(server);
  network_.run_for(10s);
  ASSERT_FALSE(is_listed());

  network_.resume_node(server);
  network_.run_on_node(server, [&] { server.membership.publish_self(); });
  server.endpoint.fence_epoch(client_.get_id(), server.endpoint.get_epoch(client_.get_id()));
  server.endpoint.call_when_acknowledged(client_.get_id(), [](bool) {});  // Sends the greeting.
  ASSERT_TRUE(network_.run_until(is_listed, 1s));
  network_.crash_node(server);
  EXPECT_TRUE(network_.run_until_converged(10s));
}

TEST_F(MembershipTest, RefusesLiveName) {
  SimulatedNode& duplicate = network_.add_node({.name = "n3", .address = "other:1"});
  network_.run_for(100ms);
  EXPECT_EQ(duplicate.membership.get_join_state(), JoinState::kRefused);
  EXPECT_EQ(client_.membership.find_member("n3")->id, servers_[3]->get_id());
}

TEST_F(MembershipTest, RefusesOneOfTwoConcurrentJoinsWithOneName) {
  SimulatedNode& first = network_.add_node({.name = "extra", .address = "first:1"});
  SimulatedNode& second = network_.add_node({.name = "extra", .address = "second:1"});
  network_.run_for(5s);
  EXPECT_NE(first.membership.get_join_state() == JoinState::kRefused,
            second.membership.get_join_state() == JoinState::kRefused);
}

TEST_F(MembershipTest, RestartAtTheSameAddressReplacesTheIncarnationAtOnce) {
  network_.run_for(1s);
  network_.crash_node(*servers_[3]);
  const SimulatedNode& restarted = network_.add_node({.name = "n3", .machine = "m3"});
  EXPECT_TRUE(network_.run_until_converged(200ms));
  EXPECT_EQ(client_.membership.find_member("n3")->id, restarted.get_id());
}

TEST_F(MembershipTest, PartitionOfPairsRemovesNoServer) {
  for (size_t index = 2; index < servers_.size(); ++index) {
    network_.partition_pair(servers_[1]->get_id(), servers_[index]->get_id());
    EXPECT_FALSE(
        network_.run_until([&] { return client_.membership.get_servers().size() != 40; }, 6s));
    network_.heal_partitions();
  }
}

TEST_F(MembershipTest, HalvesMergeAfterLongPartition) {
  partition_halves();
  network_.run_for(2min);
  EXPECT_EQ(servers_[0]->membership.get_servers().size(), 20);
  network_.heal_partitions();
  EXPECT_TRUE(network_.run_until_converged(5s));
}

TEST_F(MembershipTest, ClientThatReachesBothHalvesListsEveryServer) {
  partition_halves();
  EXPECT_FALSE(
      network_.run_until([&] { return client_.membership.get_servers().size() != 40; }, 20s));
}

TEST_F(MembershipTest, RejoiningServerDoesNotRemoveLiveServers) {
  network_.isolate_node(servers_[9]->get_id());
  network_.run_for(1min);
  network_.heal_partitions();
  EXPECT_FALSE(
      network_.run_until([&] { return client_.membership.get_servers().size() < 39; }, 5s));
  EXPECT_TRUE(network_.run_until_converged(1s));
}

TEST_F(MembershipTest, StalledSuspectStaysListedUntilItCrashes) {
  network_.stall_node(*servers_[5]);
  network_.isolate_node(servers_[9]->get_id());
  network_.run_for(1min);
  ASSERT_TRUE(servers_[9]->membership.is_down(servers_[5]->get_id()));
  network_.heal_partitions();
  const auto is_reported_down = [&] {
    return servers_[0]->membership.is_down(servers_[5]->get_id());
  };
  EXPECT_FALSE(network_.run_until(is_reported_down, 10s));
  network_.crash_node(*servers_[5]);
  EXPECT_TRUE(network_.run_until(is_reported_down, 5s));
}

TEST_F(MembershipTest, RejoiningServerExchangesDigestsWithFewOfItsPeers) {
  Endpoint& endpoint = servers_[9]->endpoint;
  for (const SimulatedNode* peer : network_.add_servers(160)) endpoint.watch_peer(peer->get_id());
  ASSERT_TRUE(network_.run_until_converged(2s));
  network_.isolate_node(endpoint.get_node_id());
  network_.run_for(20s);
  const uint64_t byte_count = endpoint.get_counters().sent_byte_count;
  network_.heal_partitions();
  EXPECT_TRUE(network_.run_until_converged(2s));
  constexpr size_t kDigestSize = 200 * 9;
  EXPECT_LT(endpoint.get_counters().sent_byte_count - byte_count, 100 * kDigestSize);
}

TEST_F(MembershipTest, DrainingFlagReachesClients) {
  servers_[7]->membership.set_draining(true);
  network_.run_for(100ms);
  EXPECT_TRUE(client_.membership.find_member("n7")->is_draining);
}

TEST_F(MembershipTest, ClientExitReachesEveryServer) {
  network_.run_for(1s);
  network_.stop_node(client_);
  network_.run_for(100ms);
  for (SimulatedNode* server : servers_) EXPECT_TRUE(server->endpoint.has_exited(client_.get_id()));
}

TEST_F(MembershipTest, ClientExitReachesAServerThatWasIsolated) {
  const Endpoint& endpoint = servers_[9]->endpoint;
  network_.isolate_node(endpoint.get_node_id());
  network_.stop_node(client_);
  network_.run_for(10s);
  network_.heal_partitions();
  EXPECT_TRUE(network_.run_until([&] { return endpoint.has_exited(client_.get_id()); }, 5s));
}

TEST_F(MembershipTest, IdleTrafficDoesNotGrowWithTheCluster) {
  network_.add_servers(260);
  ASSERT_TRUE(network_.run_until_converged(2s));
  network_.run_for(2s);
  const uint64_t packet_count = servers_[1]->endpoint.get_counters().sent_packet_count;
  network_.run_for(10s);
  EXPECT_LE(servers_[1]->endpoint.get_counters().sent_packet_count - packet_count, 130);
}

TEST_F(MembershipTest, ExitsOfManyClientsShareFrames) {
  constexpr size_t kClientCount = 100;
  network_.add_servers(160);
  std::vector<SimulatedNode*> clients(kClientCount);
  for (SimulatedNode*& client : clients) client = &network_.add_client();
  network_.run_for(3s);
  const Endpoint& endpoint = servers_[1]->endpoint;
  const uint64_t packet_count = endpoint.get_counters().sent_packet_count;
  for (SimulatedNode* client : clients) {
    network_.stop_node(*client);
    network_.run_for(1ms);
  }
  network_.run_for(200ms);
  for (SimulatedNode* client : clients) EXPECT_TRUE(endpoint.has_exited(client->get_id()));
  EXPECT_LT(endpoint.get_counters().sent_packet_count - packet_count, kClientCount);
}

TEST(Membership, DownRecordReachesAServerThatMissedItsFlood) {
  SimulatedNetwork network(1);
  SimulatedNode& former_server = *network.add_servers(1)[0];
  SimulatedNode& client = network.add_client();
  ASSERT_TRUE(network.run_until_converged(1s));
  network.crash_node(former_server);
  const SimulatedNode& first_server = *network.add_servers(1)[0];
  network.run_for(10s);

  // The client reports `former_server` while the admission of `late_server` is in transit.
  const SimulatedNode& late_server = *network.add_servers(1)[0];
  network.stall_link(first_server.get_id(), late_server.get_id(), 200ms);
  network.partition_pair(client.get_id(), late_server.get_id());
  network.run_for(50ms);
  client.membership.join_cluster(first_server.get_id());
  EXPECT_TRUE(network.run_until(
      [&] { return late_server.membership.is_down(former_server.get_id()); }, 5s));
}

TEST(Membership, ClientObtainsTheRefutationOfASuspicionThatNoServerReceived) {
  SimulatedNetwork network(1);
  SimulatedNode& leaving_server = *network.add_servers(1)[0];
  const Membership& client_membership = network.add_client().membership;
  const NodeId suspect = network.add_servers(1)[0]->get_id();
  ASSERT_TRUE(network.run_until_converged(1s));
  // The client still gets that server's updates, but does not resubscribe after its crash.
  leaving_server.membership.leave_cluster();
  network.run_for(1s);
  network.partition_pair(leaving_server.get_id(), suspect);
  ASSERT_TRUE(network.run_until(
      [&] { return client_membership.find_member(suspect)->state == MemberState::kSuspect; }));
  network.crash_node(leaving_server);
  EXPECT_TRUE(network.run_until_converged(5s));
}

TEST(Membership, MergesWithADownServerThatKnowsOnlyFormerServers) {
  SimulatedNetwork network(1);
  const std::vector<SimulatedNode*> servers = network.add_servers(2);
  ASSERT_TRUE(network.run_until_converged(1s));
  network.isolate_node(servers[1]->get_id());
  network.run_for(10s);
  // This excludes server 1 from the seeds of `successor`, and from the refutations of its join.
  servers[1]->is_crashed = true;
  const SimulatedNode& successor = *network.add_servers(1)[0];
  ASSERT_TRUE(
      network.run_until([&] { return successor.membership.is_down(servers[1]->get_id()); }, 1s));
  servers[1]->is_crashed = false;
  network.crash_node(*servers[0]);
  EXPECT_TRUE(network.run_until_converged(20s));
}

TEST(Membership, PeriodicProbeMergesWithADownServerThatWasNeverContacted) {
  SimulatedNetwork network(1);
  const std::vector<SimulatedNode*> servers = network.add_servers(2);
  ASSERT_TRUE(network.run_until_converged(1s));
  network.isolate_node(servers[1]->get_id());
  network.run_for(10s);
  // A merge, unlike a join, opens no channel to the servers that are down.
  SimulatedNode& successor = *network.add_servers(1)[0];
  network.run_on_node(successor, [&] {
    successor.membership.found_cluster();
    successor.membership.join_cluster(servers[0]->get_id());
  });
  ASSERT_TRUE(
      network.run_until([&] { return successor.membership.is_down(servers[1]->get_id()); }, 1s));
  network.crash_node(*servers[0]);
  EXPECT_TRUE(network.run_until_converged(20s));
}

TEST(MembershipTiming, AntiEntropyBacksOffWithinTheInjectedRange) {
  const Timing timing{.anti_entropy = {.min_delay = 2s, .max_delay = 8s}};
  SimulatedNetwork network(1, timing);
  const SimulatedNode& server = *network.add_servers(2).front();
  network.run_for(1s);
  std::vector<int64_t> checksum_seconds;
  const Instant start_time = server.endpoint.get_now();
  const auto previous = std::exchange(observe_frame, [&](const ObservedFrame& frame) {
    if (frame.source == server.get_id() && frame.service == ServiceId::kMembership &&
        frame.payload.front() == MembershipFrames::get_index<MemberChecksumFrame>())
      checksum_seconds.push_back(
          std::chrono::round<std::chrono::seconds>(server.endpoint.get_now() - start_time).count());
  });
  network.run_for(25s);
  observe_frame = previous;
  EXPECT_EQ(checksum_seconds, (std::vector<int64_t>{1, 5, 13, 21}));
}

}  // namespace
}  // namespace alate
