#include <gtest/gtest-spi.h>

#include "unit/cluster/simulation/scripted_scenario.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

class Redelivery : public ScriptedScenario {
 protected:
  using ScriptedScenario::ScriptedScenario;

  size_t count_deliveries() {
    const auto& messages = world_.history.get_streams().at({sender_, receiver_}).messages;
    return std::ranges::count_if(messages,
                                 [](const auto& message) { return message.is_delivered; });
  }
  void exit_sender() { get_node(get_server(0)).exit_process(get_process(sender_)); }
  /// As from the outbox of a worker that passed the gate just before it closed.
  void send_buffered_message(GlobalId sender, GlobalId receiver) {
    const Payload payload =
        seal_payload(encode_fields(world_.history.record_send({sender, receiver})));
    SignalSender& signal_sender = get_node(sender.node).get_signal_service().get_sender();
    signal_sender.send_buffered_signal({SignalKind::kMessage, sender, receiver}, payload.bytes);
  }
  void heal_after(Duration duration) {
    network_.run_for(duration);
    network_.heal_partitions();
    network_.run_for(5s);
  }

  const GlobalId sender_ = create_process(get_server(0));
  const GlobalId receiver_ = create_process(first_client_);
};

TEST_F(Redelivery, MessageOfAnExitedSenderArrivesAfterAPartition) {
  network_.isolate_node(first_client_);
  send_message(sender_, receiver_);
  exit_sender();
  heal_after(299s);
  EXPECT_EQ(count_deliveries(), 1);
}

TEST_F(Redelivery, MessageWhoseAcknowledgementWasLostArrivesOnce) {
  network_.block_link(first_client_, get_server(0));
  send_message(sender_, receiver_);
  network_.run_for(100ms);
  network_.block_link(get_server(0), first_client_);
  send_message(sender_, receiver_);
  exit_sender();
  heal_after(10s);
  EXPECT_EQ(count_deliveries(), 2);
}

/// Gossip reports the server down before the epoch of the first message has ended.
/// A client watches a server of each machine, so only here does it have no channel to some server.
class RedeliveryOnOneMachine : public Redelivery {
 protected:
  RedeliveryOnOneMachine() : Redelivery(/*machine_count=*/1) {}
};

TEST_F(RedeliveryOnOneMachine, HeldMessageFollowsAnUnacknowledgedOne) {
  ModelNode& client = get_node(second_client_);
  const GlobalId sender = create_process(second_client_);
  // The channel to a server that the client subscribes to would time out before the report.
  const std::array servers{get_server(1), get_server(2), get_server(3)};
  const GlobalId receiver = create_process(std::ranges::min(servers, {}, [&](NodeId server) {
    return client.get_node().endpoint.get_unconfirmed_duration(server);
  }));
  const auto wait_for_report = [&](NodeId observer) {
    return network_.run_until(
        [&] { return get_node(observer).get_node().membership.is_down(receiver.node); });
  };
  network_.isolate_node(receiver.node);
  ASSERT_TRUE(wait_for_report(get_server(0)));
  ASSERT_EQ(send_message(sender, receiver), SendResult::kSent);
  ASSERT_TRUE(wait_for_report(second_client_));
  ASSERT_FALSE(client.get_node().endpoint.is_unreachable(receiver.node));
  send_buffered_message(sender, receiver);
  client.exit_process(get_process(sender));
  heal_after(10s);
  EXPECT_EQ(world_.delivery_count, 2);
}

TEST_F(Redelivery, MessageToAnUnreachableClientFollowsAHeldOne) {
  world_.owning_client = first_client_;
  ModelNode& server = get_node(get_server(0));
  network_.isolate_node(first_client_);
  send_message(create_process(get_server(0)), receiver_);
  ASSERT_TRUE(
      network_.run_until([&] { return server.get_node().endpoint.is_unreachable(first_client_); }));
  network_.run_for(50ms);
  send_buffered_message(sender_, receiver_);
  EXPECT_EQ(send_message(sender_, receiver_), SendResult::kSent);
  heal_after(1s);
  EXPECT_EQ(count_deliveries(), 2);
}

TEST_F(Redelivery, ProcessSendsToItsUnreachableClientWithoutAnError) {
  world_.owning_client = first_client_;
  network_.isolate_node(first_client_);
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(send_message(sender_, receiver_), SendResult::kSent);
    simulation_.run_receivers(1s);
  }
  heal_after(1s);
  EXPECT_EQ(send_message(sender_, receiver_), SendResult::kSent);
  network_.run_for(1s);
  EXPECT_EQ(count_deliveries(), 21);
  EXPECT_EQ(world_.node_down_count, 0);
}

TEST_F(Redelivery, SenderWaitsWhileTheBacklogForItsClientIsFull) {
  world_.owning_client = first_client_;
  network_.isolate_node(first_client_);
  send_message(sender_, receiver_);
  network_.run_for(5s);
  EXPECT_EQ(send_message(sender_, receiver_, {Bytes(5 << 20, 'x')}), SendResult::kSent);
  EXPECT_EQ(send_message(sender_, receiver_), SendResult::kBlocked);
  heal_after(1s);
  EXPECT_FALSE(get_process(sender_).is_blocked);
  EXPECT_EQ(count_deliveries(), 2);
}

