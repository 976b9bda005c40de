#pragma once

#include <gtest/gtest.h>

#include "unit/cluster/simulation/simulation.h"

namespace alate {

/// Four servers and two clients, with the simulator's checks at the end of each test. Membership
/// runs no heartbeats between clients, so one of them can end their epoch without the other
/// noticing.
class ScriptedScenario : public testing::Test {
 protected:
  /// With a `machine_count` of zero, each server has its own machine.
  explicit ScriptedScenario(size_t machine_count = 0) : simulation_(1, 4, machine_count) {
    world_.dependency_probability = 0;
    network_.conditions.min_delay = network_.conditions.max_delay = std::chrono::milliseconds(2);
    // Without a channel, the first signal between the clients would wait for a lookup.
    Endpoint& endpoint = get_node(first_client_).get_node().endpoint;
    endpoint.watch_peer(second_client_);
    network_.run_for(std::chrono::seconds(1));
    endpoint.unwatch_peer(second_client_);
  }

  void TearDown() override {
    simulation_.run_receivers(std::chrono::seconds(30));
    simulation_.check_quiescent_state();
    world_.cell_history.check_completion();
    EXPECT_EQ(world_.history.get_violation(), "");
  }

  NodeId get_server(size_t index) const {
    return simulation_.get_nodes()[index]->get_node().get_id();
  }
  ModelNode& get_node(NodeId node) { return *world_.nodes.at(node); }
  GlobalId create_process(NodeId node) { return get_node(node).create_process().pid; }
  ModelProcess& get_process(GlobalId pid) {
    return *get_node(world_.last_nodes.at(pid)).find_process(pid);
  }

  SendResult send_message(GlobalId sender, GlobalId target, const Payload& content = {}) {
    SendResult result = SendResult::kSent;
    EXPECT_TRUE(simulation_.run_process(sender, [&](ModelNode& node, ModelProcess& process) {
      result = node.send_message(process, SignalKind::kMessage, target, content);
    }));
    return result;
  }
  void start_monitor(GlobalId watcher, GlobalId target) {
    EXPECT_TRUE(simulation_.run_process(watcher, [&](ModelNode& node, ModelProcess& process) {
      node.start_watch(process, SignalKind::kMonitor, target);
    }));
  }
  bool start_migration(GlobalId pid, NodeId destination) {
    return simulation_.run_process(pid, [&](ModelNode& node, ModelProcess&) {
      node.get_migration().evict_process(pid, destination);
    });
  }
  void migrate_process(GlobalId pid, NodeId destination) {
    EXPECT_TRUE(start_migration(pid, destination));
    network_.run_for(std::chrono::milliseconds(50));
  }
  /// Returns once the destination has sent *prepared*, before the source has committed.
  void prepare_migration(GlobalId pid, NodeId destination) {
    EXPECT_TRUE(start_migration(pid, destination));
    Migration& migration = get_node(destination).get_migration();
    EXPECT_TRUE(network_.run_until([&] { return migration.get_prepared_count() == 1; }));
  }

  Simulation simulation_;
  ModelWorld& world_ = simulation_.get_world();
  SimulatedNetwork& network_ = simulation_.get_network();
  const NodeId first_client_ = simulation_.add_client();
  const NodeId second_client_ = simulation_.add_client();
};

}  // namespace alate
