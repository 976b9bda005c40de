// Every node probes a suspect that has not refuted that within 0.2 s, and considers it down if it
// gets neither a refutation nor an answer in a further 0.8 s, and has had none for 3.5 s. If the
// suspect's machine has most of the servers, one server of each other machine probes all of those.
//
// A client that reaches another suspect sees that the servers are split, and waits 3.5 s for the
// first answer. So that it has a recent answer, it watches one server on each of up to 16 machines.
// If half of the servers are down when it joins, or its catalog host has no quorum, it asks each
// down server to refute that. A client that reaches none of the servers that it takes for live
// tries those that it was told are down, and its seed addresses. It probes each server that its new
// subscription does not know, as after a restart of the whole cluster, and reports those that are
// down.
//
// Periodic checksums repair the records that a flood missed, and a server that is reachable again
// is sent the last 512 client exits. A server that joins gets the last 65,536. The first live
// server probes the down ones, which may know no current server. A joining server asks the down
// ones to refute that, and waits 250 ms for them. A client asks each that becomes reachable again.
// A seed refuses a name whose holder still answers; of two concurrent joins with one name, the
// later withdraws.

#include "cluster/membership/membership.h"

#include <algorithm>
#include <tuple>

#include "base/log.h"
#include "base/router_id.h"
#include "cluster/membership/membership_frames.h"
#include "cluster/timing.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinSuspicionTimeout = 1s;
constexpr Duration kSuspicionTimeoutPerServer = 1500us;
/// A healthy suspect has refuted by then, and is not probed.
constexpr Duration kSuspectProbeDelay = 200ms;
constexpr Duration kJoinRefutationTimeout = 250ms;
constexpr size_t kSubscriptionCount = 2;
/// Bounds a client's idle traffic.
constexpr size_t kMaxMachineWatchCount = 16;
constexpr size_t kMaxRecordedClientExitCount = 65536;
constexpr ptrdiff_t kMaxResentClientExitCount = 512;
/// Neighbors are recomputed at most this often, which matters while hundreds of nodes join.
constexpr Duration kMinNeighborUpdateDelay = 20ms;
constexpr Duration kNeighborUpdateDelayPerServer = 200us;
/// A change that follows a flood waits this long, so that thousands of joins or exits share frames.
/// Suspicions and refutations do not wait.
constexpr Duration kFloodIntervalPerServer = 50us;
constexpr Duration kMaxFloodInterval = 30ms;
constexpr Duration kMergeIntervalPerServer = 1ms;
/// Each update wakes every client, and a machine that fails or returns causes hundreds of changes.
constexpr Duration kSubscriberIntervalPerServer = 400us;

}  // namespace

Membership::Membership(Endpoint& endpoint, Member self)
    : endpoint_(endpoint),
      self_(std::move(self)),
      anti_entropy_backoff_(endpoint.get_timing().anti_entropy) {
  self_.id = endpoint.get_node_id();
  endpoint.register_service(ServiceId::kMembership, *this);
}

template <typename Frame>
void Membership::send_frame(NodeId destination, const Frame& frame) {
  MembershipFrames::send(endpoint_, destination, frame);
}

void Membership::found_cluster() {
  if (join_state_ != JoinState::kJoining) return;
  join_state_ = JoinState::kJoined;
  self_.join_order = std::max(self_.join_order, servers_.get_max_join_order() + 1);
  publish_self();
  for (const Member& member : std::exchange(deferred_joins_, {})) handle_join(member);
}

void Membership::join_cluster(NodeId seed) {
  if (join_state_ == JoinState::kJoining) {
    send_frame(seed, JoinFrame{self_});
  } else if (!self_.is_client || is_seeking_server()) {
    synchronize_with(seed);
  }
}

const Member* Membership::find_member(NodeId node) const {
  if (node == self_.id) return &self_;
  if (const Member* server = servers_.find_member(node)) return server;
  const auto client = clients_.find(node);
  return client == clients_.end() ? nullptr : &client->second;
}

const Member* Membership::find_member(std::string_view name) const {
  if (name == self_.name) return &self_;
  if (const Member* server = servers_.find_member(name)) return server;
  for (const auto& [node, client] : clients_) {
    if (client.name == name) return &client;
  }
  return nullptr;
}

