#include "node/heartbeat_responder.h"

#include "cluster/channel/channel.h"
#include "cluster/channel/endpoint.h"
#include "unit/net/test_network.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

Bytes make_heartbeat(uint64_t timestamp_ms) {
  HeaderBuffer buffer;
  PacketHeader{.flags = PacketHeader::kRequestsReply, .timestamp_ms = timestamp_ms}.write(buffer);
  return Bytes(buffer.get_bytes());
}

class HeartbeatResponderTest : public NetworkTest {
 protected:
  void expect_notice_behind_backlog(TestNode& peer, TestNode& stalled) {
    const HeartbeatResponder responder(*stalled.transport);
    stalled.is_paused = true;
    std::vector<Bytes> packets(64, Bytes(64 << 10, '\0'));
    packets.push_back(make_heartbeat(7));
    for (const Bytes& packet : packets) peer.send_to(stalled, packet);
    ASSERT_TRUE(poll_until([&] { return !peer.payloads.empty(); }));
    EXPECT_EQ(peer.payloads[0], make_stall_notice(packets.back()));

    stalled.is_paused = false;
    ASSERT_TRUE(poll_until([&] { return stalled.payloads.size() >= packets.size(); }));
    EXPECT_TRUE(stalled.payloads == packets);
    EXPECT_EQ(peer.payloads.size(), 1);
  }
};

TEST_F(HeartbeatResponderTest, AnswersForANodeBehindARouter) {
  const RouterServerOptions options = make_router_options(2);
  const TestRouter router(options);
  expect_notice_behind_backlog(attach_node(options, 0), attach_node(options, 1));
}

TEST_F(HeartbeatResponderTest, AcceptsAConnectionAndAnswersForAStandaloneNode) {
  TestNode& client = add_client();
  TestNode& server = add_server();
  client.learn_address(server);
  expect_notice_behind_backlog(client, server);
}

TEST_F(HeartbeatResponderTest, StopsAnsweringAfterTheMaximumStallUntilTheNextPoll) {
  TestNode& client = add_client();
  TestNode& server = add_server();
  client.learn_address(server);
  // The handshake must not count against the stall, and a loaded machine must send during it.
  client.send_to(server, make_heartbeat(1));
  ASSERT_TRUE(poll_until([&] { return !server.payloads.empty(); }));
  const HeartbeatResponder responder(*server.transport, /*max_stall_duration=*/2s);
  server.is_paused = true;
  const auto wait_for_notice = [&] {
    return poll_until([&] {
      client.send_to(server, make_heartbeat(1));
      return !client.payloads.empty();
    });
  };
  ASSERT_TRUE(wait_for_notice());
  Instant last_notice_time;
  ASSERT_TRUE(poll_until([&] {
    client.send_to(server, make_heartbeat(1));
    if (!std::exchange(client.payloads, {}).empty()) last_notice_time = Clock::now();
    return Clock::now() - last_notice_time > 1s;
  }));
  server.transport->poll({}, server);
  EXPECT_TRUE(wait_for_notice());
}

}  // namespace
}  // namespace alate
