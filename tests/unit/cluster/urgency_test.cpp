#include "cluster/channel/urgency.h"

#include <gtest/gtest.h>

#include "cluster/channel/endpoint.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

class UrgencyTest : public testing::Test, private PacketSink, private Service {
 protected:
  UrgencyTest() {
    for (const ServiceId id :
         {ServiceId::kSignals, ServiceId::kTaskExecutor, ServiceId::kMembership}) {
      endpoint_.register_service(id, *this);
    }
  }

  /// Sends `count` frames, one per `interval`, and returns how many of the packets were urgent.
  int count_urgent_packets(ServiceId service, int count, Duration interval,
                           Lane lane = Lane::kNormal) {
    urgent_count_ = 0;
    for (int index = 0; index < count; ++index) {
      endpoint_.advance_time(endpoint_.get_now() + interval);
      endpoint_.send_frame(2, service, "payload", lane);
      endpoint_.flush();
    }
    return urgent_count_;
  }

 private:
  void send_packet(NodeId, Lane, ByteView header, ByteView) override {
    urgent_count_ += is_urgent_packet(header);
  }
  void handle_frame(NodeId, ByteView) override {}

  Endpoint endpoint_{{.node_id = 1}, *this};
  int urgent_count_ = 0;
};

TEST_F(UrgencyTest, TrafficIsUrgentOnlyWhileItIsSparse) {
  EXPECT_EQ(count_urgent_packets(ServiceId::kSignals, 1000, 25ms), 1000);
  EXPECT_EQ(count_urgent_packets(ServiceId::kSignals, 200, 0ms), 200);
  EXPECT_LT(count_urgent_packets(ServiceId::kSignals, 1000, 5ms), 100);
  EXPECT_EQ(count_urgent_packets(ServiceId::kSignals, 1000, 5ms), 0);
  EXPECT_EQ(count_urgent_packets(ServiceId::kSignals, 1, 200ms), 1);
}

TEST_F(UrgencyTest, AStreamOfMessagesLeavesTasksAndBulkDataUrgent) {
  count_urgent_packets(ServiceId::kSignals, 1000, 0ms);
  EXPECT_EQ(count_urgent_packets(ServiceId::kTaskExecutor, 5000, 1ms), 5000);
  EXPECT_EQ(count_urgent_packets(ServiceId::kSignals, 10, 0ms, Lane::kBulk), 10);
  EXPECT_EQ(count_urgent_packets(ServiceId::kMembership, 10, 10s), 0);
}

}  // namespace
}  // namespace alate
