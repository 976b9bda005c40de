#include "cluster/request_service.h"

#include <gtest/gtest.h>

#include "cluster/frame_codec.h"
#include "unit/cluster/simulated_network.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

struct DelayedEchoRequest {
  static constexpr std::string_view kMethod = "test.echo";
  using Reply = uint32_t;
  uint32_t number = 0;
  Duration delay{};
};

class RequestServiceTest : public testing::Test {
 protected:
  using Replies = std::vector<std::optional<uint32_t>>;

  RequestServiceTest() {
    server_.requests.register_method<DelayedEchoRequest>([this](auto request, auto respond) {
      server_.endpoint.start_timer(request.delay, [=] { respond(request.number); });
    });
    network_.run_for(2s);
  }

  template <typename Request>
  void send_request(const Request& request, std::optional<Duration> timeout) {
    const auto record_reply = [this](std::optional<uint32_t> reply) { replies_.push_back(reply); };
    network_.run_on_node(client_, [&] {
      client_.requests.send_request(server_.get_id(), request, record_reply, timeout);
    });
  }

  SimulatedNetwork network_{1};
  SimulatedNode& server_ = *network_.add_servers(1).front();
  SimulatedNode& client_ = network_.add_client();
  Replies replies_;
};

TEST_F(RequestServiceTest, ReplyCancelsTheTimeout) {
  send_request(DelayedEchoRequest{7, 100ms}, 200ms);
  network_.run_for(1s);
  EXPECT_EQ(replies_, Replies{7});
}

TEST_F(RequestServiceTest, TimeoutFailsTheRequestOnceAndDiscardsItsReply) {
  send_request(DelayedEchoRequest{7, 300ms}, 200ms);
  send_request(DelayedEchoRequest{8, 1min}, std::nullopt);
  network_.run_for(190ms);
  EXPECT_TRUE(replies_.empty());
  network_.run_for(20ms);
  EXPECT_EQ(replies_, Replies{std::nullopt});
  network_.run_for(1min);
  EXPECT_EQ(replies_, (Replies{std::nullopt, 8}));
}

TEST_F(RequestServiceTest, EpochEndAndTimeoutFailARequestOnceInEitherOrder) {
  network_.crash_node(server_);
  send_request(DelayedEchoRequest(), 1s);
  send_request(DelayedEchoRequest(), 10s);
  network_.run_for(5s);
  EXPECT_EQ(replies_, Replies(2));
  network_.run_for(10s);
  EXPECT_EQ(replies_, Replies(2));
}

struct MalformedReplyRequest {
  static constexpr std::string_view kMethod = "test.malformed";
  using Reply = uint32_t;
};

TEST_F(RequestServiceTest, MalformedReplyFailsTheRequestAndEndsTheEpoch) {
  server_.requests.register_method(
      std::string(MalformedReplyRequest::kMethod),
      [this](ReplyAddress address, ByteView) { server_.requests.send_reply(address, "x"); });
  const uint64_t epoch = client_.endpoint.get_epoch(server_.get_id());
  send_request(MalformedReplyRequest(), std::nullopt);
  network_.run_for(1s);
  EXPECT_EQ(replies_, Replies{std::nullopt});
  EXPECT_GT(client_.endpoint.get_epoch(server_.get_id()), epoch);
}

}  // namespace
}  // namespace alate
