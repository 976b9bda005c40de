#include <gtest/gtest.h>

#include "cluster/wire_format.h"
#include "unit/cluster/simulation/simulation.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

class MigrationPauseTest : public testing::Test {
 protected:
  static constexpr Duration kRoundTrip = 100ms;

  void SetUp() override {
    simulation_.get_world().dependency_probability = 0;
    network_.conditions.min_delay = network_.conditions.max_delay = kRoundTrip / 2;
  }

  ModelNode& get_node(size_t index) { return *simulation_.get_nodes()[index]; }

  double count_paused_round_trips(GlobalId pid) {
    const Instant start_time = network_.get_now();
    get_node(0).get_migration().evict_process(pid, get_node(1).get_node().get_id());
    EXPECT_TRUE(network_.run_until([&] { return get_node(1).find_process(pid) != nullptr; }));
    return 1.0 * (network_.get_now() - start_time) / kRoundTrip;
  }

  Simulation simulation_{1, 3};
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

TEST_F(MigrationPauseTest, SenderDoesNotWaitForTheLookupOfADrainingNode) {
  ModelProcess& sender = get_node(1).create_process();
  const GlobalId target = get_node(0).create_process().pid;
  get_node(0).get_node().membership.set_draining(true);
  get_node(0).get_migration().evict_process(target, get_node(2).get_node().get_id());
  network_.run_for(2s);
  for (int index = 0; index < 3; ++index)
    ASSERT_EQ(get_node(1).send_message(sender, SignalKind::kMessage, target), SendResult::kSent);
  network_.run_for(2s);
  EXPECT_EQ(simulation_.get_world().delivery_count, 3);
  EXPECT_EQ(simulation_.get_world().history.get_violation(), "");
}

/// A sender that has sent one message and buffered a second.
class BurstTest : public MigrationPauseTest {
 protected:
  void begin_burst() {
    get_node(1).send_message(sender_, SignalKind::kMessage, target_);
    get_node(1).get_signal_service().get_sender().begin_burst(target_);
    buffer_message();
  }
  void buffer_message() {
    ByteWriter(payloads_).write_bytes(
        seal_payload(encode_fields(history_.record_send({sender_.pid, target_}))).bytes);
  }
  void end_burst() {
    get_node(1).get_signal_service().get_sender().end_burst(
        {SignalKind::kMessage, sender_.pid, target_}, payloads_);
    network_.run_for(1s);
  }

  History& history_ = simulation_.get_world().history;
  ModelProcess& sender_ = get_node(1).create_process();
  GlobalId target_ = get_node(0).create_process().pid;
  Bytes payloads_;
};

TEST_F(BurstTest, DisablesDirectDeliveryToAnArrivingTarget) {
  begin_burst();
  count_paused_round_trips(target_);
  network_.run_for(1s);
  EXPECT_FALSE(get_node(1).find_process(target_)->accepts_direct_delivery);
  end_burst();
  EXPECT_TRUE(get_node(1).find_process(target_)->accepts_direct_delivery);
  EXPECT_EQ(simulation_.get_world().delivery_count, 2);
}

TEST_F(BurstTest, IsResentInOrderAfterABounce) {
  begin_burst();
  for (int index = 0; index < 3; ++index) buffer_message();
  network_.run_for(1s);
  get_node(0).get_migration().evict_process(target_, get_node(2).get_node().get_id());
  ASSERT_EQ(get_node(1).get_signal_service().get_route(target_).node, target_.node);
  end_burst();
  EXPECT_EQ(get_node(1).get_signal_service().get_route(target_).node,
            get_node(2).get_node().get_id());
  EXPECT_EQ(simulation_.get_world().delivery_count, 5);
  EXPECT_EQ(history_.get_violation(), "");
}

TEST_F(BurstTest, IsDroppedAfterAnUnreportedLoss) {
  network_.partition_pair(sender_.pid.node, target_.node);
  begin_burst();
  network_.run_for(5s);
  network_.heal_partitions();
  network_.run_for(1s);
  end_burst();
  EXPECT_EQ(simulation_.get_world().delivery_count,
            1);  // The message before the burst, redelivered.
  EXPECT_TRUE(history_.get_streams().at({sender_.pid, target_}).messages[0].is_delivered);
  EXPECT_TRUE(sender_.unraised_losses.contains(target_));
}

}  // namespace
}  // namespace alate
