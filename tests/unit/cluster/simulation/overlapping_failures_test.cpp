// A failure report does not wait for two failure timeouts in sequence.

#include <gtest/gtest-spi.h>

#include "unit/cluster/simulation/scripted_scenario.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

class OverlappingFailures : public ScriptedScenario {
 protected:
  void crash_node(NodeId node) { network_.crash_node(get_node(node).get_node()); }
  bool wait_for_report(GlobalId watcher, Duration timeout) {
    return network_.run_until([&] { return get_process(watcher).watches.empty(); }, timeout);
  }
  /// Returns a process on the third client. The node of `watcher` holds the signals for it until
  /// the second client, which it has left and which has just crashed, times out.
  GlobalId create_settling_target(GlobalId watcher) {
    network_.run_for(1s);
    const GlobalId target = create_process(second_client_);
    migrate_process(target, third_client_);
    crash_node(second_client_);
    send_message(create_process(watcher.node), target);
    send_message(target, watcher);  // Carries the new route.
    network_.run_for(50ms);
    return target;
  }

  const NodeId third_client_ = simulation_.add_client();
};

TEST_F(OverlappingFailures, FailureTimeoutRunsWhileTheWatcherAwaitsItsCommit) {
  const GlobalId watcher = create_process(get_server(0));
  start_monitor(watcher, create_process(first_client_));
  network_.run_for(1s);
  prepare_migration(watcher, third_client_);
  for (size_t index = 0; index < 4; ++index)
    network_.stall_link(get_server(index), third_client_, 2600ms);
  crash_node(first_client_);
  network_.run_for(5s);
  EXPECT_TRUE(get_process(watcher).watches.empty());
}

TEST_F(OverlappingFailures, HeldMonitorFailsWithinFiveSecondsIfTheRegistrarsCrashToo) {
  const GlobalId watcher = create_process(first_client_);
  const GlobalId target = create_process(get_server(0));
  network_.stall_link(get_server(1), get_server(0), 1s);
  prepare_migration(target, get_server(1));
  start_monitor(watcher, target);
  network_.run_for(100ms);
  for (size_t index = 0; index < 4; ++index) crash_node(get_server(index));
  EXPECT_TRUE(wait_for_report(watcher, 5s));
}

TEST_F(OverlappingFailures, HeldMonitorFailsWithinFiveSecondsIfOnlyASkippedRegistrarAnswers) {
  const GlobalId watcher = create_process(first_client_);
  const GlobalId target = create_process(get_server(0));
  const Endpoint& endpoint = get_node(first_client_).get_node().endpoint;
  network_.partition_pair(first_client_, get_server(3));
  network_.run_for(10s);
  network_.stall_link(get_server(1), get_server(0), 1s);
  prepare_migration(target, get_server(1));
  start_monitor(watcher, target);
  network_.run_for(100ms);
  crash_node(get_server(0));
  const Instant deadline = network_.get_now() + 5s;
  network_.run_for(2800ms);
  for (const size_t index : {1, 2}) crash_node(get_server(index));
  ASSERT_TRUE(network_.run_until([&] { return endpoint.is_unreachable(get_server(0)); }));
  network_.heal_partitions();
  EXPECT_TRUE(wait_for_report(watcher, deadline - network_.get_now()));
}

TEST_F(OverlappingFailures, HeldMonitorFailsWithinFiveSecondsIfItsTargetReturns) {
  const GlobalId watcher = create_process(first_client_);
  const GlobalId target = create_process(get_server(0));
  network_.partition_pair(first_client_, get_server(0));
  send_message(create_process(first_client_), target);
  migrate_process(target, get_server(1));
  send_message(target, watcher);  // Carries the new route.
  network_.run_for(50ms);
  start_monitor(watcher, target);
  migrate_process(target, get_server(0));
  ASSERT_EQ(world_.last_nodes.at(target), get_server(0));
  network_.run_for(3s);
  network_.partition_pair(first_client_, get_server(1));
  EXPECT_TRUE(wait_for_report(watcher, 2s));
  network_.heal_partitions();
}

