#include "cluster/membership/client_tracker.h"

namespace alate {
namespace {

constexpr std::chrono::seconds kCheckInterval{1};
constexpr std::chrono::seconds kIdleCheckInterval{5};

}  // namespace

ClientTracker::ClientTracker(Endpoint& endpoint, Membership& membership, Host& host)
    : endpoint_(endpoint), membership_(membership), host_(host) {
  endpoint.register_service(ServiceId::kClients, *this);
  endpoint.start_timer(kCheckInterval, [this] { check_clients(); });
}

void ClientTracker::end_own_scope(std::optional<uint64_t> scope) {
  host_.kill_scope(endpoint_.get_node_id(), scope);
  Bytes frame;
  if (scope) ByteWriter(frame).write_varint(*scope);
  // A process may have spawned children on servers that this node has never contacted.
  for (const Member* server : membership_.get_servers()) {
    send_until_acknowledged(server->id, frame, endpoint_.get_now() + kAbandonmentTimeout);
  }
}

void ClientTracker::send_until_acknowledged(NodeId server, const Bytes& frame, Instant deadline) {
  if (endpoint_.has_exited(server) || endpoint_.get_now() > deadline) return;
  endpoint_.send_frame(server, ServiceId::kClients, frame);
  endpoint_.call_when_acknowledged(server, [=, this](bool is_acknowledged) {
    if (!is_acknowledged) send_until_acknowledged(server, frame, deadline);
  });
}

void ClientTracker::handle_frame(NodeId source, ByteView payload) {
  host_.kill_scope(
      source, payload.empty() ? std::nullopt : std::optional(ByteReader(payload).read_varint()));
}

void ClientTracker::handle_peer_exit(NodeId peer) {
  if (last_reachable_.contains(peer)) host_.kill_scope(peer, std::nullopt);
}

void ClientTracker::handle_peer_reachable(NodeId peer) {
  if (last_reachable_.contains(peer)) last_reachable_[peer] = endpoint_.get_now();
}

void ClientTracker::check_clients() {
  std::set<NodeId> clients = host_.list_hosted_clients();
  endpoint_.start_timer(clients.empty() ? kIdleCheckInterval : kCheckInterval,
                        [this] { check_clients(); });
  clients.erase(endpoint_.get_node_id());
  std::erase_if(last_reachable_, [&](const auto& entry) {
    if (clients.contains(entry.first)) return false;
    if (is_enabled(Safeguard::kClientHeartbeats)) endpoint_.unwatch_peer(entry.first);
    return true;
  });
  const Instant now = endpoint_.get_now();
  for (const NodeId client : clients) {
    const auto [entry, is_new] = last_reachable_.emplace(client, now);
    if (is_new && is_enabled(Safeguard::kClientHeartbeats)) endpoint_.watch_peer(client);
    if (endpoint_.has_exited(client)) {
      host_.kill_scope(client, std::nullopt);
    } else if (!endpoint_.is_unreachable(client)) {
      entry->second = now;
    } else if (now - entry->second >= kAbandonmentTimeout) {
      host_.kill_abandoned_processes(client);
    }
  }
}

}  // namespace alate
