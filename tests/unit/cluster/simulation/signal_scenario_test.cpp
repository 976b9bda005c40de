#include "unit/cluster/simulation/scripted_scenario.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using SignalScenario = ScriptedScenario;

/// The packet that carries a message arrives after the end of its epoch has been confirmed.
TEST_F(SignalScenario, PacketOfAnEndedEpochIsDropped) {
  const GlobalId sender = create_process(first_client_);
  const GlobalId receiver = create_process(second_client_);
  network_.delay_next_packet(6s);
  send_message(sender, receiver);
  network_.block_link(first_client_, second_client_);
  simulation_.run_receivers(5s);
  network_.heal_partitions();
  network_.run_for(1010ms);
  send_message(sender, receiver);
}

/// Packets keep arriving, but through a queue that grows without bound.
TEST_F(SignalScenario, GrowingDelayIsReportedWithinFiveSeconds) {
  const GlobalId target = create_process(second_client_);
  start_monitor(create_process(first_client_), target);
  for (Duration elapsed{}; elapsed < 6s; elapsed += 10ms) {
    network_.stall_link(second_client_, first_client_, 3 * elapsed);
    network_.run_for(10ms);
  }
  simulation_.check_failure_reports(second_client_);
}

TEST_F(SignalScenario, DownThatMeetsALossMarkBecomesNodeDown) {
  const GlobalId sender = create_process(first_client_);
  const GlobalId watcher = create_process(second_client_);
  network_.block_link(first_client_, second_client_);
  send_message(sender, watcher);
  network_.run_for(kRedeliveryTimeout + 30s);
  network_.heal_partitions();
  network_.run_for(5s);
  start_monitor(watcher, sender);
  network_.run_for(1s);
  get_node(first_client_).exit_process(get_process(sender));
  network_.run_for(1s);
  EXPECT_EQ(world_.delivery_count, 0);
  EXPECT_TRUE(get_process(watcher).watches.empty());
  EXPECT_FALSE(world_.reported_exits.contains(sender)) << "a normal down hides the lost message";
}

TEST_F(SignalScenario, DownAfterARedeliveryKeepsItsReason) {
  const GlobalId sender = create_process(first_client_);
  const GlobalId watcher = create_process(second_client_);
  network_.block_link(first_client_, second_client_);
  send_message(sender, watcher);
  network_.run_for(5s);
  network_.heal_partitions();
  network_.run_for(1s);
  start_monitor(watcher, sender);
  network_.run_for(1s);
  get_node(first_client_).exit_process(get_process(sender));
  network_.run_for(1s);
  EXPECT_EQ(world_.delivery_count, 1);
  EXPECT_TRUE(world_.reported_exits.contains(sender));
}

TEST_F(SignalScenario, HeldMessageFailsWithAnEarlierLostOne) {
  const GlobalId sender = create_process(first_client_);
  const GlobalId receiver = create_process(get_server(0));
  network_.partition_pair(first_client_, get_server(0));
  send_message(sender, receiver);
  send_message(sender, receiver, {{}, {{get_node(first_client_).get_memory().draw_blob(1)}}});
  migrate_process(receiver, get_server(1));
  network_.run_for(10s);
  EXPECT_EQ(world_.delivery_count, 0);
}

TEST_F(SignalScenario, RefusedSmallBlobFailsOnlyTheMessagesOfItsPair) {
  ModelNode& client = get_node(first_client_);
  const GlobalId sender = create_process(first_client_);
  const GlobalId receiver = create_process(get_server(0));
  get_node(get_server(0)).get_memory().small_blob_admission = BlobStore::Admission::kRefuse;
  send_message(sender, receiver);
  send_message(sender, receiver, {{}, {{client.get_memory().draw_blob(0)}}});
  send_message(sender, receiver);
  send_message(create_process(first_client_), receiver);
  network_.run_for(1s);
  EXPECT_EQ(world_.delivery_count, 2);
  EXPECT_EQ(send_message(sender, receiver), SendResult::kRefused);
  EXPECT_EQ(send_message(sender, receiver), SendResult::kSent);
  network_.run_for(1s);
  EXPECT_EQ(world_.delivery_count, 3);
  EXPECT_EQ(client.get_node().endpoint.get_epoch(get_server(0)), 0);
}

TEST_F(SignalScenario, TransferDelaysNoOtherTarget) {
  const GlobalId sender = create_process(get_server(0));
  const BlobPtr segment = get_node(get_server(0)).get_memory().draw_blob(1 << 20);
  send_message(sender, create_process(get_server(1)), {{}, {{segment}}});
  send_message(sender, create_process(get_server(1)));
  network_.run_for(3ms);
  EXPECT_EQ(world_.delivery_count, 1);
}

TEST_F(SignalScenario, FullChannelSuspendsTheSender) {
  const GlobalId sender = create_process(get_server(0));
  const GlobalId receiver = create_process(get_server(1));
  send_message(sender, receiver, {Bytes(2 << 20, 'x')});
  EXPECT_EQ(send_message(sender, receiver), SendResult::kBlocked);
}

