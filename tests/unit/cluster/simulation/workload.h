#pragma once

#include <memory>

#include "unit/cluster/simulation/fault_injector.h"

namespace alate {

/// Random operations of one kind, and the checks of their results.
class Workload {
 public:
  Workload(Simulation& simulation, const FaultInjector& faults)
      : simulation_(simulation), faults_(faults) {}
  virtual ~Workload() = default;

  /// Starts an operation, and returns the longest delay until the next.
  virtual Duration start_operation() = 0;
  /// The load has stopped, and every fault has ended. May run the network.
  virtual void check_final_state() = 0;

 protected:
  /// Calls `action` on a random node, unless that is crashed, paused or still joining.
  void run_on_random_node(const std::function<void(ModelNode&)>& action) {
    ModelNode& node = simulation_.draw_node();
    SimulatedNode& host = node.get_node();
    if (!host.is_running() || host.membership.get_join_state() != JoinState::kJoined) return;
    network_.run_on_node(host, [&] { action(node); });
  }

  Simulation& simulation_;
  const FaultInjector& faults_;
  ModelWorld& world_ = simulation_.get_world();
  SimulatedNetwork& network_ = simulation_.get_network();
  History& history_ = world_.history;
};

/// Processes that send, call, spawn, link, monitor, migrate and exit.
std::unique_ptr<Workload> make_signal_workload(Simulation& simulation, const FaultInjector& faults);
/// Nodes that share, read, write and drop cells and blobs.
std::unique_ptr<Workload> make_object_workload(Simulation& simulation, const FaultInjector& faults);
/// The same, but a read returns the node's cached version once the home has confirmed it.
std::unique_ptr<Workload> make_cached_read_workload(Simulation& simulation,
                                                    const FaultInjector& faults);
/// Maps with and without effects, nested tasks, remote processes and cancellations.
std::unique_ptr<Workload> make_task_workload(Simulation& simulation, const FaultInjector& faults);
/// Puts that race for a name, reads, tasks on datasets, and drops.
std::unique_ptr<Workload> make_dataset_workload(Simulation& simulation,
                                                const FaultInjector& faults);
/// Submissions that race for a name, queries, cancellations and drops.
std::unique_ptr<Workload> make_job_workload(Simulation& simulation, const FaultInjector& faults);
/// Calls, sends, snapshots and upgrades of one service.
std::unique_ptr<Workload> make_service_workload(Simulation& simulation,
                                                const FaultInjector& faults);
/// Processes that join and leave a group and migrate, and lookups of it.
std::unique_ptr<Workload> make_group_workload(Simulation& simulation, const FaultInjector& faults);

}  // namespace alate
