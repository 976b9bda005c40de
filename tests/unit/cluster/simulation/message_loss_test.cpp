// Seeded outages against one rule: a message arrives, or its loss is reported to somebody.

#include "unit/cluster/simulation/simulation.h"

#include <gtest/gtest.h>

namespace alate {
namespace {

using namespace std::chrono_literals;

class MessageLoss : public testing::TestWithParam<uint64_t> {
 protected:
  void TearDown() override { EXPECT_EQ(world_.history.get_violation(), ""); }

  ModelNode& get_server(size_t index) { return *simulation_.get_nodes()[index]; }

  /// Returns whether the message was accepted.
  bool send_message(GlobalId sender, GlobalId target) {
    SendResult result = SendResult::kNodeDown;
    simulation_.run_process(sender, [&](ModelNode& node, ModelProcess& process) {
      result = node.send_message(process, SignalKind::kMessage, target);
    });
    return result == SendResult::kSent;
  }

  Simulation simulation_{GetParam(), 4};
  ModelWorld& world_ = simulation_.get_world();
  SimulatedNetwork& network_ = simulation_.get_network();
};

TEST_P(MessageLoss, RepeatedOutagesLoseNoMessageOfASenderThatNeverAsks) {
  network_.conditions.min_delay = network_.conditions.max_delay = 5ms;
  const GlobalId sender = get_server(0).create_process().pid;
  const GlobalId receiver = get_server(1).create_process().pid;
  const size_t message_count = 1 + network_.draw_integer(20);
  network_.partition_pair(sender.node, receiver.node);
  for (size_t index = 0; index < message_count; ++index)
    ASSERT_TRUE(send_message(sender, receiver));

  const Endpoint& endpoint = get_server(0).get_node().endpoint;
  for (size_t outage_count = 2 + network_.draw_integer(3); outage_count > 0; --outage_count) {
    network_.partition_pair(sender.node, receiver.node);
    network_.run_for(network_.draw_duration(5s, 30s));
    if (network_.draw_boolean(0.2)) simulation_.run_process(sender, &ModelNode::exit_process);
    network_.heal_partitions();
    ASSERT_TRUE(network_.run_until([&] { return !endpoint.is_unreachable(receiver.node); }));
    network_.run_for(network_.draw_duration(0ms, 25ms));  // The redelivery takes a few round trips.
  }
  network_.run_for(10s);
  EXPECT_EQ(world_.delivery_count, message_count);
  EXPECT_TRUE(world_.logged_losses.empty());
}

TEST_P(MessageLoss, LossAtAServerIsLoggedIfItsSenderExitsUntold) {
  const GlobalId sender = get_server(0).create_process().pid;
  const GlobalId receiver = get_server(1).create_process().pid;
  network_.crash_node(get_server(1).get_node());
  ASSERT_TRUE(send_message(sender, receiver));
  network_.run_for(network_.draw_duration(0s, 10s));
  if (network_.draw_boolean(0.3)) {
    simulation_.run_process(sender, [&](ModelNode& node, ModelProcess&) {
      node.get_migration().evict_process(sender, get_server(2).get_member().id);
    });
    network_.run_for(5s);
  }
  bool is_told = false;
  ASSERT_TRUE(simulation_.run_process(sender, [&](ModelNode& node, ModelProcess& process) {
    is_told = !process.unraised_losses.empty() && network_.draw_boolean(0.3);
    if (is_told) node.receive_messages(process);
    node.exit_process(process);
  }));
  network_.run_for(kRedeliveryTimeout + 30s);
  EXPECT_EQ(world_.logged_losses.size(), is_told ? 0 : 1);
}

TEST_P(MessageLoss, SleepingClientGetsEachMessageOrAReport) {
  enum class Fault : uint8_t { kNone, kCrash, kDrain, kClusterRestart, kOtherCrash, kCount };
  const NodeId client = world_.owning_client = simulation_.add_client();
  SimulatedNode& client_node = world_.nodes.at(client)->get_node();
  ModelProcess& parent = world_.nodes.at(client)->create_process();
  ModelNode& host = get_server(0);
  while (host.get_processes().empty()) {
    simulation_.run_process(parent.pid, [&](ModelNode& node, ModelProcess& process) {
      node.spawn_child(process, SignalKind::kSpawn, host.get_member().id);
    });
    network_.run_for(1s);
  }
  const GlobalId worker = host.get_processes().begin()->first;

  network_.pause_node(client_node);
  network_.isolate_node(client);
  network_.run_for(network_.draw_duration(0s, 6s));
  ASSERT_TRUE(send_message(worker, parent.pid));
  const bool has_exited = network_.draw_boolean(0.5);
  if (has_exited) simulation_.run_process(worker, &ModelNode::exit_process);
  const bool is_long = network_.draw_boolean(0.3);
  network_.run_for(network_.draw_duration(0s, is_long ? 10min : 8s));
  const auto fault = network_.draw_enumerator<Fault>();
  if (fault == Fault::kDrain) {
    simulation_.drain_and_stop_node(host, [] {});
  } else if (fault == Fault::kClusterRestart) {
    for (size_t index = 0; index < 4; ++index) network_.crash_node(get_server(index).get_node());
    for (size_t index = 0; index < 4; ++index)
      simulation_.restart_node(get_server(index).get_node());
  } else if (fault != Fault::kNone) {
    network_.crash_node(get_server(fault == Fault::kCrash ? 0 : 2).get_node());
  }
  network_.run_for(is_long ? 7min : 10s);
  network_.resume_node(client_node);
  network_.run_for(network_.draw_duration(0s, 20s));
  network_.heal_partitions();
  for (int second = 0; second < 90; ++second) {
    simulation_.reconnect_clients();
    network_.run_for(1s);
  }

  SCOPED_TRACE(static_cast<int>(fault));
  EXPECT_TRUE(world_.delivery_count == 1 || !parent.unraised_losses.empty());
  if (!is_long && (fault == Fault::kNone || fault == Fault::kOtherCrash))
    EXPECT_TRUE(parent.unraised_losses.empty());
  if (!is_long) EXPECT_LE(parent.unraised_losses.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MessageLoss, testing::Range<uint64_t>(0, 30));

}  // namespace
}  // namespace alate
