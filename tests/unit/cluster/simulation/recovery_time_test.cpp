#include <gtest/gtest.h>

#include "unit/cluster/simulation/workload.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// Cuts two of three machines off from each other for about the failure timeout, under load.
/// Returns the longest time after the heal for which one migration kept a process paused.
Duration measure_longest_pause(uint64_t seed) {
  Simulation simulation(seed, 9, 3);
  SimulatedNetwork& network = simulation.get_network();
  const FaultInjector faults(simulation);
  network.conditions = {};
  const auto workload = make_signal_workload(simulation, faults);
  Instant heal_time = Instant::max();
  Duration longest_pause{};
  const auto run_load = [&](Duration duration) {
    for (const Instant end = network.get_now() + duration; network.get_now() < end;) {
      simulation.run_receivers(workload->start_operation());
      if (network.get_now() < heal_time) continue;
      for (const auto& [pid, pause_time] : simulation.get_world().pause_times) {
        longest_pause =
            std::max(longest_pause, network.get_now() - std::max(pause_time, heal_time));
      }
    }
  };
  run_load(network.draw_duration(1s, 2s));
  const bool is_one_way = network.draw_boolean(0.5);
  for (const size_t first : {0, 3, 6}) {
    for (const size_t second : {1, 4, 7}) {
      const NodeId source = network.get_nodes()[first]->get_id();
      const NodeId destination = network.get_nodes()[second]->get_id();
      network.block_link(source, destination);
      if (!is_one_way) network.block_link(destination, source);
    }
  }
  run_load(network.draw_duration(3s, 6s));
  network.heal_partitions();
  heal_time = network.get_now();
  run_load(7s);
  return longest_pause;
}

TEST(RecoveryTimeTest, MigrationsContinueSoonAfterAPartitionOfTwoMachines) {
  for (uint64_t seed = 400; seed < 430; ++seed) {
    EXPECT_LT(measure_longest_pause(seed) / 1ms, 1000) << "seed " << seed;
  }
}

}  // namespace
}  // namespace alate
