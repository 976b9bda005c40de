#include "base/log.h"
#include "net/router.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// A search ends this many attempts after the last frame that needed the route.
constexpr int kAttemptCount = 8;
/// When another router answers at an address, the one that had it has almost certainly exited.
constexpr Duration kReplacedRouterRetryDelay = 5s;
/// A locate request goes to every router, and nodes probe a killed client for minutes.
constexpr Duration kMaxLocateInterval = 4s;
constexpr Duration kMaxHoldTime = 1s;
/// Connections that open within this time of each other, in opposite directions, are a tie.
constexpr Duration kSimultaneousDialWindow = 2s;
/// A client connects in advance to this many routers. A node of any other must ask all routers for
/// a relay before its first frame to the client; see journal/congested-executors.md.
constexpr size_t kMaxEagerConnectionCount = 256;

const CloseReason kRedundant{"another connection is in use"};
const CloseReason kNoServer{"no server node is running there"};
const CloseReason kNoClusterId{"one of the two machines has no cluster id yet"};
const CloseReason kOtherCluster{"the peer has another cluster id than this client's servers", true};

}  // namespace

void Router::set_peer_address(RouterId id, const std::string& address) {
  if (id == options_.id) return;
  Peer& peer = peers_[id];
  if (!peer.address.empty()) return;
  peer.address = address;
  if (!is_listening() && peers_.size() <= kMaxEagerConnectionCount) start_search(id, peer);
}

void Router::start_search(RouterId id, Peer& peer) {
  peer.remaining_attempts = kAttemptCount;
  if (std::exchange(peer.is_searching, true)) return;
  peer.retry_backoff.reset_delay();
  peer.search_start_time = peer.next_locate_time = Clock::now();
  attempt_route(id);
}

void Router::attempt_route(RouterId id) {
  Peer& peer = peers_[id];
  const bool is_exhausted = peer.remaining_attempts-- == 0;
  if (!peer.held_frames.is_empty() &&
      (is_exhausted || Clock::now() > peer.hold_time + kMaxHoldTime)) {
    peer.held_frames = {};
    peer.needs_reset = true;
  }
  if (is_exhausted || peer.connection != nullptr || peer.relay != 0) {
    peer.is_searching = false;
  } else if (peer.address.empty()) {
    send_locate_requests(id);
    schedule_attempt(id);
  } else {
    connector_.dial(
        peer.address,
        [this, id, address = peer.address](Connection& connection, const RouterHello& hello) {
          handle_dialed(address, connection, hello);
          if (hello.router != id) peers_[id].retry_backoff.set_delay(kReplacedRouterRetryDelay);
          schedule_attempt(id);
        },
        [this, id](const CloseReason&) {
          if (!is_listening()) send_locate_requests(id);
          schedule_attempt(id);
        });
  }
}

void Router::schedule_attempt(RouterId id) {
  Peer& peer = peers_[id];
  Duration delay = peer.retry_backoff.take_delay();
  // Long searches of a server run together, so that their locate requests share packets.
  if (is_listening() && delay == kRetryDelays.max_delay)
    delay -= Clock::now().time_since_epoch() % delay;
  reactor_.start_timer(delay, [this, id] { attempt_route(id); });
}

void Router::send_locate_requests(RouterId id) {
  Peer& target = peers_[id];
  const Instant now = Clock::now();
  if (now < target.next_locate_time) return;
  target.next_locate_time =
      now + std::min((now - target.search_start_time) / 8, kMaxLocateInterval);
  for (const auto& [peer_id, peer] : peers_) {
    if (peer.connection == nullptr || !peer.is_listening) continue;
    peer.connection->send_frame({.kind = RoutedKind::kLocate, .destination = id << kRouterIdShift});
  }
}

void Router::resolve_address(NodeId requester, const std::string& address) {
  std::vector<NodeId>& requesters = requesters_by_address_[address];
  requesters.push_back(requester);
  if (requesters.size() > 1) return;
  const std::vector<std::string>& own_addresses = options_.advertised_addresses;
  if (const auto own = std::ranges::find(own_addresses, address); own != own_addresses.end()) {
    finish_resolution(address, local_nodes_.select_server(own - own_addresses.begin()), kNoServer);
    return;
  }
  connector_.dial(
      address,
      [this, address](Connection& connection, const RouterHello& hello) {
        const std::optional<CloseReason> refusal = handle_dialed(address, connection, hello);
        finish_resolution(address, refusal ? kNoNode : hello.node, refusal.value_or(kNoServer));
      },
      [this, address](const CloseReason& reason) { finish_resolution(address, kNoNode, reason); });
}

void Router::finish_resolution(const std::string& address, NodeId node, const CloseReason& reason) {
  RoutedFrame answer{.kind = RoutedKind::kAddressResolved, .source = node, .payload = address};
  Bytes error;
  if (node == kNoNode) {
    ByteWriter writer(error);
    writer.write_bytes(address);
    writer.write_bytes(reason.message);
    writer.write_byte(reason.is_permanent);
    answer = {.kind = RoutedKind::kAddressError, .payload = error};
  }
  const auto entry = requesters_by_address_.extract(address);
  for (const NodeId requester : entry.mapped()) {
    answer.destination = requester;
    local_nodes_.deliver_frame(answer);
  }
}

RouterHello Router::make_hello(TransportLane lane, NodeId node) const {
  return {.router = options_.id,
          .node = node,
          .lane = lane,
          .is_listening = is_listening(),
          .cluster = {cluster_id_}};
}

