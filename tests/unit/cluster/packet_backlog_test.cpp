#include "cluster/channel/packet_backlog.h"

#include <gtest/gtest.h>

#include "cluster/channel/endpoint.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

struct BufferedEndpoint final : PacketSink {
  explicit BufferedEndpoint(NodeId id) : endpoint({.node_id = id}, *this) {}
  void send_packet(NodeId /*destination*/, Lane /*lane*/, ByteView header, ByteView body) override {
    packets.push_back(Bytes(header) + Bytes(body));
  }
  std::vector<Bytes> run_until(Instant now) {
    endpoint.advance_time(now);
    endpoint.handle_timeout();
    endpoint.flush();
    return std::exchange(packets, {});
  }

  std::vector<Bytes> packets;
  Endpoint endpoint;
};

TEST(PacketBacklog, KeepsTheOrderOfEachSourceAndLetsASmallPacketPass) {
  PacketBacklog backlog;
  for (const char* bytes : {"first large packet", "second large packet", "end"}) {
    backlog.push_packet(1, bytes);
  }
  EXPECT_EQ(backlog.pop_packet().bytes, "first large packet");
  backlog.push_packet(2, "request");
  EXPECT_EQ(backlog.pop_packet().source, 2);
  EXPECT_FALSE(backlog.has_source(2));
  EXPECT_EQ(backlog.pop_packet().bytes, "second large packet");
  EXPECT_TRUE(backlog.has_source(1));
  EXPECT_EQ(backlog.pop_packet().bytes, "end");
  EXPECT_TRUE(backlog.is_empty());
}

TEST(PacketBacklog, DelaysNoHeartbeat) {
  BufferedEndpoint busy(1);
  BufferedEndpoint peer(2);
  busy.endpoint.watch_peer(2);
  peer.endpoint.send_frame(1, ServiceId::kSignals, "never applied");
  for (Instant now; now < Instant(20s); now += 50ms) {
    for (const Bytes& packet : peer.run_until(now)) busy.endpoint.handle_heartbeat(2, packet);
    for (const Bytes& packet : busy.run_until(now)) peer.endpoint.handle_packet(1, packet);
  }
  EXPECT_EQ(busy.endpoint.get_counters().timeout_count, 0);
  EXPECT_EQ(peer.endpoint.get_counters().timeout_count, 0);
  EXPECT_EQ(peer.endpoint.get_counters().retransmission_count, 0);
}

TEST(PacketBacklog, DelaysNoHeartbeatOfANewEpoch) {
  BufferedEndpoint busy(1);
  BufferedEndpoint peer(2);
  peer.endpoint.watch_peer(1);
  for (Instant now; now < Instant(20s); now += 50ms) {
    const bool is_partitioned = peer.endpoint.get_epoch(1) == 0;
    for (const Bytes& packet : peer.run_until(now)) {
      if (!is_partitioned) busy.endpoint.handle_heartbeat(2, packet);
    }
    for (const Bytes& packet : busy.run_until(now)) peer.endpoint.handle_packet(1, packet);
  }
  EXPECT_EQ(peer.endpoint.get_epoch(1), 1);
}

}  // namespace
}  // namespace alate
