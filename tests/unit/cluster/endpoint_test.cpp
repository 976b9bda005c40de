#include "cluster/channel/endpoint.h"

#include <gtest/gtest.h>

#include <deque>

#include "unit/cluster/simulated_network.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

struct RecordingService final : Service {
  explicit RecordingService(SimulatedNode& node) {
    node.endpoint.register_service(ServiceId::kJobs, *this);
  }
  void handle_frame(NodeId /*source*/, ByteView payload) override {
    if (payload == "malformed") throw DecodeError("test frame is malformed");
    frames.emplace_back(payload);
  }
  void handle_epoch_end(NodeId /*peer*/) override { ++epoch_end_count; }
  void handle_peer_exit(NodeId /*peer*/) override { ++exit_count; }
  void handle_writable(NodeId /*peer*/) override { ++writable_count; }

  std::vector<Bytes> frames;
  int epoch_end_count = 0;
  int exit_count = 0;
  int writable_count = 0;
};

/// Two clients with no server, so that membership adds no traffic or watches.
class EndpointTest : public testing::Test {
 protected:
  void send_frame(ByteView payload, Lane lane = Lane::kNormal) {
    sender_.endpoint.send_frame(receiver_.get_id(), ServiceId::kJobs, payload, lane);
  }

  SimulatedNetwork network_{1};
  SimulatedNode& sender_ = network_.add_client();
  SimulatedNode& receiver_ = network_.add_client();
  RecordingService sender_events_{sender_};
  RecordingService receiver_events_{receiver_};
};

TEST_F(EndpointTest, FirstFrameArrivesAfterOneDelay) {
  network_.conditions = {.min_delay = 10ms, .max_delay = 10ms};
  send_frame("first");
  network_.run_for(10ms);
  EXPECT_EQ(receiver_events_.frames, std::vector<Bytes>{"first"});
}

TEST_F(EndpointTest, DeferrableFrameWaitsForItsBatchAnotherFrameOrAFullPacket) {
  const auto send_deferrable_frame = [this](size_t size) {
    sender_.endpoint.send_deferrable_frame(receiver_.get_id(), ServiceId::kJobs, Bytes(size, 'x'),
                                           {});
  };
  const auto count_received_frames = [this] {
    network_.run_for(20ms);
    return receiver_events_.frames.size();
  };
  sender_.endpoint.set_batching(true);
  send_deferrable_frame(100);
  EXPECT_EQ(count_received_frames(), 0);
  sender_.endpoint.release_batch();
  EXPECT_EQ(count_received_frames(), 1);
  send_deferrable_frame(100);
  send_frame("other");
  EXPECT_EQ(count_received_frames(), 3);
  send_deferrable_frame(5000);
  EXPECT_EQ(count_received_frames(), 4);
}

TEST_F(EndpointTest, FrameToSelfIsDeferredToFlush) {
  sender_.endpoint.send_frame(sender_.get_id(), ServiceId::kJobs, "a", Lane::kBulk, "b");
  EXPECT_TRUE(sender_events_.frames.empty());
  sender_.endpoint.flush();
  EXPECT_EQ(sender_events_.frames, std::vector<Bytes>{"ab"});
}