std::string Membership::get_name(NodeId node) const {
  const Member* member = find_member(node);
  return member == nullptr ? format_client_name(node) : member->name;
}

void Membership::set_draining(bool is_draining) {
  if (std::exchange(self_.is_draining, is_draining) == is_draining) return;
  self_.drain_backlog = DrainBacklog::kNone;
  self_.daemon_destination = kNoNode;
  publish_self();
}

void Membership::set_drain_backlog(DrainBacklog backlog) {
  if (std::exchange(self_.drain_backlog, backlog) != backlog) publish_self();
}

void Membership::set_daemon_destination(NodeId destination) {
  if (std::exchange(self_.daemon_destination, destination) != destination) publish_self();
}

void Membership::leave_cluster() {
  self_.state = MemberState::kLeaving;
  publish_self();
}

void Membership::handle_frame(NodeId source, ByteView payload) {
  if (source == self_.id) return;
  MembershipFrames::dispatch(
      payload, [&](const GreetingFrame& frame) { apply_record(frame.sender); },
      [&](const JoinFrame& frame) { handle_join(frame.sender); },
      [&](const AdmissionFrame& frame) { handle_admission(source, frame.records); },
      [&](JoinRefusalFrame) { join_state_ = JoinState::kRefused; },
      [&](const MemberRecordsFrame& frame) { handle_records(source, frame.records); },
      [&](MemberChecksumFrame frame) {
        if (frame.checksum != servers_.compute_checksum())
          send_frame(source, DigestRequestFrame{servers_.compute_digest()});
      },
      [&](const DigestRequestFrame& frame) {
        send_frame(source, DigestFrame{servers_.compute_digest()});
        send_records(source, servers_.select_newer_records(frame.digest));
      },
      [&](const DigestFrame& frame) {
        send_records(source, servers_.select_newer_records(frame.digest));
      },
      [&](const ClientExitsFrame& frame) {
        for (const NodeId client : frame.clients) endpoint_.report_peer_exit(client);
      },
      [&](const ExitHistoryFrame& frame) { merge_exit_history(frame.clients); });
}

void Membership::send_records(NodeId destination, const std::set<NodeId>& nodes) {
  if (nodes.empty()) return;
  send_frame(destination, MemberRecordsFrame{servers_.list_records(nodes, endpoint_.get_now())});
}

void Membership::handle_join(const Member& member) {
  if (join_state_ != JoinState::kJoined) {
    std::erase_if(deferred_joins_, [&](const Member& other) { return other.id == member.id; });
    return deferred_joins_.push_back(member);
  }
  const Member* holder = member.is_client ? nullptr : servers_.find_member(member.name);
  if (holder == nullptr || !holder->is_live() || holder->id == member.id) {
    return admit_member(member);
  }
  if (holder->address == member.address && holder->machine == member.machine &&
      holder->id != self_.id) {
    // The new node could bind the address, so the holder has restarted.
    set_member_state(holder->id, MemberState::kExited);
    return admit_member(member);
  }
  endpoint_.call_when_acknowledged(holder->id,
                                   [this, member, holder_id = holder->id](bool is_live) {
                                     if (is_live) return send_frame(member.id, JoinRefusalFrame());
                                     set_member_state(holder_id, MemberState::kDown);
                                     admit_member(member);
                                   });
}

void Membership::admit_member(const Member& member) {
  if (member.is_client) {
    apply_record(member);
    subscribers_.insert(member.id);
  } else if (!recent_client_exits_.empty()) {
    send_frame(member.id,
               ExitHistoryFrame{{recent_client_exits_.begin(), recent_client_exits_.end()}});
  }
  const std::set<NodeId> servers = servers_.select_newer_records({});
  if (!servers.empty())
    send_frame(member.id, AdmissionFrame{servers_.list_records(servers, endpoint_.get_now())});
}

