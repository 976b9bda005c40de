#pragma once

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <filesystem>
#include <functional>
#include <list>
#include <thread>

#include "net/attached_transport.h"
#include "net/node_id.h"
#include "net/router_server.h"
#include "net/standalone_transport.h"

namespace alate {

inline constexpr const char* kTestSecret = "a secret for unit tests";

/// A transport and a record of its events.
struct TestNode final : TransportHandler {
  void handle_frames(std::span<const ReceivedFrame> frames) override {
    for (const ReceivedFrame& frame : frames) {
      (frame.lane == TransportLane::kBulk       ? bulk_payloads
       : frame.lane == TransportLane::kDatagram ? datagram_payloads
                                                : payloads)
          .emplace_back(frame.payload);
    }
  }
  void handle_route_reset(RouterId router) override { reset_routers.push_back(router); }
  void handle_node_exit(NodeId node) override { exited_nodes.push_back(node); }
  void handle_address_resolved(const std::string&, NodeId node) override { resolved_node = node; }
  void handle_address_error(const std::string&, const std::string& reason,
                            bool is_permanent) override {
    address_error = {reason, is_permanent};
  }

  NodeId get_id() const { return transport->get_node_id(); }
  void learn_address(const TestNode& server) const {
    transport->set_node_address(server.get_id(), server.transport->get_address());
  }
  void send_to(const TestNode& destination, ByteView payload,
               TransportLane lane = TransportLane::kNormal) const {
    transport->send_frame(destination.get_id(), lane, payload);
  }
  void send_deferrable(const TestNode& destination, ByteView payload) const {
    transport->send_frame(destination.get_id(), TransportLane::kNormal, payload, {}, true);
  }

  std::unique_ptr<Transport> transport;
  bool is_paused = false;
  std::vector<Bytes> payloads;
  std::vector<Bytes> bulk_payloads;
  std::vector<Bytes> datagram_payloads;
  std::vector<RouterId> reset_routers;
  std::vector<NodeId> exited_nodes;
  NodeId resolved_node = kNoNode;
  CloseReason address_error;
};

/// A RouterServer on its own thread.
struct TestRouter {
  explicit TestRouter(const RouterServerOptions& options)
      : server(options), thread([this] { server.run(); }) {}
  ~TestRouter() { server.stop(); }

  RouterServer server;
  std::jthread thread;
};

/// Creates transports on loopback, and polls them all from the test's thread.
class NetworkTest : public testing::Test {
 protected:
  NetworkTest() : directory_(testing::TempDir() + "alate-net-XXXXXX") {
    EXPECT_NE(::mkdtemp(directory_.data()), nullptr);
  }
  ~NetworkTest() override { std::filesystem::remove_all(directory_); }

  /// The socket stays bound without listening, so no other process is given the port.
  std::string reserve_address() {
    const int socket = reserved_ports_.emplace_back(::socket(AF_INET, SOCK_STREAM, 0)).get();
    const int is_enabled = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    EXPECT_EQ(::bind(socket, reinterpret_cast<sockaddr*>(&address), size), 0);
    ::getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size);
    return format_host_port("127.0.0.1", ntohs(address.sin_port));
  }

  TestNode& add_node(std::unique_ptr<Transport> transport) {
    nodes_.emplace_back().transport = std::move(transport);
    return nodes_.back();
  }

  TestNode& add_server() {
    const std::string address = reserve_address();
    return add_node(create_standalone_transport({kTestSecret, address, address}));
  }

  TestNode& add_client() { return add_node(create_standalone_transport({kTestSecret})); }

  RouterServerOptions make_router_options(size_t slot_count) {
    RouterOptions router{.id = generate_router_id(), .secret = kTestSecret};
    std::generate_n(std::back_inserter(router.listen_addresses), slot_count,
                    [this] { return reserve_address(); });
    router.advertised_addresses = router.listen_addresses;
    return {router, directory_ + "/" + std::to_string(router.id), slot_count};
  }

  static AttachedTransportOptions make_attachment(const RouterServerOptions& options, size_t slot,
                                                  size_t start_count = 1) {
    return {make_slot_node_id(options.router.id, slot, start_count, false),
            options.router.advertised_addresses[slot], options.socket_path};
  }

  TestNode& attach_node(const RouterServerOptions& options, size_t slot, size_t start_count = 1) {
    return add_node(create_attached_transport(make_attachment(options, slot, start_count)));
  }

  /// Polls every node that is not paused. Returns false after a timeout.
  [[nodiscard]] bool poll_until(const std::function<bool()>& condition) {
    const Instant deadline = Clock::now() + std::chrono::seconds(60);
    while (!condition()) {
      if (Clock::now() > deadline) return false;
      for (TestNode& node : nodes_) {
        if (node.transport == nullptr || node.is_paused) continue;
        node.transport->poll(std::chrono::microseconds(100), node);
      }
    }
    return true;
  }

  /// Sends numbered frames of many sizes, and expects all of them in order.
  void expect_ordered_delivery(const TestNode& sender, TestNode& receiver) {
    receiver.payloads.clear();
    std::vector<Bytes> expected = {"", Bytes(kMaxFramePayloadSize, 'x')};
    for (size_t index = 0; index < 500; ++index) {
      expected.push_back(std::to_string(index) +
                         Bytes(index * index % 5003, char('a' + index % 26)));
    }
    for (const Bytes& payload : expected) sender.send_to(receiver, payload);
    ASSERT_TRUE(poll_until([&] { return receiver.payloads.size() >= expected.size(); }));
    EXPECT_TRUE(receiver.payloads == expected);
  }

 private:
  std::string directory_;
  std::vector<FileDescriptor> reserved_ports_;
  std::list<TestNode> nodes_;
};

}  // namespace alate