TEST_F(OverlappingFailures, MonitorSurvivesAnAbortedMigrationThatAnotherOneFollows) {
  const GlobalId watcher = create_process(get_server(0));
  const GlobalId target = create_process(get_server(1));
  start_monitor(watcher, target);
  network_.run_for(1s);
  crash_node(get_server(3));
  for (const size_t index : {3, 2}) {
    simulation_.run_process(
        create_process(get_server(0)), [&](ModelNode& node, ModelProcess& process) {
          node.start_watch(process, SignalKind::kMigrate, watcher, get_server(index));
        });
  }
  migrate_process(target, get_server(2));
  send_message(target, create_process(get_server(0)));  // Carries the new route.
  network_.run_for(2500ms);
  network_.stall_link(get_server(2), get_server(0), 2s);
  network_.run_for(10s);
  EXPECT_EQ(world_.last_nodes.at(watcher), get_server(2));
  EXPECT_EQ(get_process(watcher).watches.size(), 1);
}

TEST_F(OverlappingFailures, HeldMonitorFailsWithinFiveSecondsIfBothNodesOfAMoveCrash) {
  const GlobalId watcher = create_process(first_client_);
  start_monitor(watcher, create_settling_target(watcher));
  crash_node(third_client_);
  EXPECT_TRUE(wait_for_report(watcher, 5s));
}

TEST_F(OverlappingFailures, HeldMonitorFailsWithinFiveSecondsIfItBouncesToACrashedNode) {
  const GlobalId watcher = create_process(first_client_);
  const NodeId last_node = simulation_.add_client();
  const GlobalId target = create_settling_target(watcher);
  start_monitor(watcher, target);
  migrate_process(target, last_node);
  crash_node(last_node);
  EXPECT_TRUE(wait_for_report(watcher, 5s));
}

TEST_F(OverlappingFailures, HeldMonitorFailsWithinFiveSecondsIfBothNodesCrashAfterTheCommit) {
  const GlobalId watcher = create_process(first_client_);
  const GlobalId target = create_process(second_client_);
  network_.run_for(1s);
  network_.stall_link(third_client_, second_client_, 200ms);
  prepare_migration(target, third_client_);
  start_monitor(watcher, target);
  network_.run_for(100ms);  // The monitor has bounced, and waits for the decision.
  network_.block_link(second_client_, first_client_);
  network_.run_for(200ms);
  ASSERT_EQ(world_.last_nodes.at(target), third_client_);
  crash_node(second_client_);
  crash_node(third_client_);
  EXPECT_TRUE(wait_for_report(watcher, 5s));
}

TEST_F(OverlappingFailures, LostMonitorFollowsItsTargetAtTheEndOfItsEpoch) {
  const GlobalId watcher = create_process(first_client_);
  const GlobalId target = create_process(second_client_);
  network_.partition_pair(first_client_, second_client_);
  start_monitor(watcher, target);
  network_.run_for(3s);
  migrate_process(target, third_client_);
  send_message(target, watcher);  // Carries the new route.
  EXPECT_TRUE(network_.run_until([&] { return !get_process(target).watchers.empty(); }, 1900ms));
  EXPECT_FALSE(wait_for_report(watcher, 10s));
  crash_node(third_client_);
  EXPECT_TRUE(wait_for_report(watcher, kFailureReportTimeout));
  network_.heal_partitions();
}

TEST_F(OverlappingFailures, UnconfirmedMonitorFailsAlthoughItsWatcherKeepsMigrating) {
  const GlobalId watcher = create_process(get_server(0));
  const GlobalId target = create_process(get_server(1));
  start_monitor(watcher, target);
  network_.run_for(1s);
  network_.block_link(get_server(1), get_server(0));  // The notice of the move is lost.
  migrate_process(target, third_client_);
  crash_node(get_server(1));
  send_message(target, watcher);
  for (size_t index = 0; index < 9; ++index) {
    network_.run_for(500ms);
    migrate_process(watcher, get_server(2 + index % 2));
  }
  EXPECT_TRUE(get_process(watcher).watches.empty());
}

