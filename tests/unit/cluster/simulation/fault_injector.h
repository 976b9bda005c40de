#pragma once

#include <map>
#include <set>

#include "unit/cluster/simulation/simulation.h"

namespace alate {

/// Selects which checks apply beside those for safety and progress.
enum class FaultProfile : uint8_t {
  kBrokenConnections,   ///< No node-down may be reported.
  kOneFailure,          ///< It must be reported within 5 s, and lose no dataset or job.
  kShortPartition,      ///< Of one pair. Migrations must continue soon after it.
  kPermanentPartition,  ///< Of one pair. No process may be lost or stuck.
  kRollingRestart,      ///< No process, dataset or job may be lost.
  kMixed,
};

/// Applies the faults that a seed selects.
class FaultInjector {
 public:
  explicit FaultInjector(Simulation& simulation);

  /// The faults begin in the first half of `duration`, and end about when it does.
  void schedule_faults(Duration duration);
  /// Adds as many ephemeral servers as there are permanent ones in the first half of `duration`,
  /// and crashes them all at once in the second. That excuses no failure on another node.
  void schedule_pool(Duration duration);

  FaultProfile get_profile() const { return profile_; }
  /// Whether several nodes or links may have failed at once.
  bool has_overlapping_faults() const { return profile_ == FaultProfile::kMixed; }
  /// Whether `node` has been cut off from some other node, or has stopped.
  bool is_affected(NodeId node) const;
  /// Whether the faults since `start` may have denied `node` the catalog, or a majority of the
  /// servers or of some replicas.
  bool may_lack_majority(NodeId node, Instant start) const {
    return (exceeds_one_failure_ || is_affected(node)) && outages_.has_storage_outage(node, start);
  }
  /// The same for a put, a drop or a listing.
  bool may_lack_write_quorum(NodeId node, Instant start) const {
    return may_lack_majority(node, start) && outages_.has_write_outage(node, start);
  }

 private:
  enum class Fault : uint8_t;

  void configure_network();
  void start_fault(Fault fault, SimulatedNode& node, Duration duration);
  void record_fault(Fault fault, NodeId node, NodeId other);
  void block_link(NodeId source, NodeId destination, Duration duration);
  void partition_nodes(const std::set<NodeId>& side, Duration duration);
  void crash_node(SimulatedNode& node);
  void schedule_report_check(NodeId node);
  void end_incarnation(Fault fault, SimulatedNode& node, Duration restart_delay);
  /// Cuts the power of `machine`, or if that is empty, of every machine.
  void lose_power(const std::string& machine, Duration restart_delay);
  void damage_drive(SimulatedNode& node, Duration duration);
  void restart_servers_in_turn(size_t count);
  SimulatedNode& draw_node() { return simulation_.draw_node().get_node(); }

  Simulation& simulation_;
  SimulatedNetwork& network_;
  OutageHistory& outages_ = simulation_.get_world().outages;
  FaultProfile profile_;
  std::set<NodeId> affected_nodes_;
  size_t initial_node_count_ = network_.get_nodes().size();
  size_t crash_count_ = 0;
  bool exceeds_one_failure_ = false;
  bool has_damaged_drive_ = false;
};

}  // namespace alate
