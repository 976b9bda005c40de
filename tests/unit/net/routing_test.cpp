#include <sys/eventfd.h>

#include <gmock/gmock.h>

#include "unit/net/test_network.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;

TEST_F(NetworkTest, ServersConnectOnDemand) {
  TestNode& first = add_server();
  TestNode& second = add_server();
  first.learn_address(second);
  expect_ordered_delivery(first, second);
  expect_ordered_delivery(second, first);
  expect_ordered_delivery(first, first);
}

TEST_F(NetworkTest, SimultaneousDialsDeliverOrReportAReset) {
  for (int round = 0; round < 10; ++round) {
    TestNode& first = add_server();
    TestNode& second = add_server();
    first.learn_address(second);
    second.learn_address(first);
    first.reset_routers = second.reset_routers = {kAllRouters};
    ASSERT_TRUE(poll_until([&] {
      if (!std::exchange(first.reset_routers, {}).empty()) first.send_to(second, "ping");
      if (!std::exchange(second.reset_routers, {}).empty()) second.send_to(first, "ping");
      return !first.payloads.empty() && !second.payloads.empty();
    }));
  }
}

TEST_F(NetworkTest, ResolvesAHostName) {
  TestNode& server = add_server();
  TestNode& client = add_client();
  const uint16_t port = parse_host_port(server.transport->get_address()).port;
  client.transport->resolve_address(format_host_port("localhost", port));
  ASSERT_TRUE(poll_until([&] { return client.resolved_node != kNoNode; }));
  EXPECT_EQ(client.resolved_node, server.get_id());
  expect_ordered_delivery(client, server);
}

TEST_F(NetworkTest, RefusedConnectionIsATemporaryError) {
  TestNode& client = add_client();
  client.transport->resolve_address(reserve_address());
  ASSERT_TRUE(poll_until([&] { return !client.address_error.message.empty(); }));
  EXPECT_THAT(client.address_error.message, testing::HasSubstr("refused"));
  EXPECT_FALSE(client.address_error.is_permanent);
}

TEST_F(NetworkTest, FramesForAClientAreRelayed) {
  TestNode& relay = add_server();
  TestNode& server = add_server();
  TestNode& first_client = add_client();
  TestNode& second_client = add_client();
  for (const TestNode* node : {&server, &first_client, &second_client}) {
    node->learn_address(relay);
    node->send_to(relay, "hello");
  }
  ASSERT_TRUE(poll_until([&] { return relay.payloads.size() == 3; }));
  expect_ordered_delivery(server, first_client);
  expect_ordered_delivery(first_client, second_client);
  expect_ordered_delivery(second_client, first_client);
}

TEST_F(NetworkTest, LongSearchFindsAClientThatConnectsLater) {
  TestNode& relay = add_server();
  TestNode& server = add_server();
  TestNode& client = add_client();
  server.learn_address(relay);
  expect_ordered_delivery(server, relay);
  const Instant connect_time = Clock::now() + 3s;
  ASSERT_TRUE(poll_until([&] {
    server.send_to(client, "probe");
    if (Clock::now() > connect_time) client.learn_address(relay);
    return !client.payloads.empty();
  }));
}

TEST_F(NetworkTest, ClientUsesARelayForAServerThatItCannotDial) {
  TestNode& relay = add_server();
  TestNode& server = add_server();
  TestNode& client = add_client();
  relay.learn_address(server);
  expect_ordered_delivery(relay, server);
  client.learn_address(relay);
  expect_ordered_delivery(client, relay);
  client.transport->set_node_address(server.get_id(), reserve_address());
  expect_ordered_delivery(client, server);
}

TEST_F(NetworkTest, RoutersCarryFramesWithinAndBetweenMachines) {
  const RouterServerOptions first_options = make_router_options(2);
  const RouterServerOptions second_options = make_router_options(1);
  const TestRouter first_router(first_options);
  const TestRouter second_router(second_options);
  TestNode& ring_node = attach_node(first_options, 0);
  AttachedTransportOptions socket_attachment = make_attachment(first_options, 1);
  socket_attachment.uses_socket_for_frames = true;
  TestNode& socket_node = add_node(create_attached_transport(socket_attachment));
  TestNode& remote_node = attach_node(second_options, 0);
  ring_node.learn_address(remote_node);
  expect_ordered_delivery(ring_node, socket_node);
  expect_ordered_delivery(socket_node, ring_node);
  expect_ordered_delivery(ring_node, remote_node);
  expect_ordered_delivery(remote_node, socket_node);
}