/// After a restart of every server, only clients know the earlier ones, and can report them as
/// down.
void Membership::report_unlisted_servers(NodeId source, const std::vector<MemberRecord>& records) {
  std::set<NodeId> unlisted_servers = servers_.select_newer_records({});
  for (const MemberRecord& record : records) unlisted_servers.erase(record.member.id);
  for (const NodeId server : unlisted_servers) {
    const auto report_if_down = [this, source, server](bool is_live) {
      if (is_live || !is_down(server)) return;
      set_member_state(server, MemberState::kDown);
      send_records(source, {server});
    };
    is_down(server) ? report_if_down(false)
                    : endpoint_.call_when_acknowledged(server, report_if_down);
  }
}

std::set<NodeId> Membership::select_unreplaced_down_servers() const {
  std::set<NodeId> servers = servers_.select_newer_records({});
  std::erase_if(servers, [this](NodeId server) {
    const Member* member = servers_.find_member(server);
    return member->state != MemberState::kDown || servers_.find_member(member->name) != member;
  });
  return servers;
}

void Membership::request_refutations() {
  for (const NodeId server : select_unreplaced_down_servers()) {
    if (!endpoint_.is_unreachable(server)) request_refutation(server);
  }
}

void Membership::request_refutation(NodeId server) {
  send_records(server, {server});
  send_frame(server, DigestFrame{servers_.compute_digest()});  // It may have refuted before.
}

void Membership::handle_admission(NodeId source, const std::vector<MemberRecord>& records) {
  is_subscription_unanswered_ = false;
  if (self_.is_client) report_unlisted_servers(source, records);
  handle_records(source, records);
  if (join_state_ != JoinState::kJoining || std::exchange(is_admitted_, true)) return;
  std::set<NodeId> down_servers = select_unreplaced_down_servers();
  std::erase_if(down_servers, [this](NodeId server) { return get_name(server) == self_.name; });
  if (self_.is_client || down_servers.empty()) return finish_join(source);
  // The seed may be partitioned from servers that this one reaches.
  for (const NodeId server : down_servers) request_refutation(server);
  endpoint_.start_timer(kJoinRefutationTimeout, [this, source] { finish_join(source); });
}

void Membership::finish_join(NodeId seed) {
  found_cluster();
  if (self_.is_client && select_unreplaced_down_servers().size() >= get_servers().size())
    request_refutations();
  // The seed is the first neighbor: it floods a server's record and has a client's subscription.
  if (neighbors_.insert(seed).second) endpoint_.watch_peer(seed);
}

void Membership::handle_records(NodeId source, const std::vector<MemberRecord>& records) {
  const uint64_t own_version = self_.version;
  for (const auto& [member, age_seconds] : records) {
    const auto age = std::chrono::seconds(std::min<uint64_t>(age_seconds, INT32_MAX));
    if (member.is_live() || age < get_down_retention(member)) apply_record(member, age);
  }
  if (self_.version != own_version) send_records(source, {self_.id});
}

void Membership::apply_record(const Member& member, Duration age) {
  if (member.id == self_.id) {
    if (self_.is_live() && member.state != MemberState::kAlive && member.version >= self_.version)
      publish_self();
  } else if (member.is_client) {
    clients_[member.id] = member;
  } else if (const Member* current = servers_.find_member(member.id);
             member.state == MemberState::kDown && current != nullptr && current->is_live()) {
    // The report may come from the other side of a partition, so allow a refutation.
    Member suspect = member;
    suspect.state = MemberState::kSuspect;
    store_server(suspect, {});
    if (self_.is_client) return_newer_record(member);
  } else {
    store_server(member, age);
    if (endpoint_.has_exited(member.id)) set_member_state(member.id, MemberState::kExited);
    if (self_.is_client) return_newer_record(member);
  }
}

/// The server that gave this client a newer record may have failed before it told any other.
void Membership::return_newer_record(const Member& received) {
  const Member* known = servers_.find_member(received.id);
  if (known == nullptr || known->state == received.state || known->state > MemberState::kDown)
    return;
  if (known->state != MemberState::kAlive) send_records(known->id, {known->id});
  if (received.state != MemberState::kDown) return;
  for (const NodeId neighbor : neighbors_) send_records(neighbor, {known->id});
}