TEST_F(SignalScenario, FullHoldSuspendsTheSender) {
  const GlobalId sender = create_process(get_server(0));
  const GlobalId receiver = create_process(get_server(1));
  const BlobPtr segment = get_node(get_server(0)).get_memory().draw_blob(1);
  send_message(sender, receiver, {Bytes(2 << 20, 'x'), {{segment}}});
  EXPECT_EQ(send_message(sender, receiver), SendResult::kBlocked);
}

TEST_F(SignalScenario, MonitorOfALostSpawnFires) {
  ModelNode& node = get_node(get_server(0));
  ModelProcess& parent = node.create_process();
  node.spawn_child(parent, SignalKind::kSpawn, get_server(1));  // Blocks for the lease.
  network_.run_for(1s);
  network_.partition_pair(get_server(0), get_server(1));
  node.spawn_child(parent, SignalKind::kSpawn, get_server(1));
  const GlobalId child = world_.pids.back();
  const GlobalId watcher = create_process(get_server(2));
  start_monitor(watcher, child);
  network_.run_for(5s);
  EXPECT_TRUE(get_process(watcher).watches.empty());
  EXPECT_FALSE(world_.reported_exits.contains(child));
}

TEST_F(SignalScenario, ClientKeepsASuspectThatAnswersOneProbeLate) {
  const NodeId suspect = get_server(3);
  const GlobalId watcher = create_process(first_client_);
  start_monitor(watcher, create_process(suspect));
  for (const size_t index : {0, 1, 2}) network_.partition_pair(suspect, get_server(index));
  const Membership& membership = get_node(first_client_).get_node().membership;
  ASSERT_TRUE(network_.run_until(
      [&] { return membership.find_member(suspect)->state == MemberState::kSuspect; }));
  network_.run_for(500ms);
  network_.stall_link(suspect, first_client_, 2s);
  EXPECT_FALSE(network_.run_until([&] { return membership.is_down(suspect); }, 5s));
  EXPECT_EQ(get_process(watcher).watches.size(), 1);
}

TEST_F(SignalScenario, ClientWaitsLongerForAFirstAnswerWhileOtherSuspectsAnswer) {
  for (size_t first = 0; first < 4; ++first) {
    for (size_t second = 0; second < first; ++second)
      network_.partition_pair(get_server(first), get_server(second));
  }
  const Membership& membership = get_node(first_client_).get_node().membership;
  const NodeId suspect = get_server(3);
  ASSERT_TRUE(network_.run_until(
      [&] { return membership.find_member(suspect)->state == MemberState::kSuspect; }));
  network_.stall_link(suspect, first_client_, 2s);
  EXPECT_FALSE(network_.run_until([&] { return membership.is_down(suspect); }, 5s));
  network_.crash_node(get_node(suspect).get_node());
  // Its last refutation must first reach a server, which then needs a failure timeout.
  EXPECT_TRUE(network_.run_until([&] { return membership.is_down(suspect); }, 15s));
  network_.heal_partitions();
}

TEST_F(SignalScenario, GossipDoesNotBreakAWorkingChannel) {
  const GlobalId watcher = create_process(first_client_);
  start_monitor(watcher, create_process(get_server(0)));
  // Traffic in both directions proves continually that the channel works.
  for (const size_t index : {1, 2, 3}) network_.partition_pair(get_server(0), get_server(index));
  SimulatedNode& client = get_node(first_client_).get_node();
  for (int step = 0; step < 100; ++step) {
    client.endpoint.call_when_acknowledged(get_server(0), [](bool) {});
    client.endpoint.set_reported_down(get_server(0), true);
    network_.run_for(100ms);
  }
  EXPECT_FALSE(client.membership.is_down(get_server(0)));
  EXPECT_EQ(get_process(watcher).watches.size(), 1);
}

// No probe overrides a record that says that the server has left, so this gossip is accepted.
TEST_F(SignalScenario, AcceptedGossipDoesNotBreakAWorkingChannel) {
  const GlobalId watcher = create_process(first_client_);
  start_monitor(watcher, create_process(get_server(0)));
  network_.run_for(100ms);
  SimulatedNode& server = get_node(get_server(0)).get_node();
  server.membership.leave_cluster();
  SimulatedNode& client = get_node(first_client_).get_node();
  for (int step = 0; step < 100; ++step) {
    client.endpoint.call_when_acknowledged(get_server(0), [](bool) {});
    network_.run_for(100ms);
  }
  EXPECT_TRUE(client.membership.is_down(get_server(0)));
  EXPECT_EQ(get_process(watcher).watches.size(), 1);
  network_.stop_node(server);
}

TEST_F(SignalScenario, ServerThatJoinsInASplitReachesBothSides) {
  for (size_t index = 0; index < 4; ++index)
    network_.partition_pair(get_server(index / 2), get_server(2 + index % 2));
  network_.run_for(10s);
  simulation_.add_server();
  ModelNode& server = *simulation_.get_nodes().back();
  ASSERT_TRUE(network_.run_until(
      [&] { return server.get_node().membership.get_join_state() == JoinState::kJoined; }));
  for (const size_t index : {0, 3}) {
    ModelProcess& process = server.create_process();
    server.start_watch(process, SignalKind::kMigrate, process.pid, get_server(index));
  }
  network_.run_for(5s);
  EXPECT_EQ(world_.node_down_count, 0);
}

}  // namespace
}  // namespace alate