TEST_F(NetworkTest, BatchingKeepsEveryFrameInOrder) {
  RouterServerOptions options = make_router_options(1);
  options.max_batch_interval = 2ms;
  options.slot_count = 14;
  options.router.advertised_addresses.resize(options.slot_count, "unused:1");
  const TestRouter router(options);
  std::vector<TestNode*> nodes;
  nodes.reserve(options.slot_count);
  for (size_t slot = 0; slot < options.slot_count; ++slot)
    nodes.push_back(&attach_node(options, slot));
  TestNode& remote = add_server();
  nodes[0]->learn_address(remote);

  std::vector<Bytes> expected;
  for (const Instant end = Clock::now() + 300ms; Clock::now() < end;) {
    const ByteView payload = expected.emplace_back(std::to_string(expected.size()));
    expected.size() % 3 == 0 ? nodes[0]->send_to(remote, payload)
                             : nodes[0]->send_deferrable(remote, payload);
    for (const TestNode* sender : nodes) {
      for (const TestNode* receiver : nodes) sender->send_deferrable(*receiver, "diffuse");
    }
    for (const TestNode* node : nodes) {
      ASSERT_TRUE(
          poll_until([&] { return node->payloads.size() == expected.size() * nodes.size(); }));
    }
  }
  ASSERT_TRUE(poll_until([&] { return remote.payloads.size() == expected.size(); }));
  EXPECT_EQ(remote.payloads, expected);
}

TEST(RingStreamTest, NotifiesOnlyForTheRequestedUrgency) {
  RingStream::Resources resources = RingStream::create_resources();
  RingStream::Resources copies;
  for (size_t index = 0; index < copies.size(); ++index) {
    copies[index] = FileDescriptor(::dup(resources[index].get()));
  }
  RingStream writer({}, std::move(resources), RingStream::kCreator);
  RingStream reader({}, std::move(copies), RingStream::kAcceptor);
  const auto is_notified = [&](Urgency requested, Urgency written) {
    EXPECT_TRUE(reader.request_notification(requested));
    writer.write_some("x");
    writer.notify_reader(written);
    ByteQueue input;
    EXPECT_TRUE(reader.read_ring(input));
    eventfd_t count = 0;
    return ::eventfd_read(reader.get_notification_descriptor(), &count) == 0;
  };
  EXPECT_FALSE(is_notified(Urgency::kUrgent, Urgency::kDeferrable));
  EXPECT_TRUE(is_notified(Urgency::kDeferrable, Urgency::kDeferrable));
  EXPECT_TRUE(is_notified(Urgency::kUrgent, Urgency::kUrgent));
}

TEST_F(NetworkTest, PausedNodeStallsNoNeighborAndItsBulkFramesAreOvertaken) {
  constexpr size_t kBulkFrameCount = 300;
  const RouterServerOptions options = make_router_options(3);
  const TestRouter router(options);
  TestNode& sender = attach_node(options, 0);
  TestNode& paused = attach_node(options, 1);
  TestNode& neighbor = attach_node(options, 2);
  expect_ordered_delivery(paused, sender);
  paused.is_paused = true;
  for (size_t index = 0; index < kBulkFrameCount; ++index) {
    sender.send_to(paused, Bytes(64 << 10, 'b'), TransportLane::kBulk);
  }
  sender.send_to(neighbor, "after", TransportLane::kBulk);
  ASSERT_TRUE(poll_until([&] { return !neighbor.bulk_payloads.empty(); }));
  sender.send_to(paused, "urgent");
  expect_ordered_delivery(sender, neighbor);

  paused.is_paused = false;
  ASSERT_TRUE(poll_until([&] { return !paused.payloads.empty(); }));
  EXPECT_LT(paused.bulk_payloads.size(), 20);
  EXPECT_TRUE(poll_until([&] { return paused.bulk_payloads.size() == kBulkFrameCount; }));
}