void Membership::store_server(const Member& member, Duration age) {
  const Member* previous = servers_.find_member(member.id);
  const bool was_live = previous != nullptr && previous->is_live();
  const bool was_draining = previous != nullptr && previous->is_draining;
  const bool was_suspect = previous != nullptr && previous->state == MemberState::kSuspect;
  if (!servers_.merge_member(member, endpoint_.get_now() - age)) return;

  // A client forwards only a record that makes a server live. Its sender may crash before it tells
  // another server, and then none would watch that server or report it as down again.
  if (join_state_ == JoinState::kJoined && (!self_.is_client || (member.is_live() && !was_live))) {
    changed_servers_.insert(member.id);
    // A node that leaves may exit before a timer fires.
    if (was_suspect || member.state == MemberState::kSuspect || member.id == self_.id) {
      next_flood_time_ = {};
    }
    endpoint_.request_flush(ServiceId::kMembership);
  }
  if (member.state == MemberState::kExited) endpoint_.report_peer_exit(member.id);
  if (member.state == MemberState::kSuspect) {
    endpoint_.start_timer(kSuspectProbeDelay,
                          [this, member] { probe_suspect(member, endpoint_.get_now()); });
    probe_majority_machine(member.machine);
  }
  if (was_live == member.is_live() && (!was_live || was_draining == member.is_draining)) return;

  if (was_live && !member.is_live()) {
    log_info(member.state >= MemberState::kLeaving ? "node_exited" : "node_down",
             {{"peer", member.name}});
  }
  endpoint_.set_reported_down(member.id, !member.is_live());
  schedule_neighbor_update();
  endpoint_.for_each_service([&](Service& service) { service.handle_member_change(member); });
  if (member.is_live()) check_name_conflict(member);
}

bool Membership::is_unrefuted(const Member& suspect) const {
  const Member* current = servers_.find_member(suspect.id);
  return current != nullptr && current->version == suspect.version &&
         current->state == MemberState::kSuspect;
}

bool Membership::has_answered_recently(NodeId server) const {
  return endpoint_.has_answered_since(server, endpoint_.get_now() - kFailureTimeout);
}

/// Whether this node reaches a server that others suspect, or did so until its recent refutation.
bool Membership::are_servers_split() const {
  if (endpoint_.get_now() < split_expiry_time_) return true;
  return std::ranges::any_of(get_servers(), [this](const Member* server) {
    return server->state == MemberState::kSuspect && has_answered_recently(server->id);
  });
}

/// A refutation waits for the backlog and the lock of every node on its path. A probe does not.
/// The short timeout relies on the silence that another node has seen. In a split that says nothing
/// about a client's own path, so the client allows the whole failure timeout.
void Membership::probe_suspect(const Member& suspect, Instant first_probe_time) {
  if (!is_unrefuted(suspect)) return;
  endpoint_.probe_peer(suspect.id);
  const auto check_answer = [this, suspect, first_probe_time, probe_time = endpoint_.get_now()] {
    // A client runs no anti-entropy, and the sender of the suspicion may have told no server.
    if (self_.is_client && is_unrefuted(suspect) &&
        endpoint_.has_answered_since(suspect.id, probe_time)) {
      send_records(suspect.id, {suspect.id});
      split_expiry_time_ = endpoint_.get_now() + kFailureTimeout;
    }
    const bool may_wait =
        self_.is_client && endpoint_.get_now() - first_probe_time < kFailureTimeout;
    if (has_answered_recently(suspect.id) || (may_wait && are_servers_split()))
      return probe_suspect(suspect, first_probe_time);
    if (is_unrefuted(suspect)) set_member_state(suspect.id, MemberState::kDown);
  };
  const Duration timeout =
      std::max(kMinSuspicionTimeout, kSuspicionTimeoutPerServer * std::ssize(get_servers()));
  endpoint_.start_timer(timeout - kSuspectProbeDelay, check_answer);
}

