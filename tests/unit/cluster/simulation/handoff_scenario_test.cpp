#include "unit/cluster/simulation/scripted_scenario.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// The gate is open, and signals stay in outboxes and inboxes for seconds.
class HandoffScenario : public ScriptedScenario {
 protected:
  HandoffScenario() {
    send_message(sender_, receiver_);
    network_.run_for(1s);
    world_.max_handoff_delay = 20s;
  }
  void drain_outbox() {
    start_monitor(create_process(sender_.node), create_process(get_server(0)));
  }
  bool is_admitted() {
    return get_node(sender_.node).get_signal_service().get_gate().admits(receiver_);
  }

  const GlobalId sender_ = create_process(first_client_);
  const GlobalId receiver_ = create_process(second_client_);
};

TEST_F(HandoffScenario, SignalWaitsForTheInboxOfItsTarget) {
  send_message(sender_, receiver_);
  get_node(sender_.node)
      .send_message(get_process(sender_), SignalKind::kAcknowledgedMessage, receiver_);
  drain_outbox();
  network_.run_for(1s);
  EXPECT_EQ(world_.delivery_count, 3);
}

TEST_F(HandoffScenario, MigrationTakesTheInboxAlong) {
  send_message(sender_, receiver_);
  drain_outbox();
  network_.run_for(10ms);
  EXPECT_EQ(world_.delivery_count, 1);
  migrate_process(receiver_, get_server(1));
  EXPECT_EQ(world_.delivery_count, 2);
}

TEST_F(HandoffScenario, DirectSendFollowsTheOutbox) {
  send_message(sender_, receiver_);
  migrate_process(receiver_, sender_.node);
  EXPECT_FALSE(is_admitted());
  send_message(sender_, receiver_);
  EXPECT_EQ(world_.delivery_count, 3);
}

TEST_F(HandoffScenario, OutboxOfAnExitedSenderDoesNotPassAGap) {
  // The receiver's node ends the epoch first, so the sender's node never finds it unreachable.
  start_monitor(receiver_, create_process(sender_.node));
  network_.partition_pair(sender_.node, receiver_.node);
  network_.run_for(3s);
  send_message(sender_, receiver_, {{}, {{get_node(sender_.node).get_memory().draw_blob(0)}}});
  send_message(sender_, receiver_);
  get_node(sender_.node).exit_process(get_process(sender_));
  network_.run_for(1s);
  network_.heal_partitions();
  Endpoint& endpoint = get_node(sender_.node).get_node().endpoint;
  EXPECT_TRUE(network_.run_until([&] { return endpoint.get_epoch(receiver_.node) > 0; }));
  drain_outbox();
  network_.run_for(30s);
  EXPECT_EQ(world_.delivery_count, 3);
}

TEST_F(HandoffScenario, GateClosesWhileTheNodeIsDown) {
  EXPECT_TRUE(is_admitted());
  start_monitor(sender_, receiver_);
  network_.isolate_node(receiver_.node);
  network_.run_for(5s);
  EXPECT_FALSE(is_admitted());
}

}  // namespace
}  // namespace alate
