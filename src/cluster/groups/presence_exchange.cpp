#include "cluster/groups/presence_exchange.h"

#include <algorithm>
#include <utility>

#include "base/completion_barrier.h"
#include "cluster/routing/undelivered_messages.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

/// The reply has, for each node, its id, whether it is a client, the seconds for which it has been
/// unreachable, and a list of buckets.
constexpr std::string_view kExportMethod = "groups.export_presence";
/// The request is a list of servers, and the request of kChangeMethod for them. The reply is the
/// concatenation of their replies.
constexpr std::string_view kRelayMethod = "groups.relay_presence";
/// The request is a node, whether it is a client, a bucket, whether it has members, and a version.
/// The reply is the id of the server.
constexpr std::string_view kChangeMethod = "groups.change_presence";
/// The request has restored clients, in the format of the reply to kExportMethod.
constexpr std::string_view kRestoreMethod = "groups.restore_presence";

}  // namespace

PresenceExchange::PresenceExchange(Endpoint& endpoint, const Membership& membership,
                                   RequestService& requests, GroupPresence& presence,
                                   std::function<void(NodeId)> on_client)
    : endpoint_(endpoint),
      membership_(membership),
      requests_(requests),
      presence_(presence),
      on_client_(std::move(on_client)) {
  requests.register_method(Bytes(kExportMethod), [this](ReplyAddress address, ByteView) {
    requests_.send_reply(address, export_table([](NodeId) { return true; }));
  });
  requests.register_method(Bytes(kRestoreMethod), [this](ReplyAddress address, ByteView table) {
    for (const NodeId client : merge_table(table, {}, /*is_restored=*/true)) on_client_(client);
    requests_.send_reply(address, {});
  });
  requests.register_method(Bytes(kRelayMethod),
                           std::bind_front(&PresenceExchange::handle_relay_request, this));
  requests.register_method(Bytes(kChangeMethod), [this](ReplyAddress address, ByteView change) {
    apply_change(change);
    requests_.send_reply(address, encode_fields(endpoint_.get_node_id()));
  });
}

Bytes PresenceExchange::export_table(const std::function<bool(NodeId)>& is_selected) const {
  Bytes table;
  ByteWriter writer(table);
  for (const auto& [node, buckets] : presence_.list_entries(is_selected)) {
    const auto silence_seconds =
        static_cast<uint32_t>(presence_.get_silence_duration(node) / std::chrono::seconds(1));
    writer.write_raw(encode_fields(node, is_client_node(membership_, node), silence_seconds));
    write_fixed_list(writer, buckets);
  }
  return table;
}

std::vector<NodeId> PresenceExchange::merge_table(ByteView table, Duration age, bool is_restored) {
  std::vector<NodeId> clients;
  for (ByteReader reader(table); !reader.is_at_end();) {
    const auto node = reader.read_fixed<NodeId>();
    const bool is_client = reader.read_byte() != 0;
    const std::chrono::seconds silence_duration(reader.read_fixed<uint32_t>());
    const auto buckets = read_fixed_list<GroupBucket>(reader);
    if (node == endpoint_.get_node_id() || endpoint_.has_exited(node)) continue;
    if (is_restored && (presence_.has_snapshot(node) || membership_.has_client_exited(node)))
      continue;
    // An older file must not make the entries of a newer one expire early.
    const bool has_later_contact = presence_.has_entries(node) &&
                                   presence_.get_silence_duration(node) < silence_duration + age;
    for (const GroupBucket bucket : buckets) {
      presence_.set_presence(node, bucket, true);
      if (!is_restored) unshared_entries_.erase({node, bucket});
    }
    if (!is_client) continue;
    if (!has_later_contact) presence_.import_silence_duration(node, silence_duration + age);
    clients.push_back(node);
  }
  return clients;
}

Bytes PresenceExchange::export_clients() const {
  const Bytes table =
      export_table([this](NodeId node) { return is_client_node(membership_, node); });
  if (table.empty()) return {};
  std::vector<NodeId> servers;
  for (const Member* server : membership_.get_servers()) servers.push_back(server->id);
  Bytes snapshot;
  ByteWriter writer(snapshot);
  write_fixed_list(writer, servers);
  return snapshot + table;
}

void PresenceExchange::restore_clients(ByteView snapshot, Duration age) {
  ByteReader reader(snapshot);
  former_servers_ = read_fixed_list<NodeId>(reader);
  restored_clients_ = merge_table(reader.get_remaining(), age, /*is_restored=*/true);
  for (const auto& [client, buckets] : presence_.list_entries([](NodeId) { return true; })) {
    for (const GroupBucket bucket : buckets) unshared_entries_.emplace(client, bucket);
  }
}

void PresenceExchange::share_restored_clients(NodeId peer) {
  if (unshared_entries_.empty() || is_importing_ ||
      membership_.get_join_state() != JoinState::kJoined || peer == endpoint_.get_node_id() ||
      is_client_node(membership_, peer) || membership_.is_down(peer) ||
      !informed_servers_.insert(peer).second) {
    return;
  }
  const Bytes table = export_table([this](NodeId node) {
    const auto entry = unshared_entries_.lower_bound({node, 0});
    return entry != unshared_entries_.end() && entry->first == node;
  });
  if (table.empty()) return unshared_entries_.clear();
  requests_.send_request(peer, kRestoreMethod, table, [this, peer](std::optional<ByteView> reply) {
    if (reply) return;
    informed_servers_.erase(peer);
    share_restored_clients(peer);
  });
}