/// If a machine with most of the servers fails, most of them have no live neighbor. The first
/// server of each other machine therefore checks them all once one is suspect.
void Membership::probe_majority_machine(const std::string& machine) {
  if (self_.is_client || machine == self_.machine || endpoint_.get_now() < next_machine_probe_time_)
    return;
  const std::vector<const Member*>& servers = get_servers();
  const auto first_local = std::ranges::find(servers, self_.machine, &Member::machine);
  if (first_local == servers.end() || (*first_local)->id != self_.id ||
      2 * std::ranges::count(servers, machine, &Member::machine) <= std::ssize(servers)) {
    return;
  }
  next_machine_probe_time_ = endpoint_.get_now() + kFailureTimeout;
  for (const Member* server : servers) {
    if (server->machine != machine || neighbors_.contains(server->id)) continue;
    endpoint_.call_when_acknowledged(server->id, [this, node = server->id](bool is_live) {
      if (!is_live && endpoint_.is_unreachable(node)) set_member_state(node, MemberState::kSuspect);
    });
  }
}

void Membership::publish_self() {
  if (join_state_ != JoinState::kJoined) return;
  ++self_.version;
  endpoint_.set_greeting(MembershipFrames::encode(GreetingFrame{self_}));
  if (!self_.is_client) store_server(self_, {});
}

void Membership::set_member_state(NodeId node, MemberState state) {
  const Member* current = servers_.find_member(node);
  if (current == nullptr) return;
  Member member = *current;
  member.state = state;
  store_server(member, {});
}

/// Two nodes with one name can be admitted by different seeds. The later one withdraws, once the
/// earlier one has proved that it is live.
void Membership::check_name_conflict(const Member& member) {
  if (self_.is_client || join_state_ != JoinState::kJoined || member.name != self_.name ||
      std::tie(self_.join_order, self_.id) <= std::tie(member.join_order, member.id)) {
    return;
  }
  endpoint_.call_when_acknowledged(member.id, [this](bool is_live) {
    if (is_live) join_state_ = JoinState::kRefused;
  });
}

/// A client without a subscription accepts any server.
bool Membership::is_update_source(NodeId peer) const {
  if (!self_.is_client || !neighbors_.empty()) return neighbors_.contains(peer);
  return servers_.find_member(peer) != nullptr;
}

void Membership::handle_epoch_end(NodeId peer) {
  subscribers_.erase(peer);
  if (is_update_source(peer) && !endpoint_.is_unreachable(peer)) return resynchronize_with(peer);
  if (!neighbors_.contains(peer)) return;
  // A client's view is not gossiped, so the server could not refute its suspicion.
  is_subscription_unanswered_ = self_.is_client;
  if (self_.is_client) return schedule_neighbor_update();
  set_member_state(peer, MemberState::kSuspect);
}

void Membership::handle_peer_exit(NodeId peer) {
  if (servers_.find_member(peer) != nullptr) return set_member_state(peer, MemberState::kExited);
  clients_.erase(peer);
  if (self_.is_client) return;
  exited_clients_.push_back(peer);
  record_client_exit(peer);
  endpoint_.request_flush(ServiceId::kMembership);
}

void Membership::record_client_exit(NodeId client) {
  recent_client_exits_.push_back(client);
  if (recent_client_exits_.size() > kMaxRecordedClientExitCount) recent_client_exits_.pop_front();
}

// Each seed sends its history.
void Membership::merge_exit_history(const std::vector<NodeId>& clients) {
  boost::unordered_flat_set<NodeId> known(recent_client_exits_.begin(), recent_client_exits_.end());
  for (const NodeId client : clients) {
    if (known.insert(client).second) record_client_exit(client);
  }
}

bool Membership::has_client_exited(NodeId client) const {
  return endpoint_.has_exited(client) || std::ranges::count(recent_client_exits_, client) > 0;
}

void Membership::handle_peer_reachable(NodeId peer) {
  const Member* server = servers_.find_member(peer);
  if (server == nullptr) return;
  // No server may have this record, and an earlier request was lost with the epoch.
  if (self_.is_client && server->state == MemberState::kDown) request_refutation(peer);
  if (self_.is_client) schedule_neighbor_update();
  if (is_update_source(peer)) return resynchronize_with(peer);
  if (self_.is_client) return;
  regained_servers_.insert(peer);
  if (!is_merge_paused_) merge_with_regained_server();
}