bool Router::may_change_cluster(const std::string& address, const RouterHello& hello) const {
  if (cluster_id_ == 0 || hello.cluster.has_ancestor(cluster_id_)) return true;
  const auto is_connected = [](const auto& entry) { return entry.second.connection != nullptr; };
  return cluster_addresses_.contains(address) && std::ranges::none_of(peers_, is_connected);
}

// A peer with no id may join any cluster later, and its gossip would then merge the two.
std::optional<CloseReason> Router::admit_cluster(const std::string& address,
                                                 const RouterHello& hello) {
  const uint64_t peer_id = hello.cluster.id;
  if (options_.catalog_port != nullptr) {
    if (peer_id != options_.catalog_port->get_lineage().id) return kNoClusterId;
  } else if (peer_id != cluster_id_) {
    if (peer_id == 0) return kNoClusterId;
    if (hello.node == kNoNode) return kNoServer;
    if (!may_change_cluster(address, hello)) return kOtherCluster;
  }
  if (std::exchange(cluster_id_, peer_id) != peer_id) {
    cluster_addresses_.clear();
    for (auto& [id, peer] : peers_) {
      if (peer.connection != nullptr) close_connections(id, peer);
    }
  }
  cluster_addresses_.insert(address);
  return std::nullopt;
}

std::optional<CloseReason> Router::handle_dialed(const std::string& address, Connection& connection,
                                                 const RouterHello& hello) {
  std::optional<CloseReason> refusal = admit_cluster(address, hello);
  if (refusal) {
    connection.close(*refusal);
  } else {
    adopt_dialed_connection(address, connection, hello);
  }
  return refusal;
}

void Router::adopt_dialed_connection(const std::string& address, Connection& connection,
                                     const RouterHello& hello) {
  if (hello.router == options_.id) return connection.close(kRedundant);
  Peer& peer = peers_[hello.router];
  peer.address = address;  // It works from here, which an advertised address may not.
  if (peer.connection != nullptr) return connection.close(kRedundant);
  peer.is_dialed_by_us = true;
  connector_.send_hello(connection, make_hello(TransportLane::kNormal));
  adopt_connection(connection, hello, TransportLane::kNormal);
  if (is_listening()) dial_bulk_connection(hello.router, address);
}

void Router::dial_bulk_connection(RouterId id, const std::string& address) {
  const auto on_hello = [this, id](Connection& connection, const RouterHello& hello) {
    const Peer* const peer = hello.router == id ? find_connected_peer(id) : nullptr;
    if (peer == nullptr || !peer->is_dialed_by_us || peer->bulk_connection != nullptr) {
      return connection.close(kRedundant);
    }
    connector_.send_hello(connection, make_hello(TransportLane::kBulk));
    adopt_connection(connection, hello, TransportLane::kBulk);
  };
  // After a failure, bulk frames keep using the low-priority queue of the other connection.
  connector_.dial(address, on_hello, [](const CloseReason&) {});
}

void Router::handle_accepted(Connection& connection, const RouterHello& hello) {
  if (hello.is_catalog_stream) {
    if (options_.catalog_port == nullptr) return connection.close(kNoServer);
    return options_.catalog_port->accept_stream(connection.release_stream());
  }
  if (const auto refusal = admit_cluster("", hello)) return connection.close(*refusal);
  Peer& peer = peers_[hello.router];
  if (hello.lane == TransportLane::kBulk) {
    if (peer.connection == nullptr || peer.is_dialed_by_us || peer.bulk_connection != nullptr) {
      return connection.close(kRedundant);
    }
  } else if (peer.connection != nullptr) {
    // In a tie both sides keep the connection that the lower id dialed. Otherwise the peer dials
    // because it has lost the old connection.
    const bool is_tie =
        peer.is_dialed_by_us && Clock::now() < peer.route_time + kSimultaneousDialWindow;
    if (is_tie && options_.id < hello.router) return connection.close(kRedundant);
    close_connections(hello.router, peer);
  }
  peer.is_dialed_by_us = false;
  adopt_connection(connection, hello, hello.lane);
}

void Router::adopt_connection(Connection& connection, const RouterHello& hello,
                              TransportLane lane) {
  const RouterId id = hello.router;
  connection.on_frame = std::bind_front(&Router::handle_peer_frame, this, id, std::ref(connection));
  connection.on_close = std::bind_front(&Router::handle_closed, this, id, std::cref(connection));
  Peer& peer = peers_[id];
  (lane == TransportLane::kBulk ? peer.bulk_connection : peer.connection) = &connection;
  connection.enable_window();
  if (lane == TransportLane::kBulk) {
    connection.get_window().assume_fast_path();  // No heartbeat uses this connection.
  } else {
    datagrams_.open_session(id, connection, peer.is_dialed_by_us);
  }
  peer.is_listening = hello.is_listening;
  peer.relay = 0;
  activate_route(id, peer);
}

void Router::close_connections(RouterId id, Peer& peer) {
  datagrams_.close_session(id);
  for (Connection** connection : {&peer.connection, &peer.bulk_connection}) {
    if (*connection != nullptr) std::exchange(*connection, nullptr)->close(kRedundant);
  }
  peer.needs_reset = true;
}

void Router::handle_closed(RouterId id, const Connection& connection, const CloseReason& reason) {
  Peer& peer = peers_[id];
  if (&connection != peer.connection && &connection != peer.bulk_connection) return;
  close_connections(id, peer);
  if (peer.address.empty()) return;
  log_info("connection_lost", {{"address", peer.address}, {"reason", reason.message}});
  start_search(id, peer);
}

}  // namespace alate