void PresenceExchange::handle_live_server(NodeId server) {
  if (membership_.get_join_state() == JoinState::kJoined && !is_importing_ &&
      std::ranges::count(former_servers_, server) > 0)
    import_table();
}

/// They may have left their groups or exited while this server's machine was down.
void PresenceExchange::discard_restored_clients() {
  former_servers_.clear();
  unshared_entries_.clear();
  for (const NodeId client : std::exchange(restored_clients_, {})) {
    if (!endpoint_.has_received_from(client)) presence_.clear_presence(client);
  }
}

void PresenceExchange::apply_change(ByteView change) {
  ByteReader reader(change);
  const auto node = reader.read_fixed<NodeId>();
  const bool is_client = reader.read_byte() != 0;
  const auto bucket = reader.read_fixed<GroupBucket>();
  const bool has_members = reader.read_byte() != 0;
  if (endpoint_.has_exited(node)) return;
  presence_.set_relayed_presence(node, bucket, has_members, reader.read_fixed<uint64_t>());
  if (is_client) on_client_(node);
}

void PresenceExchange::import_table() {
  // The admission of this server has delivered the exits that it missed.
  for (const NodeId client : restored_clients_) {
    if (membership_.has_client_exited(client)) presence_.clear_presence(client);
  }
  const Member* oldest = nullptr;
  for (const Member* server : membership_.get_servers()) {
    if (server->id != endpoint_.get_node_id() && !membership_.is_down(server->id) &&
        (oldest == nullptr || server->join_order < oldest->join_order))
      oldest = server;
  }
  is_importing_ = oldest != nullptr;
  if (!is_importing_) return;
  const auto handle_reply = [this, source = oldest->id](std::optional<ByteView> reply) {
    if (!reply) return import_table();
    is_importing_ = false;
    if (std::ranges::count(former_servers_, source) > 0) discard_restored_clients();
    for (const NodeId client : merge_table(*reply, {}, /*is_restored=*/false)) on_client_(client);
    for (const Member* server : membership_.get_servers()) share_restored_clients(server->id);
  };
  requests_.send_request(oldest->id, kExportMethod, {}, handle_reply);
}

void PresenceExchange::relay_presence(GroupBucket bucket, bool has_members, RelayCallback on_done) {
  if (!has_members && relayed_buckets_.erase(bucket) == 0) return on_done({});
  const std::vector<NodeId> servers = presence_.list_unreachable_servers();
  if (servers.empty()) return on_done({});
  if (has_members) relayed_buckets_.insert(bucket);
  std::vector<NodeId> peers;
  for (const Member* server : membership_.get_servers()) peers.push_back(server->id);
  for (const auto& [client, member] : membership_.get_clients()) peers.push_back(client);
  Bytes request;
  ByteWriter writer(request);
  write_fixed_list(writer, servers);
  request += encode_fields(endpoint_.get_node_id(), membership_.get_self().is_client, bucket,
                           has_members, ++last_version_);
  send_requests(peers, kRelayMethod, request, std::move(on_done));
}

TimerId PresenceExchange::schedule_client_probes() {
  static constexpr std::chrono::milliseconds kProbeDelay{500};
  return endpoint_.start_timer(kProbeDelay, [this] {
    if (endpoint_.get_now() < next_probe_time_) return;
    next_probe_time_ = endpoint_.get_now() + kProbeDelay;
    for (const auto& [client, member] : membership_.get_clients()) {
      if (!membership_.is_down(client)) endpoint_.call_when_acknowledged(client, [](bool) {});
    }
  });
}

void PresenceExchange::handle_relay_request(ReplyAddress address, ByteView request) {
  ByteReader reader(request);
  const auto servers = read_fixed_list<NodeId>(reader);
  send_requests(servers, kChangeMethod, reader.get_remaining(),
                [this, address](const std::set<NodeId>& informed_servers) {
                  Bytes reply;
                  for (const NodeId server : informed_servers) reply += encode_fields(server);
                  requests_.send_reply(address, reply);
                });
}

/// Skips the `nodes` that are down.
void PresenceExchange::send_requests(const std::vector<NodeId>& nodes, std::string_view method,
                                     ByteView request, RelayCallback on_done) {
  const auto informed_servers = std::make_shared<std::set<NodeId>>();
  const auto arrive = make_completion_barrier(
      nodes.size(),
      [informed_servers, on_done = std::move(on_done)] { on_done(*informed_servers); });
  for (const NodeId node : nodes) {
    if (membership_.is_down(node)) {
      arrive();
    } else {
      requests_.send_request(
          node, method, request, [arrive, informed_servers](std::optional<ByteView> reply) {
            for (ByteReader reader(reply.value_or(ByteView())); !reader.is_at_end();)
              informed_servers->insert(reader.read_fixed<NodeId>());
            arrive();
          });
    }
  }
}

}  // namespace alate
