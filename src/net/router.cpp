#include "net/router.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxHeldBytes = size_t{8} << 20;
constexpr Duration kDirectRetryInterval = 5s;
/// Shorter than the interval of heartbeats, so that each of those checks the relay.
constexpr Duration kRelayCheckInterval = 600ms;
constexpr Duration kPeerSweepInterval = 60s;

}  // namespace

Router::Router(Reactor& reactor, LocalNodes& local_nodes, RouterOptions options)
    : reactor_(reactor),
      local_nodes_(local_nodes),
      options_(std::move(options)),
      connector_(reactor, options_.secret, options_.wire_version, options_.catalog_port),
      datagrams_(reactor, options_.id, std::bind_front(&Router::handle_datagram_frame, this),
                 std::bind_front(&Router::handle_datagram_activity, this)) {
  for (size_t index = 0; index < options_.listen_addresses.size(); ++index) {
    connector_.listen(
        options_.listen_addresses[index],
        [=, this] { return make_hello(TransportLane::kNormal, local_nodes_.select_server(index)); },
        std::bind_front(&Router::handle_accepted, this));
    datagrams_.listen(options_.listen_addresses[index]);
  }
  remove_unused_peers();
}

void Router::handle_local_frame(const RoutedFrame& frame) {
  switch (frame.kind) {
    case RoutedKind::kData:
    case RoutedKind::kNodeExit:
      return route_frame(frame);
    case RoutedKind::kProbe:
      if (frame.destination != kNoNode) local_nodes_.deliver_frame(frame);
      return;
    case RoutedKind::kSetAddress:
      return set_peer_address(get_router_id(frame.destination), std::string(frame.payload));
    case RoutedKind::kResolveAddress:
      return resolve_address(frame.source, std::string(frame.payload));
    default:
      throw DecodeError("a node sent a frame of an unexpected kind");
  }
}

void Router::route_frame(const RoutedFrame& frame) {
  const RouterId id = get_router_id(frame.destination);
  if (frame.lane == TransportLane::kDatagram) return datagrams_.send_frame(id, frame);
  if (id == options_.id) return local_nodes_.deliver_frame(frame);
  Peer& peer = peers_[id];
  if (peer.connection != nullptr) return send_to_peer(peer, frame);
  if (Peer* const relay = find_live_relay(id, peer)) {
    peer.needs_reset = true;
    send_to_peer(*relay, frame);
    if (!peer.address.empty() && Clock::now() > peer.route_time + kDirectRetryInterval) {
      peer.route_time = Clock::now();
      connector_.dial(peer.address, std::bind_front(&Router::handle_dialed, this, peer.address),
                      [](const CloseReason&) {});
    }
    return;
  }
  peer.relay = 0;
  if (peer.held_frames.is_empty()) peer.hold_time = Clock::now();
  if (peer.held_frames.get_size() < kMaxHeldBytes) {
    append_frame(peer.held_frames, frame);
  } else {
    peer.needs_reset = true;
  }
  start_search(id, peer);
}

// The kernel of a paused relay keeps its connections open.
Router::Peer* Router::find_live_relay(RouterId id, Peer& peer) {
  Peer* const relay = find_connected_peer(peer.relay);
  if (relay == nullptr || Clock::now() < peer.next_relay_check_time) return relay;
  if (std::exchange(peer.is_relay_check_pending, true)) return nullptr;
  peer.next_relay_check_time = Clock::now() + kRelayCheckInterval;
  relay->connection->send_frame({.kind = RoutedKind::kLocate,
                                 .lane = TransportLane::kPriority,
                                 .destination = id << kRouterIdShift});
  return relay;
}

void Router::send_to_peer(Peer& peer, const RoutedFrame& frame) {
  if (frame.lane == TransportLane::kBulk) {
    if (peer.bulk_connection != nullptr) return peer.bulk_connection->send_frame(frame);
    peer.needs_reset = true;
  }
  peer.connection->send_frame(frame);
}

Router::Peer* Router::find_connected_peer(RouterId id) {
  const auto entry = peers_.find(id);
  return entry != peers_.end() && entry->second.connection != nullptr ? &entry->second : nullptr;
}