TEST_F(OverlappingFailures, ReportDoesNotWaitForTheWatchersCrashedFormerNode) {
  const GlobalId watcher = create_process(second_client_);
  start_monitor(watcher, create_process(third_client_));
  network_.run_for(1s);
  crash_node(third_client_);
  network_.run_for(2500ms);
  prepare_migration(watcher, first_client_);
  network_.run_for(3ms);  // The commit is in transit.
  send_message(create_process(first_client_), watcher);
  network_.block_link(second_client_, first_client_);
  network_.run_for(10ms);
  crash_node(second_client_);
  EXPECT_TRUE(wait_for_report(watcher, 2400ms));
}

TEST_F(OverlappingFailures, FailureTimeoutDoesNotRestartWithADelayedMovedNotice) {
  const GlobalId watcher = create_process(first_client_);
  const GlobalId target = create_process(second_client_);
  start_monitor(watcher, target);
  start_monitor(create_process(first_client_), create_process(third_client_));
  network_.run_for(1s);
  // The watcher stays frozen, and its notice held, until its destination times out.
  const NodeId destination = simulation_.add_client();
  crash_node(destination);
  ASSERT_TRUE(start_migration(watcher, destination));
  migrate_process(target, third_client_);
  crash_node(third_client_);
  EXPECT_TRUE(wait_for_report(watcher, 5s));
}

TEST_F(OverlappingFailures, FailureTimeoutDoesNotRestartWithAResentMovedNotice) {
  const GlobalId watcher = create_process(first_client_);
  const GlobalId target = create_process(get_server(0));
  start_monitor(watcher, target);
  network_.run_for(1s);
  // Server 0 misses the watcher's move, and sends its notice to the first client.
  network_.partition_pair(first_client_, get_server(0));
  network_.partition_pair(second_client_, third_client_);
  network_.stall_link(second_client_, get_server(0), 500ms);
  migrate_process(watcher, second_client_);
  migrate_process(target, third_client_);
  ASSERT_EQ(world_.last_nodes.at(target), third_client_);
  EXPECT_TRUE(wait_for_report(watcher, 4900ms));
  network_.heal_partitions();
}

TEST_F(OverlappingFailures, FailureTimeoutDoesNotRestartOnANodeThatHasJustStarted) {
  const GlobalId watcher = create_process(get_server(0));
  start_monitor(watcher, create_process(first_client_));
  network_.run_for(1s);
  crash_node(first_client_);
  network_.run_for(2400ms);
  const NodeId destination = simulation_.add_client();
  network_.run_for(100ms);
  migrate_process(watcher, destination);
  EXPECT_TRUE(wait_for_report(watcher, 2400ms));
}

TEST_F(OverlappingFailures, FailureTimeoutRunsWhileTheWatchersSnapshotIsInTransit) {
  const GlobalId watcher = create_process(get_server(0));
  start_monitor(watcher, create_process(first_client_));
  network_.run_for(1s);
  network_.stall_link(get_server(0), third_client_, 2600ms);
  crash_node(first_client_);
  ASSERT_TRUE(start_migration(watcher, third_client_));
  network_.run_for(5s);
  EXPECT_TRUE(get_process(watcher).watches.empty());
}

// An expected failure: a monitor reports a failed node within 5 s, also if its target has just
// migrated there. The notice of that move comes over TCP from the former node. If that link is
// congested and TCP delivers nothing, the report waits for it, for up to 21 s.
TEST_F(OverlappingFailures, ReportDoesNotWaitForACongestedFormerNode) {
  const GlobalId watcher = create_process(get_server(1));
  const GlobalId target = create_process(get_server(0));
  start_monitor(watcher, target);
  network_.run_for(1s);
  network_.stall_connection(get_server(0), get_server(1), 15s);
  network_.run_for(1s);
  for (int count = 0; count < 2; ++count) {
    network_.partition_pair(get_server(0), get_server(1));  // Lost datagrams indicate congestion.
    network_.run_for(2s);
    network_.heal_partitions();
    network_.run_for(300ms);
  }
  migrate_process(target, first_client_);
  crash_node(first_client_);
  const bool has_timely_report = wait_for_report(watcher, kFailureReportTimeout);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_timely_report), "has_timely_report");
  EXPECT_TRUE(wait_for_report(watcher, 16s));
}

}  // namespace
}  // namespace alate
