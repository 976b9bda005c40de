#include "cluster/migration/migration_frames.h"
#include "unit/cluster/simulation/scripted_scenario.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using MigrationScenario = ScriptedScenario;

/// One message arrives while the receiver is away, and the next after it has returned.
TEST_F(MigrationScenario, OrderHoldsWhenTheReceiverReturns) {
  const GlobalId sender = create_process(get_server(0));
  const GlobalId receiver = create_process(get_server(1));
  network_.stall_link(get_server(1), get_server(0), 1s);
  for (const size_t destination : {2, 1}) {
    migrate_process(receiver, get_server(destination));
    send_message(sender, receiver);
    network_.run_for(10ms);
  }
}

/// A sender migrates before it is told of a loss, and sends again.
TEST_F(MigrationScenario, LossMarksMoveWithTheSender) {
  const GlobalId sender = create_process(first_client_);
  const GlobalId receiver = create_process(second_client_);
  network_.block_link(first_client_, second_client_);
  send_message(sender, receiver);
  network_.run_for(5s);
  migrate_process(sender, get_server(0));
  send_message(sender, receiver);
}

/// A message that was reported lost arrives after one that its sender sent from a new node.
TEST_F(MigrationScenario, DelayedMessageIsFenced) {
  const GlobalId sender = create_process(first_client_);
  const GlobalId receiver = create_process(second_client_);
  network_.stall_link(first_client_, second_client_, 8s);
  send_message(sender, receiver);
  simulation_.run_receivers(5s);
  migrate_process(sender, get_server(0));
  send_message(sender, receiver);
}

/// The state of an aborted attempt arrives between the state and the commit of a later one.
TEST_F(MigrationScenario, StateOfAnAbortedAttemptIsIgnored) {
  const GlobalId pid = create_process(first_client_);
  network_.stall_link(first_client_, second_client_, 5500ms);
  start_migration(pid, second_client_);
  network_.run_for(5s);
  migrate_process(pid, get_server(0));
  prepare_migration(pid, second_client_);
  network_.stall_link(get_server(0), second_client_, 1s);
}

TEST_F(MigrationScenario, ProcessSurvivesIsolationOfItsDestination) {
  prepare_migration(create_process(get_server(0)), get_server(1));
  network_.isolate_node(get_server(1));
  network_.run_for(10s);
  network_.heal_partitions();
}

TEST_F(MigrationScenario, CommitIsRelayedAroundAPartition) {
  prepare_migration(create_process(get_server(0)), get_server(1));
  network_.partition_pair(get_server(0), get_server(1));
}

/// The receiver migrates again sooner than a distant sender can follow a bounce.
TEST_F(MigrationScenario, SlowSenderReachesAMovingProcess) {
  const GlobalId sender = create_process(first_client_);
  const GlobalId receiver = create_process(get_server(0));
  for (size_t step = 0; step < 2000; ++step) {
    network_.stall_link(first_client_, get_server(step % 4), 50ms);
    start_migration(receiver, get_server(step % 4));
    if (step == 100) send_message(sender, receiver);
    network_.run_for(1ms);
  }
  EXPECT_EQ(world_.delivery_count, 1);
}

TEST_F(MigrationScenario, PidOutlivesItsHome) {
  const GlobalId receiver = create_process(get_server(0));
  migrate_process(receiver, get_server(1));
  network_.crash_node(get_node(get_server(0)).get_node());
  network_.run_for(6s);
  const GlobalId sender = create_process(first_client_);
  for (int attempt = 0; attempt < 2; ++attempt) {  // The first one blocks for the lookup.
    send_message(sender, receiver);
    network_.run_for(1s);
  }
  EXPECT_EQ(world_.delivery_count, 1);
}

