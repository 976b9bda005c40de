#include <gtest/gtest.h>

#include "unit/cluster/simulation/simulation.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

TEST(ParkedSignalsTest, AreRetriedInSlicesAndAllArriveAfterAPartition) {
  constexpr size_t kMonitorCount = 5000;
  Simulation simulation(1, 3);
  SimulatedNetwork& network = simulation.get_network();
  ModelNode& watching_node = *simulation.get_nodes()[0];
  ModelNode& watched_node = *simulation.get_nodes()[1];
  ModelProcess& watcher = watching_node.create_process();
  for (size_t index = 0; index < kMonitorCount; ++index) {
    watching_node.start_watch(watcher, SignalKind::kMonitor, watched_node.create_process().pid);
  }
  const auto count_monitors = [&] {
    size_t count = 0;
    for (const auto& [pid, process] : watched_node.get_processes())
      count += process.watchers.size();
    return count;
  };
  network.run_for(1s);
  ASSERT_EQ(count_monitors(), kMonitorCount);

  network.isolate_node(watched_node.get_node().get_id());
  size_t max_hold_count = 0;
  for (const Instant end = network.get_now() + 15s; network.get_now() < end;) {
    network.run_for(200us);
    max_hold_count = std::max(
        max_hold_count, watching_node.get_signal_service().get_hold_table().get_holds().size());
  }
  EXPECT_GT(max_hold_count, 0);
  EXPECT_LT(max_hold_count, kMonitorCount / 2);

  network.heal_partitions();
  network.run_for(10s);
  EXPECT_EQ(count_monitors(), 0);
}

}  // namespace
}  // namespace alate