/// After a partition a node regains hundreds of peers at once. A digest lists every server, and one
/// exchange usually repairs the whole table, so the others wait and are skipped if it did.
void Membership::merge_with_regained_server() {
  is_merge_paused_ = !regained_servers_.empty();
  if (!is_merge_paused_) return;
  const NodeId any_server = *regained_servers_.begin();
  std::erase_if(regained_servers_, [this](NodeId server) { return !servers_.is_down(server); });
  resynchronize_with(regained_servers_.empty()
                         ? any_server
                         : regained_servers_.extract(regained_servers_.begin()).value());
  endpoint_.start_timer(kMergeIntervalPerServer * std::ssize(get_servers()),
                        [this] { merge_with_regained_server(); });
}

void Membership::handle_flush() {
  if (endpoint_.get_now() >= next_flood_time_) return flood_changes();
  if (flood_timer_.first == next_flood_time_) return;
  flood_timer_ =
      endpoint_.start_timer(next_flood_time_ - endpoint_.get_now(), [this] { flood_changes(); });
}

void Membership::flood_changes() {
  endpoint_.cancel_timer(std::exchange(flood_timer_, {}));
  next_flood_time_ =
      endpoint_.get_now() +
      std::min(kFloodIntervalPerServer * std::ssize(get_servers()), kMaxFloodInterval);
  if (!self_.is_client && !changed_servers_.empty() &&
      (anti_entropy_timer_ == TimerId() || !anti_entropy_backoff_.is_at_minimum())) {
    anti_entropy_backoff_.reset_delay();
    schedule_anti_entropy();
  }
  if (!subscribers_.empty()) {
    unpublished_servers_.insert(changed_servers_.begin(), changed_servers_.end());
  }
  const MemberRecordsFrame changes{
      servers_.list_records(std::exchange(changed_servers_, {}), endpoint_.get_now())};
  const ClientExitsFrame exits{std::exchange(exited_clients_, {})};
  for (const NodeId neighbor : neighbors_) {
    if (!changes.records.empty()) send_frame(neighbor, changes);
    if (!exits.clients.empty()) send_frame(neighbor, exits);
  }
  if (subscriber_timer_ == TimerId() || unpublished_servers_.contains(self_.id)) {
    update_subscribers();
  }
}

void Membership::update_subscribers() {
  endpoint_.cancel_timer(std::exchange(subscriber_timer_, {}));
  const std::set<NodeId> servers = std::exchange(unpublished_servers_, {});
  if (servers.empty()) return;
  const Bytes frame = MembershipFrames::encode(
      MemberRecordsFrame{servers_.list_records(servers, endpoint_.get_now())});
  for (const NodeId client : subscribers_)
    endpoint_.send_frame(client, ServiceId::kMembership, frame);
  subscriber_timer_ = endpoint_.start_timer(
      kSubscriberIntervalPerServer * std::ssize(get_servers()), [this] { update_subscribers(); });
}

void Membership::synchronize_with(NodeId server) {
  if (self_.is_client) return send_frame(server, JoinFrame{self_});
  send_frame(server, MemberChecksumFrame{servers_.compute_checksum()});
}

void Membership::resynchronize_with(NodeId server) {
  synchronize_with(server);
  if (recent_client_exits_.empty()) return;
  const ptrdiff_t count = std::min(std::ssize(recent_client_exits_), kMaxResentClientExitCount);
  send_frame(server,
             ClientExitsFrame{{recent_client_exits_.end() - count, recent_client_exits_.end()}});
}

void Membership::schedule_neighbor_update() {
  if (std::exchange(is_neighbor_update_pending_, true)) return;
  const Duration delay =
      std::max(kMinNeighborUpdateDelay, kNeighborUpdateDelayPerServer * std::ssize(get_servers()));
  endpoint_.start_timer(neighbors_.size() < 2 ? 0ms : delay, [this] {
    is_neighbor_update_pending_ = false;
    if (join_state_ == JoinState::kJoined) update_neighbors();
  });
}

std::set<NodeId> Membership::select_subscriptions() {
  std::set<NodeId> selected = neighbors_;
  std::erase_if(selected, [this](NodeId server) { return is_down(server); });
  for (int attempt = 0; attempt < 8 && selected.size() < kSubscriptionCount; ++attempt) {
    selected.insert(select_random_server());
  }
  selected.erase(kNoNode);
  return selected;
}