TEST_F(MigrationScenario, RouteToACrashedClientIsReplaced) {
  const GlobalId sender = create_process(get_server(2));
  const GlobalId receiver = create_process(get_server(0));
  migrate_process(receiver, first_client_);
  send_message(sender, receiver);  // Its bounce stores the route to the client.
  network_.run_for(1s);
  migrate_process(receiver, get_server(1));
  network_.crash_node(get_node(first_client_).get_node());
  network_.run_for(6s);
  EXPECT_EQ(send_message(sender, receiver), SendResult::kBlocked) << "no lookup has started";
  network_.run_for(1s);
  send_message(sender, receiver);
  network_.run_for(1s);
  EXPECT_EQ(world_.delivery_count, 2);
}

TEST_F(MigrationScenario, SignalWithTheNewVersionStartsTheProcess) {
  const GlobalId pid = create_process(get_server(0));
  prepare_migration(pid, get_server(1));
  network_.block_link(get_server(0), get_server(1));
  network_.run_for(3ms);
  send_message(create_process(get_server(2)), pid);
  network_.run_for(10ms);
  network_.crash_node(get_node(get_server(0)).get_node());
  EXPECT_EQ(world_.delivery_count, 1);
}

TEST_F(MigrationScenario, AbortedVersionIsNeverUsed) {
  const GlobalId pid = create_process(get_server(0));
  network_.block_link(first_client_, get_server(0));
  prepare_migration(pid, first_client_);
  for (const size_t index : {1, 2, 3}) send_message(create_process(get_server(index)), pid);
  network_.run_for(5s);
  EXPECT_EQ(get_node(first_client_).find_process(pid), nullptr);
  EXPECT_EQ(world_.delivery_count, 3);
}

TEST_F(MigrationScenario, DrainWaitsUntilTheCommitIsAcknowledged) {
  const GlobalId pid = create_process(get_server(0));
  prepare_migration(pid, get_server(1));
  network_.isolate_node(get_server(1));
  simulation_.drain_and_stop_node(get_node(get_server(0)), [] {});
  network_.run_for(2s);
  network_.heal_partitions();
  network_.run_for(2s);
  EXPECT_TRUE(get_node(get_server(0)).get_node().is_crashed);
  EXPECT_TRUE(world_.is_running(pid));
}

TEST_F(MigrationScenario, FailureTimeoutDoesNotRestartWithTheWatcher) {
  const GlobalId watcher = create_process(get_server(0));
  start_monitor(watcher, create_process(first_client_));
  network_.run_for(1s);
  network_.crash_node(get_node(first_client_).get_node());
  network_.run_for(2500ms);
  migrate_process(watcher, get_server(1));
  network_.run_for(2400ms);
  EXPECT_TRUE(get_process(watcher).watches.empty());
}

TEST_F(MigrationScenario, FailureTimeoutThatExpiresDuringTheTransferDoesNotRestart) {
  world_.dependency_probability = 1;  // Some of the snapshots then wait for a transfer.
  std::vector<NodeId> clients(10);
  for (NodeId& client : clients) client = simulation_.add_client();
  network_.run_for(1s);
  std::vector<GlobalId> watchers;
  for (const NodeId client : clients) {
    watchers.push_back(create_process(get_server(0)));
    start_monitor(watchers.back(), create_process(client));
  }
  network_.run_for(1s);
  for (const NodeId client : clients) network_.crash_node(get_node(client).get_node());
  network_.run_for(2500ms);
  network_.stall_link(get_server(0), get_server(1), 1300ms);
  for (const GlobalId watcher : watchers) start_migration(watcher, get_server(1));
  network_.run_for(2490ms);
  EXPECT_EQ(world_.node_down_count, watchers.size());
}

TEST_F(MigrationScenario, ConstantMigrationDoesNotPostponeAFailureReport) {
  for (int count = 0; count < 8; ++count) simulation_.add_server();
  const GlobalId watcher = create_process(get_server(0));
  start_monitor(watcher, create_process(first_client_));
  network_.run_for(1s);
  network_.crash_node(get_node(first_client_).get_node());
  for (size_t step = 0; step < 16; ++step) {
    start_migration(watcher, get_server(6 + step % 8));
    network_.run_for(310ms);
  }
  EXPECT_EQ(world_.node_down_count, 1);
}

