#include <gtest/gtest.h>

#include "unit/cluster/simulation/simulation.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

class MigrationPauseTest : public testing::Test {
 protected:
  static constexpr Duration kRoundTrip = 100ms;

  void SetUp() override {
    simulation_.get_world().large_probability = 0;
    network_.conditions.min_delay = network_.conditions.max_delay = kRoundTrip / 2;
  }

  ModelNode& get_node(size_t index) { return *simulation_.get_nodes()[index]; }

  double count_paused_round_trips(GlobalId pid) {
    const Instant start_time = network_.get_now();
    get_node(0).get_migration().evict_process(pid, get_node(1).get_node().get_id());
    EXPECT_TRUE(network_.run_until([&] { return get_node(1).find_process(pid) != nullptr; }));
    return 1.0 * (network_.get_now() - start_time) / kRoundTrip;
  }

  Simulation simulation_{1, 3, Safeguard::kNone};
  SimulatedNetwork& network_ = simulation_.get_network();
};

TEST_F(MigrationPauseTest, QuietProcessPausesForOneAndAHalfRoundTrips) {
  EXPECT_NEAR(count_paused_round_trips(get_node(0).create_process().pid), 1.5, 0.02);
}

TEST_F(MigrationPauseTest, UnacknowledgedMessageAddsOneRoundTrip) {
  ModelProcess& process = get_node(0).create_process();
  get_node(0).send_message(process, SignalKind::kMessage, get_node(2).create_process().pid);
  EXPECT_NEAR(count_paused_round_trips(process.pid), 2.5, 0.02);
}

}  // namespace
}  // namespace alate