TEST_F(EndpointTest, DeliversInOrderOnceDespiteLossDuplicationAndReordering) {
  network_.conditions = {
      .loss_probability = 0.1, .duplicate_probability = 0.1, .reorder_probability = 0.1};
  std::vector<Bytes> expected;
  for (int index = 0; index < 2000; ++index) {
    expected.push_back(std::to_string(index) + Bytes(index % 100 == 0 ? 200'000 : index, 'x'));
    send_frame(expected.back());
    network_.run_for(1ms);
  }
  network_.run_for(30s);
  EXPECT_TRUE(receiver_events_.frames == expected);
  EXPECT_EQ(sender_events_.epoch_end_count, 0);
  EXPECT_GT(sender_.endpoint.get_counters().retransmission_count, 0);
}

TEST_F(EndpointTest, BulkFrameDoesNotDelayNormalFrame) {
  send_frame(Bytes(20 << 20, 'x'), Lane::kBulk);
  EXPECT_TRUE(sender_.endpoint.is_congested(receiver_.get_id(), Lane::kBulk));
  EXPECT_FALSE(sender_.endpoint.is_congested(receiver_.get_id()));
  send_frame("small");
  network_.run_for(1s);
  ASSERT_EQ(receiver_events_.frames.size(), 2);
  EXPECT_EQ(receiver_events_.frames[0], "small");
  EXPECT_EQ(sender_events_.writable_count, 1);
}

TEST_F(EndpointTest, TrafficInBothDirectionsNeedsNoOtherPackets) {
  sender_.endpoint.watch_peer(receiver_.get_id());
  for (int index = 0; index < 100; ++index) {
    send_frame("request");
    receiver_.endpoint.send_frame(sender_.get_id(), ServiceId::kJobs, "response");
    network_.run_for(100ms);
  }
  EXPECT_EQ(sender_.endpoint.get_counters().sent_packet_count, 100);
  EXPECT_EQ(receiver_.endpoint.get_counters().sent_packet_count, 100);
}

TEST_F(EndpointTest, IdleChannelIsSilentAndResumesInTheSameEpoch) {
  send_frame("before");
  network_.run_for(2s);
  const uint64_t packet_count = sender_.endpoint.get_counters().sent_packet_count;
  network_.run_for(10min);
  EXPECT_EQ(sender_.endpoint.get_counters().sent_packet_count, packet_count);
  send_frame("after");
  network_.run_for(5s);
  EXPECT_EQ(receiver_events_.frames, (std::vector<Bytes>{"before", "after"}));
  EXPECT_EQ(sender_events_.epoch_end_count, 0);
}

TEST_F(EndpointTest, DuplicateIsIgnoredAfterTheChannelHasBeenIdle) {
  network_.delay_next_packet(10min);
  send_frame("retransmitted");
  network_.run_for(11min);
  EXPECT_EQ(receiver_events_.frames.size(), 1);
}

TEST_F(EndpointTest, StalledBulkLaneDoesNotDelayHeartbeats) {
  network_.stall_lane(sender_.get_id(), receiver_.get_id(), Lane::kBulk, 10s);
  send_frame(Bytes(2 << 20, 'x'), Lane::kBulk);
  network_.run_for(11s);
  EXPECT_EQ(sender_events_.epoch_end_count, 0);
  EXPECT_EQ(receiver_events_.frames.size(), 1);
}

TEST_F(EndpointTest, StalledNormalLaneDoesNotDelayHeartbeats) {
  network_.conditions.datagram_loss_probability = 1;
  receiver_.endpoint.watch_peer(sender_.get_id());
  network_.stall_lane(sender_.get_id(), receiver_.get_id(), Lane::kNormal, 1min);
  send_frame(Bytes(2 << 20, 'x'));
  network_.run_for(61s);
  EXPECT_EQ(sender_events_.epoch_end_count, 0);
  EXPECT_EQ(receiver_events_.frames.size(), 1);
}

TEST_F(EndpointTest, DatagramsProveLivenessWhileTheConnectionDeliversLate) {
  receiver_.endpoint.watch_peer(sender_.get_id());
  // The queue grows to 8 s, and delivers a packet at least every 1.5 s.
  for (Duration elapsed{}; elapsed < 40s; elapsed += 1s) {
    network_.stall_connection(sender_.get_id(), receiver_.get_id(),
                              std::min<Duration>(elapsed / 2, 8s));
    send_frame("delayed");
    network_.run_for(1s);
  }
  network_.run_for(9s);
  EXPECT_EQ(sender_events_.epoch_end_count, 0);
  EXPECT_EQ(receiver_events_.frames.size(), 40);
}

TEST_F(EndpointTest, PeerThatAnswersOnlyDatagramsIsReportedWithinFiveSeconds) {
  sender_.endpoint.watch_peer(receiver_.get_id());
  for (Duration phase{}; phase < 750ms; phase += 50ms) {
    network_.run_for(12s + phase);
    ASSERT_FALSE(sender_.endpoint.is_unreachable(receiver_.get_id()));
    network_.stall_connection(sender_.get_id(), receiver_.get_id(), 10s);
    network_.stall_connection(receiver_.get_id(), sender_.get_id(), 10s);
    network_.run_for(4600ms);
    ASSERT_TRUE(sender_.endpoint.is_unreachable(receiver_.get_id()));
  }
}

TEST_F(EndpointTest, ShortPauseDoesNotDelayTheReportOfABlockedConnection) {
  sender_.endpoint.watch_peer(receiver_.get_id());
  for (Duration pause = 200ms; pause <= 2s; pause += 200ms) {
    network_.run_for(20s + pause);
    ASSERT_FALSE(sender_.endpoint.is_unreachable(receiver_.get_id()));
    network_.stall_connection(sender_.get_id(), receiver_.get_id(), 10s);
    network_.stall_connection(receiver_.get_id(), sender_.get_id(), 10s);
    network_.pause_node(receiver_);
    network_.run_for(pause);
    network_.resume_node(receiver_);
    network_.run_for(4600ms - pause);
    ASSERT_TRUE(sender_.endpoint.is_unreachable(receiver_.get_id()));
  }
}

TEST_F(EndpointTest, InputDoesNotDelayTheReportOfAConnectionThatIsBlockedOneWay) {
  receiver_.endpoint.watch_peer(sender_.get_id());
  network_.run_for(5s);
  network_.stall_connection(receiver_.get_id(), sender_.get_id(), 10s);
  network_.run_for(3s);
  send_frame("echoes nothing new");
  network_.run_for(1600ms);
  EXPECT_EQ(receiver_events_.epoch_end_count, 1);
}

TEST_F(EndpointTest, ConnectionOnACongestedLinkMayBeSilentForTwentySeconds) {
  network_.conditions = {.min_delay = 400ms, .max_delay = 400ms};
  sender_.endpoint.watch_peer(receiver_.get_id());
  const auto stall_connection = [this](Duration duration) {
    network_.stall_connection(sender_.get_id(), receiver_.get_id(), duration);
    network_.stall_connection(receiver_.get_id(), sender_.get_id(), duration);
  };
  network_.run_for(5s);
  stall_connection(17s);
  network_.run_for(25s);
  EXPECT_EQ(sender_events_.epoch_end_count, 0);
  stall_connection(1min);
  network_.run_for(21s);
  EXPECT_EQ(sender_events_.epoch_end_count, 1);
}

TEST_F(EndpointTest, CrashIsReportedInTimeAlthoughQueuedDataStillArrives) {
  receiver_.endpoint.watch_peer(sender_.get_id());
  for (Duration delay{}; delay < 20s; delay += 1s) {
    network_.stall_lane(sender_.get_id(), receiver_.get_id(), Lane::kNormal, delay);
    send_frame("delayed");
    network_.run_for(100ms);
  }
  network_.crash_node(sender_);
  network_.run_for(3800ms);
  EXPECT_GE(receiver_events_.epoch_end_count, 1);
}

TEST_F(EndpointTest, ManyUnansweredPeersDoNotMultiplyThePacketRate) {
  constexpr int kPeerCount = 150;
  for (int index = 0; index < kPeerCount; ++index)
    sender_.endpoint.watch_peer(network_.add_client().get_id());
  const auto count_packets = [this](Duration duration) {
    const uint64_t initial_count = sender_.endpoint.get_counters().sent_packet_count;
    network_.run_for(duration);
    return sender_.endpoint.get_counters().sent_packet_count - initial_count;
  };
  network_.run_for(3s);
  const uint64_t healthy_count = count_packets(15s);
  network_.isolate_node(sender_.get_id());
  EXPECT_LT(count_packets(15s), 2.5 * healthy_count);
  EXPECT_EQ(sender_.endpoint.get_counters().timeout_count / kPeerCount, 4);
  network_.heal_partitions();
  network_.run_for(800ms);
  EXPECT_FALSE(sender_.endpoint.has_recently_silent_peer());
}

TEST_F(EndpointTest, NodesOfAMachineSendHeartbeatsTogether) {
  Endpoint& other = network_.add_client().endpoint;
  for (Endpoint* endpoint : {&sender_.endpoint, &other}) {
    endpoint->watch_peer(receiver_.get_id());
    network_.run_for(2123ms);
  }
  const uint64_t sender_count = sender_.endpoint.get_counters().sent_packet_count;
  const uint64_t other_count = other.get_counters().sent_packet_count;
  ASSERT_TRUE(network_.run_until([&] {
    return sender_.endpoint.get_counters().sent_packet_count > sender_count ||
           other.get_counters().sent_packet_count > other_count;
  }));
  EXPECT_EQ(sender_.endpoint.get_counters().sent_packet_count, sender_count + 1);
  EXPECT_EQ(other.get_counters().sent_packet_count, other_count + 1);
}

TEST_F(EndpointTest, OneWayPartitionEndsTheEpochOnBothSides) {
  sender_.endpoint.watch_peer(receiver_.get_id());
  receiver_.endpoint.watch_peer(sender_.get_id());
  network_.run_for(10s);
  EXPECT_EQ(sender_events_.epoch_end_count, 0);
  network_.block_link(sender_.get_id(), receiver_.get_id());
  network_.run_for(3800ms);
  EXPECT_GE(sender_events_.epoch_end_count, 1);
  EXPECT_GE(receiver_events_.epoch_end_count, 1);
}

TEST_F(EndpointTest, TimeoutDoesNotRestartWhenThePeerEndsTheEpochInAOneWayPartition) {
  receiver_.endpoint.watch_peer(sender_.get_id());
  network_.run_for(10s);
  network_.block_link(sender_.get_id(), receiver_.get_id());
  network_.run_for(1s);
  sender_.endpoint.watch_peer(receiver_.get_id());
  network_.run_for(3800ms);
  EXPECT_TRUE(sender_.endpoint.is_unreachable(receiver_.get_id()));
}

TEST_F(EndpointTest, IdlePeerLearnsOfTheEpochEndWhenThePartitionHeals) {
  network_.partition_pair(sender_.get_id(), receiver_.get_id());
  send_frame("lost");
  network_.run_for(10s);
  EXPECT_TRUE(sender_.endpoint.is_unreachable(receiver_.get_id()));
  network_.heal_partitions();
  network_.run_for(300ms);
  EXPECT_FALSE(sender_.endpoint.is_unreachable(receiver_.get_id()));
  EXPECT_EQ(receiver_events_.epoch_end_count, 1);
  send_frame("delivered");
  network_.run_for(10ms);
  EXPECT_EQ(receiver_events_.frames, std::vector<Bytes>{"delivered"});
}

TEST_F(EndpointTest, OwnPauseDoesNotEndTheEpoch) {
  sender_.endpoint.watch_peer(receiver_.get_id());
  network_.run_for(1s);
  network_.pause_node(sender_);
  network_.run_for(20s);
  network_.resume_node(sender_);
  network_.run_for(10s);
  EXPECT_EQ(sender_events_.epoch_end_count, 0);
}

TEST_F(EndpointTest, RepeatedOwnStallsDoNotEndTheEpoch) {
  network_.conditions = {.min_delay = 10ms, .max_delay = 10ms};
  sender_.endpoint.watch_peer(receiver_.get_id());
  network_.run_for(1s);
  network_.stall_link(receiver_.get_id(), sender_.get_id(), 9100ms);
  for (int stall_count = 0; stall_count < 3; ++stall_count) {
    network_.stall_node(sender_);
    network_.run_for(3s);
    network_.resume_node(sender_);
  }
  network_.run_for(10s);
  EXPECT_EQ(sender_events_.epoch_end_count, 0);
}

/// Its peer reads the packets that it sends. Only ordered ones wait in a queue.
struct QueuedNode final : PacketSink {
  explicit QueuedNode(NodeId id) : endpoint({.node_id = id, .start_time = Instant(1h)}, *this) {}
  void send_packet(NodeId, Lane, ByteView header, ByteView body) override {
    if (get_packet_path(header) == PacketPath::kDatagram) return;
    (get_packet_path(header) == PacketPath::kOrdered ? ordered_packets : priority_packets)
        .push_back(Bytes(header) + Bytes(body));
  }
  void run_step(Instant now, QueuedNode& peer, size_t max_packet_count) {
    endpoint.advance_time(now);
    if (max_packet_count > 0) {
      for (const Bytes& packet : std::exchange(peer.priority_packets, {}))
        endpoint.handle_packet(peer.endpoint.get_node_id(), packet);
    }
    for (; max_packet_count > 0 && !peer.ordered_packets.empty(); --max_packet_count) {
      endpoint.handle_packet(peer.endpoint.get_node_id(), peer.ordered_packets.front());
      peer.ordered_packets.pop_front();
    }
    endpoint.handle_timeout();
    endpoint.flush();
  }
  std::deque<Bytes> ordered_packets;
  std::deque<Bytes> priority_packets;
  Endpoint endpoint;
};

TEST(EndpointBacklogTest, PeerThatReadsAFullWindowBetweenPausesDoesNotTimeOut) {
  QueuedNode sender(1);
  QueuedNode receiver(2);
  receiver.endpoint.watch_peer(1);
  for (int step = 0; step < 1000; ++step) {
    const Instant now = Instant(1h) + step * 10ms;
    if (step == 200) sender.endpoint.send_frame(2, ServiceId::kJobs, Bytes(8 << 20, 'x'));
    sender.run_step(now, receiver, SIZE_MAX);
    if (step < 200 || step % 120 == 0) receiver.run_step(now, sender, 2);
  }
  EXPECT_EQ(sender.endpoint.get_counters().timeout_count, 0);
  EXPECT_EQ(receiver.endpoint.get_counters().timeout_count, 0);
}

TEST(EndpointBacklogTest, SlowLinkEndsNoEpochAndDoesNotLimitALaterRate) {
  for (const Lane lane : {Lane::kNormal, Lane::kBulk}) {
    QueuedNode sender(1);
    QueuedNode receiver(2);
    receiver.endpoint.watch_peer(1);
    sender.endpoint.send_frame(2, ServiceId::kJobs, Bytes(16 << 20, 'x'), lane);
    const auto get_received_size = [&] {
      return receiver.endpoint.get_counters().received_byte_count;
    };
    // The link carries 1 Mbit/s for 30 s. Then it has no limit, and a round trip of 10 ms.
    for (uint64_t step = 0; step < 3030; ++step) {
      const Instant now = Instant(1h) + static_cast<int>(step) * 10ms;
      sender.run_step(now, receiver, SIZE_MAX);
      receiver.run_step(now, sender,
                        step >= 3000                         ? SIZE_MAX
                        : get_received_size() <= step * 1250 ? 1
                                                             : 0);
    }
    EXPECT_EQ(sender.endpoint.get_counters().timeout_count, 0);
    EXPECT_EQ(receiver.endpoint.get_counters().timeout_count, 0);
    EXPECT_GT(get_received_size(), 16 << 20);
  }
}

TEST_F(EndpointTest, StallNoticesPostponeTheTimeoutButConfirmNothing) {
  network_.stall_node(receiver_);
  send_frame("delayed");
  network_.run_for(20s);
  EXPECT_GT(sender_.endpoint.get_unconfirmed_duration(receiver_.get_id()), 19s);
  network_.resume_node(receiver_);
  network_.run_for(5s);
  EXPECT_EQ(receiver_events_.frames, std::vector<Bytes>{"delayed"});
  EXPECT_EQ(sender_events_.epoch_end_count, 0);
}

TEST_F(EndpointTest, PartitionOfAStalledPeerEndsTheEpoch) {
  network_.stall_node(receiver_);
  send_frame("lost");
  network_.run_for(10s);
  network_.block_link(sender_.get_id(), receiver_.get_id());
  network_.run_for(4s);
  EXPECT_EQ(sender_events_.epoch_end_count, 1);
}

TEST_F(EndpointTest, RequestToExitedPeerFailsWithoutTimeout) {
  send_frame("first");
  network_.run_for(1s);
  network_.stop_node(receiver_);
  network_.run_for(1ms);
  EXPECT_EQ(sender_events_.exit_count, 1);
  int failure_count = 0;
  sender_.requests.send_request(receiver_.get_id(), "method", {},
                                [&](auto reply) { failure_count += !reply; });
  network_.run_for(1ms);
  EXPECT_EQ(failure_count, 1);
}

TEST_F(EndpointTest, MalformedFrameEndsTheEpoch) {
  send_frame("malformed");
  send_frame("dropped");
  network_.run_for(10ms);
  EXPECT_EQ(sender_events_.epoch_end_count, 1);
  EXPECT_TRUE(receiver_events_.frames.empty());
}

}  // namespace
}  // namespace alate
