#include "cluster/membership/client_tracker.h"

#include "cluster/membership/membership_frames.h"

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

void ClientTracker::end_own_processes() {
  host_.kill_client(endpoint_.get_node_id());
  // A process may have spawned children on servers that this node has never contacted.
  for (const Member* server : membership_.get_servers()) {
    send_until_acknowledged(server->id, ClientFrames::encode(ClientExitNoticeFrame()),
                            endpoint_.get_now() + kAbandonmentTimeout);
  }
}

void ClientTracker::send_until_acknowledged(NodeId peer, const Bytes& frame, Instant deadline) {
  if (endpoint_.has_exited(peer) || endpoint_.get_now() > deadline) return;
  endpoint_.send_frame(peer, ServiceId::kClients, frame);
  endpoint_.call_when_acknowledged(peer, [=, this](bool is_acknowledged) {
    if (!is_acknowledged) send_until_acknowledged(peer, frame, deadline);
  });
}

void ClientTracker::handle_frame(NodeId source, ByteView payload) {
  ClientFrames::dispatch(
      payload, [&](ClientExitNoticeFrame) { host_.kill_client(source); },
      [&](AbandonmentNoticeFrame) { host_.handle_abandonment(source); });
}

void ClientTracker::handle_peer_exit(NodeId peer) {
  host_.handle_peer_exit(peer);
  if (last_reachable_.contains(peer)) host_.kill_client(peer);
}

void ClientTracker::handle_peer_reachable(NodeId peer) {
  if (last_reachable_.contains(peer)) last_reachable_[peer] = endpoint_.get_now();
  if (abandoned_clients_.erase(peer) > 0)
    send_until_acknowledged(peer, ClientFrames::encode(AbandonmentNoticeFrame()),
                            endpoint_.get_now() + kAbandonmentTimeout);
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
  std::erase_if(abandoned_clients_, [this](NodeId client) {
    return endpoint_.has_exited(client) || !endpoint_.is_unreachable(client);
  });
  const Instant now = endpoint_.get_now();
  for (const NodeId client : clients) {
    const auto [entry, is_new] = last_reachable_.emplace(client, now);
    if (is_new && is_enabled(Safeguard::kClientHeartbeats)) endpoint_.watch_peer(client);
    if (endpoint_.has_exited(client)) {
      host_.kill_client(client);
    } else if (!endpoint_.is_unreachable(client)) {
      entry->second = now;
    } else if (now - entry->second >= kAbandonmentTimeout) {
      host_.kill_abandoned_processes(client);
      abandoned_clients_.insert(client);
    }
  }
}

}  // namespace alate