void Router::handle_peer_frame(RouterId sender, Connection& connection, const RoutedFrame& frame) {
  switch (frame.kind) {
    case RoutedKind::kData:
    case RoutedKind::kNodeExit:
      if (get_router_id(frame.destination) == options_.id) return deliver_peer_frame(sender, frame);
      return relay_frame(connection, frame);
    case RoutedKind::kLocate:
      return answer_locate_request(connection, frame);
    case RoutedKind::kLocated:
      return handle_located(sender, frame);
    case RoutedKind::kRelayFailed:
      if (Peer& peer = peers_[get_router_id(frame.source)]; peer.relay == sender) peer.relay = 0;
      return;
    default:
      throw DecodeError("a router sent a frame of an unexpected kind");
  }
}

// A stalled connection closes too late for its users to find another relay within their timeout.
void Router::answer_locate_request(Connection& origin, const RoutedFrame& request) {
  const Peer* const target = find_connected_peer(get_router_id(request.destination));
  if (target == nullptr) return;
  const bool is_stalled = is_connection_stalled(target->connection->get_stream().get_socket());
  origin.send_frame({.kind = is_stalled ? RoutedKind::kRelayFailed : RoutedKind::kLocated,
                     .lane = request.lane,
                     .source = request.destination,
                     .payload = target->address});
}

void Router::deliver_peer_frame(RouterId sender, const RoutedFrame& frame) {
  if (const RouterId origin = get_router_id(frame.source); origin != sender) [[unlikely]] {
    // The frame was relayed, so the next search for its origin will succeed.
    if (const auto peer = peers_.find(origin); peer != peers_.end())
      peer->second.next_locate_time = {};
  }
  local_nodes_.deliver_frame(frame);
}

void Router::handle_datagram_frame(const RoutedFrame& frame) {
  if (frame.kind != RoutedKind::kData || get_router_id(frame.destination) != options_.id)
    throw DecodeError("a datagram has a frame that is not data for a node of this router");
  local_nodes_.deliver_frame(frame);
}

// While datagrams arrive, a stalled connection is more likely congested than broken, and a new one
// would only send its data again.
void Router::handle_datagram_activity(RouterId id, bool is_active) {
  const Peer& peer = peers_[id];
  for (Connection* connection : {peer.connection, peer.bulk_connection}) {
    if (connection != nullptr)
      set_retransmission_timeout(connection->get_stream().get_socket(), is_active);
  }
}

void Router::relay_frame(Connection& origin, const RoutedFrame& frame) {
  if (Peer* const target = find_connected_peer(get_router_id(frame.destination))) {
    send_to_peer(*target, frame);
  } else {
    origin.send_frame({.kind = RoutedKind::kRelayFailed, .source = frame.destination});
  }
}

void Router::handle_located(RouterId sender, const RoutedFrame& frame) {
  const RouterId id = get_router_id(frame.source);
  Peer& peer = peers_[id];
  if (peer.relay == sender) peer.is_relay_check_pending = false;
  if (peer.connection != nullptr || peer.relay != 0) return;
  if (!frame.payload.empty() && peer.address.empty()) {
    peer.address = frame.payload;  // The next attempt dials it.
  } else if (frame.payload.empty() || !is_listening()) {
    peer.relay = sender;
    peer.is_relay_check_pending = false;
    peer.next_relay_check_time = Clock::now() + kRelayCheckInterval;
    activate_route(id, peer);
  }
}

void Router::activate_route(RouterId id, Peer& peer) {
  peer.route_time = Clock::now();
  ByteQueue held_frames = std::exchange(peer.held_frames, {});
  const bool needs_reset = std::exchange(peer.needs_reset, false);
  consume_frames(held_frames, [this](const RoutedFrame& frame) { route_frame(frame); });
  if (needs_reset) local_nodes_.deliver_frame({.kind = RoutedKind::kRouteReset, .source = id});
}

void Router::remove_unused_peers() {
  std::erase_if(peers_, [](const auto& entry) {
    const Peer& peer = entry.second;
    const bool is_relay_in_use = peer.relay != 0 && peer.needs_reset;
    return peer.connection == nullptr && peer.address.empty() && !peer.is_searching &&
           !is_relay_in_use;
  });
  for (auto& [id, peer] : peers_) {
    if (peer.relay != 0) peer.needs_reset = false;  // The next relayed frame sets it again.
  }
  reactor_.start_timer(kPeerSweepInterval, [this] { remove_unused_peers(); });
}

}  // namespace alate