TEST_F(Redelivery, SenderThatMigratesIsToldOfItsBacklog) {
  world_.owning_client = first_client_;
  network_.isolate_node(first_client_);
  send_message(sender_, receiver_);
  network_.run_for(5s);
  migrate_process(sender_, get_server(1));
  heal_after(1s);
  EXPECT_EQ(get_process(sender_).unraised_losses, std::set{receiver_});
}

TEST_F(Redelivery, ClientIsToldOfABacklogWhoseNodeHasCrashed) {
  world_.owning_client = first_client_;
  network_.isolate_node(first_client_);
  send_message(sender_, receiver_);
  network_.run_for(5s);
  network_.crash_node(get_node(get_server(0)).get_node());
  heal_after(60s);
  network_.run_for(5s);
  EXPECT_EQ(get_process(receiver_).unraised_losses, std::set{sender_});
}

TEST_F(Redelivery, ClientIsNotToldOfADeliveredBacklogWhoseNodeHasCrashed) {
  world_.owning_client = first_client_;
  network_.isolate_node(first_client_);
  send_message(sender_, receiver_);
  heal_after(10s);
  network_.crash_node(get_node(get_server(0)).get_node());
  network_.run_for(20s);
  EXPECT_EQ(count_deliveries(), 1);
  EXPECT_TRUE(get_process(receiver_).unraised_losses.empty());
}

/// The client subscribes to two of the servers, whose gossip also carries acknowledgements.
TEST_F(Redelivery, MessageToADrainedNodeIsNotReportedAsLostAfterItsCrash) {
  for (size_t index = 1; index < 4; ++index) {
    ModelNode& server = get_node(get_server(index));
    send_message(receiver_, create_process(get_server(index)));
    network_.run_for(3ms);
    simulation_.drain_node(server, [&] { network_.crash_node(server.get_node()); });
    network_.run_for(100ms);
    ASSERT_TRUE(server.get_node().is_crashed);
  }
  network_.run_for(10s);
  EXPECT_TRUE(get_process(receiver_).unraised_losses.empty());
}

TEST_F(Redelivery, ClientDiscardsTheSnapshotOfACrashedClient) {
  world_.owning_client = first_client_;
  prepare_migration(receiver_, second_client_);
  network_.crash_node(get_node(first_client_).get_node());
  const Migration& migration = get_node(second_client_).get_migration();
  network_.run_for(9min);
  EXPECT_EQ(migration.get_prepared_count(), 1);
  network_.run_for(2min);
  EXPECT_EQ(migration.get_prepared_count(), 0);
}

TEST_F(Redelivery, ClientDiscardsTheSnapshotOfADaemonOnceAServerKnowsOfTheCrash) {
  prepare_migration(receiver_, second_client_);
  network_.crash_node(get_node(first_client_).get_node());
  SimulatedNode& server = get_node(get_server(0)).get_node();
  network_.run_on_node(server, [&] { server.endpoint.report_peer_exit(first_client_); });
  const Migration& migration = get_node(second_client_).get_migration();
  network_.run_for(9min);
  EXPECT_EQ(migration.get_prepared_count(), 1);
  network_.run_for(2min);
  EXPECT_EQ(migration.get_prepared_count(), 0);
}

class LateCommit : public Redelivery {
 protected:
  /// Returns whether `destination` keeps the only copy of a process, whose source has committed and
  /// is then unreachable for 12 minutes.
  bool is_snapshot_retained(NodeId destination) {
    prepare_migration(receiver_, destination);
    network_.block_link(first_client_, destination);
    network_.run_for(10ms);
    EXPECT_EQ(get_node(first_client_).find_process(receiver_), nullptr);
    network_.isolate_node(first_client_);
    network_.run_for(12min);
    return get_node(destination).get_migration().get_prepared_count() == 1;
  }
};

TEST_F(LateCommit, DaemonFromASleepingClientStartsOnAServer) {
  ASSERT_TRUE(is_snapshot_retained(get_server(1)));
  heal_after(0s);
  network_.run_for(2min);
  EXPECT_NE(get_node(get_server(1)).find_process(receiver_), nullptr);
}

TEST_F(LateCommit, ProcessFromASleepingClientStartsOnItsOwnClient) {
  world_.owning_client = second_client_;
  ASSERT_TRUE(is_snapshot_retained(second_client_));
  heal_after(0s);
  network_.run_for(2min);
  EXPECT_NE(get_node(second_client_).find_process(receiver_), nullptr);
}

TEST_F(LateCommit, DaemonFromASleepingClientStartsOnAnotherClient) {
  ASSERT_TRUE(is_snapshot_retained(second_client_));
  heal_after(0s);
  network_.run_for(2min);
  EXPECT_NE(get_node(second_client_).find_process(receiver_), nullptr);
}

