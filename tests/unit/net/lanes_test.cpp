// The priority lane and the datagram lane, on real sockets.

#include <gmock/gmock.h>

#include <random>

#include "unit/net/test_network.h"

namespace alate {
namespace {

class LaneTest : public NetworkTest {
 protected:
  /// Repeats the datagram, because the first ones can precede the session.
  void expect_datagram_delivery(const TestNode& sender, TestNode& receiver) {
    const Bytes payload(kMaxDatagramPayloadSize, 'd');
    receiver.datagram_payloads.clear();
    ASSERT_TRUE(poll_until([&] {
      sender.send_to(receiver, payload, TransportLane::kDatagram);
      return std::ranges::count(receiver.datagram_payloads, payload) > 0;
    }));
  }

  void connect_nodes(const TestNode& dialer, TestNode& server) {
    dialer.learn_address(server);
    dialer.send_to(server, "first");
    ASSERT_TRUE(poll_until([&] { return !std::exchange(server.payloads, {}).empty(); }));
  }

  static SocketAddress get_socket_address(const std::string& address) {
    return look_up_address(parse_host_port(address));
  }
};

TEST_F(LaneTest, PriorityFrameWaitsOnlyForTheWindowOfAConnection) {
  constexpr size_t kFrameCount = 200;
  TestNode& server = add_server();
  TestNode& client = add_client();
  connect_nodes(client, server);
  for (size_t index = 0; index < kFrameCount; ++index) client.send_to(server, Bytes(60'000, 'n'));
  client.transport->flush_frames();
  client.send_to(server, "priority", TransportLane::kPriority);
  ASSERT_TRUE(poll_until([&] { return server.payloads.size() > kFrameCount; }));
  EXPECT_LE(std::ranges::find(server.payloads, "priority") - server.payloads.begin(), 2);
}

TEST_F(LaneTest, EachLaneKeepsItsOrderWhileFramesAreSplit) {
  std::mt19937 random(1);
  TestNode& server = add_server();
  for (int round = 0; round < 10; ++round) {
    TestNode& client = add_client();
    client.learn_address(server);
    std::vector<Bytes> normal_payloads;
    std::vector<Bytes> bulk_payloads;
    size_t step = 0;
    ASSERT_TRUE(poll_until([&] {
      const bool is_bulk = random() % 2 == 0;
      const Bytes& payload = (is_bulk ? bulk_payloads : normal_payloads)
                                 .emplace_back(random() % (1 << random() % 20), 'a' + step % 26);
      client.send_to(server, payload, is_bulk ? TransportLane::kBulk : TransportLane::kNormal);
      return ++step == 100;
    }));
    ASSERT_TRUE(
        poll_until([&] { return server.payloads.size() + server.bulk_payloads.size() == step; }));
    EXPECT_TRUE(std::exchange(server.payloads, {}) == normal_payloads);
    EXPECT_TRUE(std::exchange(server.bulk_payloads, {}) == bulk_payloads);
  }
}

TEST_F(LaneTest, DatagramsPassBothWaysBetweenClientsServersAndRouters) {
  const RouterServerOptions options = make_router_options(2);
  const TestRouter router(options);
  TestNode& attached = attach_node(options, 1);
  TestNode& server = add_server();
  for (const auto& [dialer, acceptor] :
       {std::pair(&add_client(), &server), {&add_client(), &attached}, {&attached, &server}}) {
    connect_nodes(*dialer, *acceptor);
    expect_datagram_delivery(*acceptor, *dialer);
    expect_datagram_delivery(*dialer, *acceptor);
  }
}

TEST_F(LaneTest, ServerWhoseUdpPortIsTakenUsesOnlyConnections) {
  const std::string address = reserve_address();
  const FileDescriptor occupant = bind_udp(get_socket_address(address));
  TestNode& server = add_node(create_standalone_transport({kTestSecret, address, address}));
  TestNode& client = add_client();
  connect_nodes(client, server);
  client.send_to(server, "dropped", TransportLane::kDatagram);
  expect_ordered_delivery(client, server);
  expect_ordered_delivery(server, client);
  EXPECT_THAT(server.datagram_payloads, testing::IsEmpty());
}

TEST_F(LaneTest, ForgedDatagramsAreIgnored) {
  TestNode& server = add_server();
  TestNode& client = add_client();
  connect_nodes(client, server);
  const SocketAddress target = get_socket_address(server.transport->get_address());
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM, 0));
  const RouterId client_router = get_router_id(client.get_id());
  std::mt19937 random(1);
  size_t size = 0;
  ASSERT_TRUE(poll_until([&] {
    Bytes datagram(view_as_bytes(&client_router));
    std::generate_n(std::back_inserter(datagram), size, std::ref(random));
    ::sendto(socket.get(), datagram.data(), size, 0,
             reinterpret_cast<const sockaddr*>(&target.storage), target.size);
    return ++size == 1500;
  }));
  EXPECT_THAT(server.datagram_payloads, testing::IsEmpty());
  expect_datagram_delivery(server, client);
  expect_datagram_delivery(client, server);
}

}  // namespace
}  // namespace alate