TEST_F(MigrationScenario, HomeKeepsAnUnusedRoute) {
  const GlobalId pid = create_process(get_server(0));
  migrate_process(pid, get_server(1));
  network_.run_for(5min);
  send_message(create_process(first_client_), pid);
  network_.run_for(1s);
  EXPECT_EQ(world_.delivery_count, 1);
}

TEST_F(MigrationScenario, PinOfACrashedSenderExpires) {
  const GlobalId pid = create_process(get_server(0));
  SimulatedNode& sender = network_.add_client();
  network_.run_for(1s);
  sender.endpoint.send_frame(get_server(0), ServiceId::kPins,
                             PinFrames::encode(PinRequestFrame{{pid}, sender.get_id()}));
  network_.run_for(1ms);
  network_.crash_node(sender);
  network_.run_for(10ms);
  migrate_process(pid, get_server(1));
  EXPECT_EQ(world_.last_nodes[pid], get_server(0));
  network_.run_for(1s);
  EXPECT_EQ(world_.last_nodes[pid], get_server(1));
}

TEST_F(MigrationScenario, WatchThatFailsBeforeTheCommitIsReportedAtTheDestination) {
  const GlobalId watcher = create_process(first_client_);
  start_monitor(watcher, create_process(get_server(0)));
  network_.run_for(1s);
  network_.partition_pair(first_client_, get_server(0));
  network_.partition_pair(second_client_, get_server(0));
  network_.run_for(2s);
  network_.stall_link(second_client_, first_client_, 2s);  // Delays the commit past the timeout.
  ASSERT_TRUE(start_migration(watcher, second_client_));
  ASSERT_TRUE(network_.run_until([&] { return world_.last_nodes[watcher] == second_client_; }));
  network_.run_for(100ms);
  EXPECT_TRUE(get_process(watcher).watches.empty());
  network_.heal_partitions();
}

TEST_F(MigrationScenario, WatchWaitsForTheConfirmationOfAStalledFormerNode) {
  const GlobalId watcher = create_process(get_server(2));
  const GlobalId target = create_process(get_server(0));
  start_monitor(watcher, target);
  network_.run_for(1s);
  network_.block_link(get_server(0), get_server(2));  // The kMoved must be retransmitted.
  migrate_process(target, get_server(1));
  const Route route = get_node(get_server(1)).get_signal_service().get_route(target);
  ASSERT_EQ(route.node, get_server(1));
  get_node(get_server(2)).get_signal_service().get_resolver().update_route(target, route);
  SimulatedNode& former_node = get_node(get_server(0)).get_node();
  network_.stall_node(former_node);
  network_.heal_partitions();
  network_.run_for(6s);
  network_.resume_node(former_node);
  network_.run_for(6s);
  EXPECT_EQ(get_process(watcher).watches.size(), 1);
}

TEST_F(MigrationScenario, LateArrivalAtALeavingNodeStaysReachable) {
  const GlobalId sender = create_process(get_server(0));
  const GlobalId receiver = create_process(get_server(1));
  Membership& membership = get_node(get_server(2)).get_node().membership;
  prepare_migration(receiver, get_server(2));
  membership.set_draining(true);
  network_.run_for(1s);
  ASSERT_EQ(world_.last_nodes[receiver], get_server(2));
  send_message(sender, receiver);
  network_.run_for(1s);
  membership.leave_cluster();
  const Membership& view = get_node(get_server(0)).get_node().membership;
  ASSERT_TRUE(network_.run_until([&] { return view.is_down(get_server(2)); }));
  for (int attempt = 0; attempt < 2; ++attempt) {  // The first one blocks for the lookup.
    EXPECT_NE(send_message(sender, receiver), SendResult::kNodeDown);
    network_.run_for(50ms);
  }
  migrate_process(receiver, get_server(3));
  EXPECT_EQ(send_message(sender, receiver), SendResult::kSent);
  network_.run_for(5s);
  EXPECT_EQ(world_.node_down_count, 0);
}

}  // namespace
}  // namespace alate
