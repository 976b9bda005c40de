// Servers that send deferrable frames to many peers, which then travel as datagrams.

#include <gtest/gtest.h>

#include <deque>

#include "unit/cluster/simulated_network.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr size_t kServerCount = 20;
constexpr Duration kRoundInterval = 25ms;

/// Sends numbered frames, and checks the order and the delay of those that it receives.
struct NumberService final : Service {
  NumberService(SimulatedNetwork& network, SimulatedNode& node) : network(network), node(node) {
    node.endpoint.register_service(ServiceId::kJobs, *this);
  }
  void send_number(NodeId peer, size_t padding_size, bool is_deferrable) {
    Bytes payload;
    ByteWriter(payload).write_fixed(sent_counts[peer]++);
    ByteWriter(payload).write_fixed(network.get_now());
    payload.append(padding_size, 'x');
    is_deferrable ? node.endpoint.send_deferrable_frame(peer, ServiceId::kJobs, payload, {})
                  : node.endpoint.send_frame(peer, ServiceId::kJobs, payload);
  }
  void handle_frame(NodeId source, ByteView payload) override {
    ByteReader reader(payload);
    EXPECT_EQ(reader.read_fixed<uint64_t>(), received_counts[source]++);
    max_delay = std::max(max_delay, network.get_now() - reader.read_fixed<Instant>());
  }
  void handle_epoch_end(NodeId /*peer*/) override { ++epoch_end_count; }

  SimulatedNetwork& network;
  SimulatedNode& node;
  std::map<NodeId, uint64_t> sent_counts;
  std::map<NodeId, uint64_t> received_counts;
  Duration max_delay{};
  int epoch_end_count = 0;
};

class DiffuseCluster {
 public:
  explicit DiffuseCluster(uint64_t seed) : network(seed) {
    for (SimulatedNode* server : network.add_servers(kServerCount))
      services.emplace_back(network, *server);
    EXPECT_TRUE(network.run_until_converged());
    run_traffic(3s);
  }

  /// A frame is large, and one is not deferrable, each with `unusual_probability`.
  void run_traffic(Duration duration, double unusual_probability = 0) {
    for (; duration > Duration(); duration -= kRoundInterval) {
      for (NumberService& sender : services) {
        for (const NumberService& receiver : services) {
          if (&receiver == &sender) continue;
          sender.send_number(receiver.node.get_id(),
                             network.draw_boolean(unusual_probability) ? 3000 : 100,
                             !network.draw_boolean(unusual_probability));
        }
      }
      network.run_for(kRoundInterval);
    }
  }

  void expect_complete_delivery(Duration max_delay) {
    network.run_for(5s);
    for (NumberService& receiver : services) {
      EXPECT_EQ(receiver.epoch_end_count, 0);
      EXPECT_LE(receiver.max_delay, max_delay);
      for (NumberService& sender : services) {
        EXPECT_EQ(receiver.received_counts[sender.node.get_id()],
                  sender.sent_counts[receiver.node.get_id()]);
      }
    }
  }

  NodeId get_id(size_t index) const { return services[index].node.get_id(); }

  SimulatedNetwork network;
  std::deque<NumberService> services;
};

TEST(DiffuseTraffic, DoesNotWaitForAStalledConnection) {
  DiffuseCluster cluster(1);
  cluster.network.stall_connection(cluster.get_id(0), cluster.get_id(1), 3s);
  cluster.run_traffic(4s);
  cluster.expect_complete_delivery(1ms);
}

TEST(DiffuseTraffic, RepairsALostDatagramWithTheNext) {
  DiffuseCluster cluster(1);
  cluster.network.conditions.datagram_loss_probability = 1;
  cluster.run_traffic(kRoundInterval);
  cluster.network.conditions.datagram_loss_probability = 0;
  cluster.run_traffic(kRoundInterval);
  cluster.expect_complete_delivery(kRoundInterval + 1ms);
}

TEST(DiffuseTraffic, RepairsTheLossOfTheLastDatagram) {
  DiffuseCluster cluster(1);
  cluster.network.conditions.datagram_loss_probability = 1;
  cluster.run_traffic(kRoundInterval);
  cluster.expect_complete_delivery(1s);
}

TEST(DiffuseTraffic, ReturnsToTheConnectionWhenDatagramsStopPassing) {
  DiffuseCluster cluster(1);
  cluster.network.conditions.datagram_loss_probability = 1;
  cluster.run_traffic(6s);
  for (NumberService& service : cluster.services)
    EXPECT_LT(std::exchange(service.max_delay, {}), 1s);
  cluster.run_traffic(2s);
  cluster.expect_complete_delivery(1ms);
}

TEST(DiffuseTraffic, ReportsAConnectionThatDeliversNoLargeFrame) {
  DiffuseCluster cluster(1);
  cluster.network.stall_connection(cluster.get_id(0), cluster.get_id(1), 1min);
  cluster.network.stall_connection(cluster.get_id(1), cluster.get_id(0), 1min);
  cluster.services[0].send_number(cluster.get_id(1), 3000, /*is_deferrable=*/true);
  const Instant deadline = cluster.network.get_now() + 4600ms;
  while (cluster.services[0].epoch_end_count + cluster.services[1].epoch_end_count == 0) {
    ASSERT_LT(cluster.network.get_now(), deadline);
    cluster.run_traffic(kRoundInterval);
  }
}

TEST(DiffuseTraffic, ArrivesInOrderOnceDespiteLossDuplicationAndReordering) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    DiffuseCluster cluster(seed);
    cluster.network.conditions = {.max_delay = 5ms,
                                  .loss_probability = 0.03,
                                  .duplicate_probability = 0.05,
                                  .reorder_probability = 0.05,
                                  .max_reorder_delay = 200ms,
                                  .datagram_loss_probability = 0.1 * static_cast<double>(seed)};
    cluster.run_traffic(8s, /*unusual_probability=*/0.05);
    cluster.expect_complete_delivery(kFailureTimeout);
  }
}

}  // namespace
}  // namespace alate