class MissedMessage : public Redelivery {
 protected:
  /// The sender is told of a message that was sent while the client was unreachable.
  void fail_send() {
    network_.isolate_node(first_client_);
    send_message(sender_, receiver_);
    network_.run_for(5s);
    EXPECT_EQ(send_message(sender_, receiver_), SendResult::kNodeDown);
  }
};

TEST_F(MissedMessage, IsReportedToTheClientsProcess) {
  fail_send();
  heal_after(280s);
  network_.run_for(5s);
  EXPECT_EQ(get_process(receiver_).unraised_losses, std::set{sender_});
}

TEST_F(MissedMessage, FollowsAProcessThatIsFrozenWhenItArrives) {
  fail_send();
  network_.heal_partitions();
  network_.run_for(1500ms);
  prepare_migration(receiver_, get_server(1));
  network_.partition_pair(first_client_, get_server(1));
  heal_after(2500ms);
  network_.run_for(10s);
  EXPECT_EQ(world_.last_nodes.at(receiver_), get_server(1));
  EXPECT_EQ(get_process(receiver_).unraised_losses, std::set{sender_});
}

// An expected failure: a process is told once that the sends of a sender failed during its client's
// outage, also if both migrate. Each node of the sender has its own notice, so a second wait raises
// node-down over 5 s after the outage. No message is lost without an error at its sender.
TEST_F(MissedMessage, IsReportedOnceIfBothProcessesMigrate) {
  fail_send();
  migrate_process(sender_, get_server(1));
  network_.run_for(1s);
  fail_send();
  network_.heal_partitions();
  const Instant heal_time = network_.get_now();
  const auto wait_for_report = [this] {
    return network_.run_until([this] { return !get_process(receiver_).unraised_losses.empty(); },
                              20s);
  };
  ASSERT_TRUE(wait_for_report());
  get_node(first_client_).receive_messages(get_process(receiver_));
  migrate_process(receiver_, get_server(2));
  ASSERT_EQ(world_.last_nodes.at(receiver_), get_server(2));

  const bool has_late_report =
      wait_for_report() && network_.get_now() > heal_time + kFailureReportTimeout;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_late_report), "has_late_report");
}

TEST_F(MissedMessage, IsNotReportedIfTheSenderSendsAgain) {
  fail_send();
  network_.heal_partitions();
  network_.run_for(1s);
  EXPECT_EQ(send_message(sender_, receiver_), SendResult::kSent);
  network_.run_for(10s);
  EXPECT_TRUE(get_process(receiver_).unraised_losses.empty());
}

TEST_F(MissedMessage, IsNotReportedIfOnlyItsAcknowledgementWasLost) {
  network_.block_link(first_client_, get_server(0));
  send_message(sender_, receiver_);
  network_.run_for(5s);
  get_node(get_server(0)).receive_messages(get_process(sender_));
  heal_after(1s);
  network_.run_for(5s);
  EXPECT_EQ(count_deliveries(), 1);
  EXPECT_TRUE(get_process(receiver_).unraised_losses.empty());
}

class SleepingClient : public Redelivery {
 protected:
  /// Leaves a backlog on the first server.
  SleepingClient() {
    world_.owning_client = first_client_;
    network_.isolate_node(first_client_);
    network_.pause_node(get_node(first_client_).get_node());
    send_message(sender_, receiver_);
    network_.run_for(5s);
  }
  void drain_and_stop_server(NodeId server) {
    bool is_stopped = false;
    simulation_.drain_and_stop_node(get_node(server), [&] { is_stopped = true; });
    ASSERT_TRUE(network_.run_until([&] { return is_stopped; }));
  }
  /// Returns the senders for which the receiver's `recv` raises.
  std::set<GlobalId> wake_client() {
    network_.run_for(20s);
    network_.resume_node(get_node(first_client_).get_node());
    heal_after(0s);
    network_.run_for(15s);
    return get_process(receiver_).unraised_losses;
  }
};

TEST_F(SleepingClient, GetsANoticeThatTwoDrainsHaveHandedOver) {
  exit_sender();
  const NodeId successor = get_server(1);
  drain_and_stop_server(sender_.node);
  drain_and_stop_server(successor);
  EXPECT_EQ(wake_client(), std::set{sender_});
}

TEST_F(SleepingClient, IsToldOfTheBacklogOfAMigratedSender) {
  migrate_process(sender_, get_server(1));
  EXPECT_EQ(wake_client(), std::set{sender_});
}

TEST_F(SleepingClient, IsToldOfTheBacklogOfASenderThatADrainHasMoved) {
  drain_and_stop_server(sender_.node);
  EXPECT_EQ(wake_client(), std::set{sender_});
}

TEST_F(SleepingClient, IsNotToldOfAnotherServersDrainOrOfALaterCrash) {
  drain_and_stop_server(get_server(3));
  EXPECT_TRUE(wake_client().empty());
  EXPECT_EQ(count_deliveries(), 1);
  network_.crash_node(get_node(get_server(2)).get_node());
  network_.run_for(15s);
  EXPECT_TRUE(get_process(receiver_).unraised_losses.empty());
}

}  // namespace
}  // namespace alate
