#include "unit/cluster/simulation/scripted_scenario.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

class Redelivery : public ScriptedScenario {
 protected:
  size_t count_deliveries() {
    const auto& messages = world_.history.get_streams().at({sender_, receiver_}).messages;
    return std::ranges::count_if(messages,
                                 [](const auto& message) { return message.is_delivered; });
  }
  void exit_sender() { get_node(get_server(0)).exit_process(get_process(sender_)); }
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

}  // namespace
}  // namespace alate