void Membership::update_neighbors() {
  const std::set<NodeId> selected =
      self_.is_client ? select_subscriptions() : servers_.select_neighbors(self_.id);
  for (const NodeId neighbor : selected) {
    endpoint_.watch_peer(neighbor);
    if (!neighbors_.contains(neighbor)) synchronize_with(neighbor);
  }
  for (const NodeId neighbor : std::exchange(neighbors_, selected))
    endpoint_.unwatch_peer(neighbor);
  if (!self_.is_client) return;
  update_machine_watches();
  if (neighbors_.empty()) rejoin_through_down_servers();
}

/// are_servers_split() needs an answer from before the suspicion, which may meet a short pause.
void Membership::update_machine_watches() {
  std::erase_if(machine_watches_, [this](const auto& entry) {
    const Member* const server = servers_.find_member(entry.second);
    if (server != nullptr && server->is_live()) return false;
    endpoint_.unwatch_peer(entry.second);
    return true;
  });
  const std::vector<const Member*>& servers = get_servers();
  // Clients watch different servers, and their subscriptions first, which cost nothing more.
  std::vector<const Member*> candidates;
  candidates.reserve(neighbors_.size() + servers.size());
  for (const NodeId neighbor : neighbors_) candidates.push_back(servers_.find_member(neighbor));
  for (size_t index = 0; index < servers.size(); ++index)
    candidates.push_back(servers[(get_router_id(self_.id) + index) % servers.size()]);
  for (const Member* server : candidates) {
    if (machine_watches_.size() == kMaxMachineWatchCount) return;
    if (server != nullptr && machine_watches_.try_emplace(server->machine, server->id).second)
      endpoint_.watch_peer(server->id);
  }
}

/// The servers that told this client that the others are down may have been cut off from them.
/// The endpoint keeps probing those that do not answer.
void Membership::rejoin_through_down_servers() {
  for (const NodeId server : servers_.select_newer_records({})) {
    if (!endpoint_.is_unreachable(server)) synchronize_with(server);
  }
}

std::vector<const Member*> Membership::list_state_hosts() const {
  std::vector<const Member*> servers = get_servers();
  std::erase_if(servers, [this](const Member* server) {
    return server->is_draining || server->is_ephemeral || is_down(server->id);
  });
  return servers;
}

NodeId Membership::select_random_server() {
  const std::vector<const Member*>& servers = get_servers();
  const uint64_t start_index = endpoint_.generate_random() >> 1;
  NodeId ephemeral_server = kNoNode;
  for (size_t step = 0; step < servers.size(); ++step) {
    const Member& server = *servers[(start_index + step) % servers.size()];
    if (server.id == self_.id || is_down(server.id)) continue;
    if (!server.is_ephemeral) return server.id;
    ephemeral_server = server.id;
  }
  return ephemeral_server;
}

std::vector<const Member*> Membership::list_servers_to_probe() const {
  std::vector<const Member*> members;
  if (get_servers().empty() || get_servers().front()->id != self_.id) return members;
  for (const NodeId server : select_unreplaced_down_servers())
    members.push_back(servers_.find_member(server));
  return members;
}

/// Repairs what flooding missed while neighbors changed.
void Membership::run_anti_entropy() {
  servers_.remove_expired_members(endpoint_.get_now());
  if (!neighbors_.empty()) {
    synchronize_with(
        *std::next(neighbors_.begin(), endpoint_.generate_random() % neighbors_.size()));
  }
  for (const Member* server : list_servers_to_probe()) {
    if (!endpoint_.is_unreachable(server->id)) synchronize_with(server->id);
  }
  anti_entropy_backoff_.increase_delay();
  schedule_anti_entropy();
}

void Membership::schedule_anti_entropy() {
  endpoint_.cancel_timer(anti_entropy_timer_);
  anti_entropy_timer_ =
      endpoint_.start_timer(anti_entropy_backoff_.get_delay(), [this] { run_anti_entropy(); });
}

}  // namespace alate
