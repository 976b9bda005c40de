// Operations that involve a node that has crashed without notice, or a client that has just woken.

#include "unit/cluster/simulation/scripted_scenario.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

class EndedNode : public ScriptedScenario {
 protected:
  bool try_drain(NodeId server) {
    const auto is_drained = std::make_shared<bool>(false);
    simulation_.drain_node(get_node(server), [is_drained] { *is_drained = true; });
    return network_.run_until([&] { return *is_drained; }, 20s);
  }

  /// Returns a watcher that has just monitored `target`, which has left a node that has crashed.
  GlobalId monitor_migrated_process(GlobalId target) {
    const GlobalId watcher = create_process(first_client_);
    migrate_process(target, get_server(1));
    network_.run_for(2s);
    network_.crash_node(get_node(target.node).get_node());
    start_monitor(watcher, target);
    return watcher;
  }
};

TEST_F(EndedNode, FirstMonitorFollowsAProcessThatHasLeftIt) {
  const GlobalId target = create_process(get_server(0));
  const GlobalId watcher = monitor_migrated_process(target);
  network_.run_for(15s);
  EXPECT_EQ(get_process(watcher).watches.size(), 1);
  simulation_.run_process(target, &ModelNode::exit_process);
  network_.run_for(1s);
  EXPECT_TRUE(get_process(watcher).watches.empty());
  EXPECT_EQ(world_.node_down_count, 0);
}

TEST_F(EndedNode, FirstMonitorFailsWithinFiveSecondsIfTheNewNodeHasCrashedToo) {
  const GlobalId watcher = monitor_migrated_process(create_process(get_server(0)));
  network_.crash_node(get_node(get_server(1)).get_node());
  network_.run_for(5s);
  EXPECT_TRUE(get_process(watcher).watches.empty());
}

TEST_F(EndedNode, ArrivalFromARestartedServerDoesNotBlockADrain) {
  SimulatedNode& source = get_node(get_server(0)).get_node();
  prepare_migration(create_process(source.get_id()), get_server(1));
  network_.crash_node(source);
  network_.run_for(10s);
  EXPECT_FALSE(try_drain(get_server(1)));
  simulation_.restart_node(source);
  EXPECT_TRUE(try_drain(get_server(1)));
  network_.run_for(11min);
  EXPECT_EQ(get_node(get_server(1)).get_migration().get_prepared_count(), 0);
}

TEST_F(EndedNode, MigrationToACrashedClientDoesNotBlockADrain) {
  const GlobalId pid = create_process(get_server(0));
  send_message(create_process(first_client_), pid);
  network_.run_for(1s);
  network_.crash_node(get_node(first_client_).get_node());
  migrate_process(pid, first_client_);
  EXPECT_TRUE(try_drain(get_server(0)));
}

class WokenClient : public ScriptedScenario {};

TEST_F(WokenClient, CallWaitsForTheNetwork) {
  const GlobalId caller = create_process(first_client_);
  const GlobalId target = create_process(get_server(0));
  SimulatedNode& client = get_node(first_client_).get_node();
  for (const Duration outage_duration : {0s, 2s, 8s, 25s}) {
    network_.isolate_node(first_client_);
    network_.pause_node(client);
    network_.run_for(20s);
    network_.resume_node(client);
    network_.schedule_event(outage_duration, [this] { network_.heal_partitions(); });
    SendResult result = SendResult::kBlocked;
    ASSERT_TRUE(network_.run_until([&] {
      simulation_.run_process(caller, [&](ModelNode& node, ModelProcess& process) {
        result = node.send_message(process, SignalKind::kCall, target);
      });
      return result != SendResult::kBlocked;
    }));
    simulation_.run_receivers(40s);
  }
  EXPECT_EQ(world_.delivery_count, 4);
  EXPECT_EQ(world_.node_down_count, 0);
}

}  // namespace
}  // namespace alate
