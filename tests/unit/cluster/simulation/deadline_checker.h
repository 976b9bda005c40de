#pragma once

#include <map>
#include <tuple>

#include "unit/cluster/simulation/simulation.h"

namespace alate {

/// Samples a simulation for as long as it runs, and checks the time limits of everything that
/// waits. So a wait is timed also if it never ends, or if its node crashes later.
class DeadlineChecker {
 public:
  /// How long an operation may take while its node runs and reaches the catalog and the stores.
  static constexpr Duration kOperationTimeout = std::chrono::seconds(15);

  explicit DeadlineChecker(Simulation& simulation) : simulation_(simulation) { check_deadlines(); }

 private:
  /// The waiting node, the awaited node, the process or cell, and the key of a watch.
  using Wait = std::tuple<NodeId, NodeId, GlobalId, GlobalId>;

  void check_deadlines();
  void check_operations();
  void check_watches(ModelNode& host);
  /// `wait`, which has existed since `start_time` at the earliest, has not ended.
  void check_wait(const Wait& wait, Instant start_time, const char* violation);

  Simulation& simulation_;
  ModelWorld& world_ = simulation_.get_world();
  std::map<Wait, Instant> start_times_;
  std::map<Wait, Instant> previous_start_times_;
};

}  // namespace alate
