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
  /// Returns once `node_count` servers have joined.
  Simulation(uint64_t seed, size_t node_count);

  ModelWorld& get_world() { return world_; }
  SimulatedNetwork& get_network() { return world_.network; }
  /// Every incarnation, in the order of their starts.
  const std::vector<std::unique_ptr<ModelNode>>& get_nodes() const { return nodes_; }
  NodeId add_client();
  /// Starts a new incarnation of the crashed node `node`.
  void restart_node(const SimulatedNode& node);

  /// Calls `action` if `pid` is runnable on a running node, and returns whether it was.
  bool run_process(GlobalId pid, const std::function<void(ModelNode&, ModelProcess&)>& action);
  /// Runs for `duration`, while each process answers its calls and raises its losses.
  void run_receivers(Duration duration);

  /// `node` has been crashed or cut off for 5 s: checks that no older watch on it remains.
  void check_failure_reports(NodeId node);
  /// After faults and load have stopped: checks that nothing is lost, stuck or unreported.
  void check_quiescent_state();
  /// After every partition has healed: checks that processes can call each other again.
  void check_progress();
  /// Makes every process exit, and checks that no node still holds state for one.
  void check_cleanup();

 private:
  void add_node(SimulatedNode& node);
  void check_process(const ModelProcess& process);
  void for_each_process(const std::function<void(ModelNode&, ModelProcess&)>& visit);

  ModelWorld world_;
  std::vector<std::unique_ptr<ModelNode>> nodes_;
};

}  // namespace alate