TEST_F(NetworkTest, NodesAttachToAReplacedRouter) {
  const RouterServerOptions options = make_router_options(1);
  std::optional<TestRouter> router(options);
  AttachedTransportOptions attachment = make_attachment(options, 0);
  attachment.on_router_missing = [&] { router.emplace(options); };
  TestNode& node = add_node(create_attached_transport(attachment));
  TestNode& remote = add_server();
  node.learn_address(remote);
  expect_ordered_delivery(node, remote);

  router.reset();
  ASSERT_TRUE(poll_until([&] { return !node.reset_routers.empty(); }));
  EXPECT_THAT(node.reset_routers, Contains(kAllRouters));
  expect_ordered_delivery(node, remote);
  EXPECT_THAT(remote.reset_routers, Contains(options.router.id));
}

TEST_F(NetworkTest, RouterThatReadsNothingIsReportedAsStalled) {
  const RouterServerOptions options = make_router_options(1);
  const RouterServer router_that_never_runs(options);
  AttachedTransportOptions attachment = make_attachment(options, 0);
  std::vector<Duration> stall_times;
  attachment.on_router_stalled = [&](Duration time) { stall_times.push_back(time); };
  TestNode& node = add_node(create_attached_transport(attachment));
  node.send_to(node, "ping");
  ASSERT_TRUE(poll_until([&] { return stall_times.size() == 2; }));
  EXPECT_GT(stall_times[1], stall_times[0]);
}

TEST_F(NetworkTest, FrameForAnOldIncarnationReportsItsExit) {
  const RouterServerOptions options = make_router_options(2);
  const TestRouter router(options);
  TestNode& sender = attach_node(options, 0);
  TestNode& old_node = attach_node(options, 1);
  expect_ordered_delivery(old_node, sender);
  const NodeId old_id = old_node.get_id();
  old_node.transport.reset();
  TestNode& new_node = attach_node(options, 1, 2);
  expect_ordered_delivery(new_node, sender);

  sender.transport->send_frame(old_id, TransportLane::kNormal, "stale");
  sender.send_to(new_node, "fresh");
  ASSERT_TRUE(
      poll_until([&] { return !sender.exited_nodes.empty() && !new_node.payloads.empty(); }));
  EXPECT_THAT(sender.exited_nodes, ElementsAre(old_id));
  EXPECT_THAT(new_node.payloads, ElementsAre("fresh"));
}

TEST_F(NetworkTest, BlockedPollsLoseNoWakeUp) {
  constexpr size_t kRoundCount = 2000;
  const RouterServerOptions options = make_router_options(2);
  const TestRouter router(options);
  TestNode& first = attach_node(options, 0);
  TestNode& second = attach_node(options, 1);
  std::jthread echo_thread([&] {
    for (size_t round = 0; round <= kRoundCount; ++round) {
      while (second.payloads.size() <= round) second.transport->poll(1h, second);
      second.send_to(first, second.payloads[round]);
    }
  });
  for (size_t round = 0; round < kRoundCount; ++round) {
    const Bytes payload(round % 100 == 0 ? 600'000 : 10, 'p');
    first.send_to(second, payload);
    while (first.payloads.size() <= round) first.transport->poll(1h, first);
    ASSERT_TRUE(first.payloads[round] == payload);
  }
  first.send_to(second, "last");
  first.transport->flush_frames();
}

TEST_F(NetworkTest, InterruptEndsABlockedPoll) {
  TestNode& node = add_client();
  std::atomic<int> requested_count = 0;
  std::atomic<int> observed_count = 0;
  constexpr int kInterruptCount = 2000;
  std::jthread poll_thread([&] {
    while ((observed_count = requested_count.load()) < kInterruptCount) {
      node.transport->poll(1h, node);
    }
  });
  while (requested_count < kInterruptCount) {
    ++requested_count;
    node.transport->interrupt_poll();
    while (observed_count < requested_count) std::this_thread::yield();
  }
  EXPECT_EQ(observed_count, kInterruptCount);
}

}  // namespace
}  // namespace alate
