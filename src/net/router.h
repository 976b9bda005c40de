#pragma once

#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/backoff.h"
#include "net/connector.h"
#include "net/datagram_sessions.h"

namespace alate {

/// The nodes behind one Router.
class LocalNodes {
 public:
  virtual ~LocalNodes() = default;

  /// Delivers `frame` to its destination, or to every node if that is kNoNode.
  virtual void deliver_frame(const RoutedFrame& frame) = 0;

  /// Returns the server that answers for the listener at `address_index`, or kNoNode.
  virtual NodeId select_server(size_t address_index) const = 0;
};

struct RouterOptions {
  RouterId id = 0;
  Bytes secret;
  std::vector<std::string> listen_addresses;      ///< Empty for a client.
  std::vector<std::string> advertised_addresses;  ///< Resolved with no connection.
  uint32_t wire_version = kWireVersion;
  CatalogPort* catalog_port = nullptr;  ///< Null for a client. Must outlive the router.
};

/// Moves frames between its LocalNodes and other routers. It holds only soft state, which its
/// nodes can supply again, and it never waits for a receiver.
///
/// Two listening routers share one connection per lane, and a client has one per router. A frame
/// with no route is held while the router dials the known address, or asks its peers which of them
/// can relay. Only a client's traffic is relayed, over at most one intermediate router. A frame
/// of the datagram lane is neither held nor relayed.
///
/// All its connections have one cluster id. A server's is that of its store. A client keeps the
/// first one that it meets, until that cluster is recovered or another has taken its addresses.
class Router {
 public:
  /// Throws NetworkError if it cannot listen.
  Router(Reactor& reactor, LocalNodes& local_nodes, RouterOptions options);

  /// Accepts a frame from a local node.
  void handle_local_frame(const RoutedFrame& frame);

 private:
  /// What is known about another router.
  static constexpr BackoffRange kRetryDelays{std::chrono::milliseconds(10),
                                             std::chrono::milliseconds(250)};

  struct Peer {
    std::string address;
    Connection* connection = nullptr;
    Connection* bulk_connection = nullptr;  // Only beside `connection`.
    RouterId relay = 0;                     // Used while there is no connection.
    bool is_listening = false;
    bool is_dialed_by_us = false;
    Instant route_time;  // When the connection or the relay was chosen.
    Instant next_relay_check_time;
    bool is_relay_check_pending = false;

    ByteQueue held_frames;
    Instant hold_time;
    bool needs_reset = false;  // Frames were lost, or the next route could reorder them.
    bool is_searching = false;
    int remaining_attempts = 0;
    Backoff retry_backoff{kRetryDelays};
    Instant search_start_time;
    Instant next_locate_time;
  };

  // Forwarding, in router.cpp.
  void route_frame(const RoutedFrame& frame);
  /// Returns null if `peer` has no relay, or if that has stopped answering.
  Peer* find_live_relay(RouterId id, Peer& peer);
  static void send_to_peer(Peer& peer, const RoutedFrame& frame);
  Peer* find_connected_peer(RouterId id);
  void handle_peer_frame(RouterId sender, Connection& connection, const RoutedFrame& frame);
  void answer_locate_request(Connection& origin, const RoutedFrame& request);
  void deliver_peer_frame(RouterId sender, const RoutedFrame& frame);
  void handle_datagram_frame(const RoutedFrame& frame);
  void handle_datagram_activity(RouterId id, bool is_active);
  void relay_frame(Connection& origin, const RoutedFrame& frame);
  void handle_located(RouterId sender, const RoutedFrame& frame);
  void activate_route(RouterId id, Peer& peer);
  void remove_unused_peers();

  // Finding routes and opening connections, in router_connections.cpp.
  void set_peer_address(RouterId id, const std::string& address);
  void start_search(RouterId id, Peer& peer);
  void attempt_route(RouterId id);
  void schedule_attempt(RouterId id);
  void send_locate_requests(RouterId id);
  void resolve_address(NodeId requester, const std::string& address);
  void finish_resolution(const std::string& address, NodeId node, const CloseReason& reason);
  RouterHello make_hello(TransportLane lane, NodeId node = kNoNode) const;
  /// Returns why the peer is refused, if it is. `address` is empty unless this router dialed.
  std::optional<CloseReason> admit_cluster(const std::string& address, const RouterHello& hello);
  bool may_change_cluster(const std::string& address, const RouterHello& hello) const;
  /// Returns the result of admit_cluster().
  std::optional<CloseReason> handle_dialed(const std::string& address, Connection& connection,
                                           const RouterHello& hello);
  void adopt_dialed_connection(const std::string& address, Connection& connection,
                               const RouterHello& hello);
  void dial_bulk_connection(RouterId id, const std::string& address);
  void handle_accepted(Connection& connection, const RouterHello& hello);
  void adopt_connection(Connection& connection, const RouterHello& hello, TransportLane lane);
  void close_connections(RouterId id, Peer& peer);
  void handle_closed(RouterId id, const Connection& connection, const CloseReason& reason);

  bool is_listening() const { return !options_.listen_addresses.empty(); }

  Reactor& reactor_;
  LocalNodes& local_nodes_;
  RouterOptions options_;
  Connector connector_;
  DatagramSessions datagrams_;
  uint64_t cluster_id_ = 0;                  // Of every connection.
  std::set<std::string> cluster_addresses_;  // Those that have answered with `cluster_id_`.
  std::unordered_map<RouterId, Peer> peers_;
  std::unordered_map<std::string, std::vector<NodeId>> requesters_by_address_;
};

}  // namespace alate
