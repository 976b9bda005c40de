#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "unit/cluster/simulation/model_node.h"

namespace alate {

/// A simulated cluster of model nodes, and the checks that need a view of all of it.
class Simulation {
 public:
  /// Returns once `server_count` servers have joined, on `machine_count` machines (0: one each).
  Simulation(uint64_t seed, size_t server_count, size_t machine_count = 0,
             const Timing& timing = ModelWorld::kTiming);

  ModelWorld& get_world() { return world_; }
  SimulatedNetwork& get_network() { return world_.network; }
  /// Every incarnation, in the order of their starts.
  const std::vector<std::unique_ptr<ModelNode>>& get_nodes() const { return nodes_; }
  /// The number at the start.
  size_t get_server_count() const { return server_count_; }

  ModelNode& draw_node() { return *get_network().draw_element(nodes_); }
  /// Up to eight different ones.
  std::vector<ModelNode*> draw_running_nodes();
  /// Each of its delays is at most `max_delay`.
  TaskScript draw_script(Duration max_delay);

  void add_server(size_t machine_count = 0) {
    add_node(*get_network().add_servers(1, machine_count)[0]);
  }
  ModelNode& add_ephemeral_server();
  NodeId add_client();
  /// Each client that reaches no server contacts the initial servers again, as Joiner does.
  void reconnect_clients();
  /// A client that joins at the first call, and so has cached nothing.
  ModelNode& get_late_client();
  /// Takes the steps of `alate drain` and of an orderly exit, and then calls `on_stopped`.
  void drain_and_stop_node(ModelNode& node, const std::function<void()>& on_stopped);
  /// Starts a new incarnation of the crashed node `node`.
  void restart_node(const SimulatedNode& node);
  /// Restarts a server on each machine that has none, so that every disk is reachable.
  void restart_stopped_machines();

  /// Calls `action` if `pid` is runnable on a running node, and returns whether it was.
  bool run_process(GlobalId pid, const std::function<void(ModelNode&, ModelProcess&)>& action);
  /// Runs for `duration`, while each process answers its calls and raises its losses.
  void run_receivers(Duration duration);
  /// As run_receivers(), until `condition` holds. False after `timeout`.
  bool wait_until(const std::function<bool()>& condition,
                  Duration timeout = std::chrono::minutes(1));

  /// The node at which the operations of `caller` on `cell` now wait.
  NodeId find_awaited_home(NodeId caller, GlobalId cell);
  /// `node` has been crashed or cut off for 5 s: checks that no older watch on it remains.
  void check_failure_reports(NodeId node);
  /// Checks that no migration has kept a process paused for the last `duration`.
  void check_pauses(Duration duration);
  /// After faults and load have stopped: checks that nothing is lost, stuck or unreported.
  void check_quiescent_state();
  /// With `allows_backlogs`, a message may still wait for ModelWorld::owning_client.
  void check_losses(bool allows_backlogs);
  /// After every partition has healed: checks that processes can call each other again.
  void check_progress();
  /// Makes every process exit, and checks that no node still holds state for one, for an operation,
  /// or for a blob or cell that nothing uses.
  void check_cleanup();
  /// Checks that every stored file reaches its target number of intact replicas.
  void check_repair();
  void drain_node(ModelNode& node, const std::function<void()>& on_drained, bool was_empty = true);

 private:
  bool wait_for_storage(bool (*condition)(SimulatedStorage&));
  void add_node(SimulatedNode& node);
  void check_release();
  void check_process(const ModelProcess& process);
  void for_each_process(const std::function<void(ModelNode&, ModelProcess&)>& visit);

  ModelWorld world_;
  size_t server_count_;
  ModelNode* late_client_ = nullptr;
  std::vector<std::unique_ptr<ModelNode>> nodes_;
};

}  // namespace alate
