#include "cluster/groups/process_groups.h"

#include <algorithm>
#include <utility>

#include "base/completion_barrier.h"
#include "base/format_count.h"
#include "base/mix_bits.h"
#include "cluster/routing/undelivered_messages.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

enum class FrameType : uint8_t {
  kAnnouncement,      // The sender has members, and gossip does not list it.
  kConfirmArrival,    // Followed by the member's Location and the group name.
  kPresenceSnapshot,  // Followed by a PresenceVersion, and each GroupBucket that has members.
  kPresenceChange,    // Followed by a PresenceVersion, a GroupBucket, and whether it has members.
  kMemberLeft,        // Followed by its last Location, which is a client, and the group name.
};

/// What a reply to a lookup says about a node.
enum class ReplyEntry : uint8_t {
  kSource,     // It must be asked directly.
  kRecords,    // Its records follow.
  kHost,       // As kSource, and the lookup has no result without it. A PresenceVersion follows.
  kImporting,  // The registrar may not know every host yet.
  kEmpty,      // It is unreachable, and had no members at the PresenceVersion that follows.
};

constexpr std::string_view kLookupMethod = "groups.lookup";
constexpr std::string_view kPublishArrivalMethod = "groups.publish_arrival";
/// The host that stands for the clients that only stopped stores may have saved. It never answers.
constexpr NodeId kUnknownHost = kNoNode;
constexpr Duration kLookupTimeout = 20s;
/// The time in which the destination of a member announces it to the servers that it reaches.
constexpr Duration kMaxAnnouncementDelay = 500ms;
constexpr Duration kTombstoneLifetime = kLookupTimeout + 10s;

void merge_version(PresenceVersions& versions, NodeId node, PresenceVersion version) {
  versions[node] = std::max(versions[node], version);
}

}  // namespace

struct ProcessGroups::Lookup {
  /// The highest versions at which a pid was seen in each state.
  struct Observation {
    std::optional<uint64_t> member_version;
    std::optional<uint64_t> leave_version;
    Route destination;
    uint64_t followed_version = 0;
  };

  void merge_records(NodeId node, const GroupRecords& records) {
    answered_nodes.insert(node);
    for (const auto& [pid, route] : records) {
      Observation& seen = observations[pid];
      if (route.node == node || route.node == kNoNode) {
        auto& version = route.node == node ? seen.member_version : seen.leave_version;
        version = std::max(version.value_or(0), route.version);
      } else if (route.version > seen.destination.version) {
        seen.destination = route;
      }
    }
  }

  /// The migrations of members that were not seen, by destination. Each is returned once.
  std::map<NodeId, std::vector<Location>> take_missed_arrivals() {
    std::map<NodeId, std::vector<Location>> arrivals;
    if (!is_enabled(Safeguard::kGroupForwarding)) return arrivals;
    for (auto& [pid, seen] : observations) {
      if (seen.member_version > seen.leave_version) continue;
      if (seen.leave_version > seen.destination.version) continue;  // It left on a later node.
      if (std::exchange(seen.followed_version, seen.destination.version) < seen.destination.version)
        arrivals[seen.destination.node].push_back({pid, seen.destination});
    }
    return arrivals;
  }

  std::set<GlobalId> list_members() const {
    std::set<GlobalId> members;
    for (const auto& [pid, seen] : observations) {
      if (seen.member_version > seen.leave_version) members.insert(members.end(), pid);
    }
    return members;
  }

  std::string name;
  MembersCallback on_done;
  Instant deadline;
  bool needs_restart_quorum = true;
  std::map<GlobalId, Observation> observations;
  std::set<NodeId> answered_nodes;
  std::set<NodeId> sources;
  PresenceVersions hosts;
  PresenceVersions empty_nodes;
  bool has_registrar_reply = false;
  bool has_unreachable_server = false;
  size_t pending_count = 0;
  bool needs_restart = false;
};

ProcessGroups::ProcessGroups(Endpoint& endpoint, Membership& membership, RequestService& requests,
                             SignalService& signal_service)
    : endpoint_(endpoint),
      membership_(membership),
      requests_(requests),
      signal_service_(signal_service),
      cache_(endpoint),
      arrival_table_(endpoint),
      presence_(endpoint, membership),
      exchange_(endpoint, membership, requests, presence_,
                std::bind_front(&ProcessGroups::add_client, this)) {
  endpoint.register_service(ServiceId::kGroups, *this);
  requests.register_method(std::string(kLookupMethod),
                           std::bind_front(&ProcessGroups::answer_lookup, this));
  requests.register_method(std::string(kPublishArrivalMethod),
                           std::bind_front(&ProcessGroups::publish_arrival, this));
}

void ProcessGroups::add_member(const std::string& name, GlobalId pid, JoinCallback on_done) {
  const auto is_confirmed = std::make_shared<bool>(false);
  std::function<void()> arrive;
  if (on_done) {
    arrive = make_completion_barrier(
        2, [is_confirmed, on_done = std::move(on_done)] { on_done(*is_confirmed); });
  }
  const uint64_t version = signal_service_.get_route(pid).version;
  if (!arrive && version > 0) arrival_table_.add_arrival(name, pid, version);
  publish_record(name, {pid, {endpoint_.get_node_id(), version}}, arrive);
  const Member& self = membership_.get_self();
  const bool is_unlisted = self.is_client || self.state == MemberState::kLeaving;
  // The servers that listed this one by gossip no longer do once it is leaving.
  if (std::exchange(is_unlisted_with_members_, is_unlisted) != is_unlisted)
    informed_servers_.clear();
  const GroupBucket bucket = compute_group_bucket(name);
  const TimerId probe_timer =
      announced_buckets_.contains(bucket) ? TimerId() : exchange_.schedule_client_probes();
  announce_self([this, bucket, probe_timer, is_confirmed, arrive] {
    endpoint_.cancel_timer(probe_timer);
    relay_bucket(bucket, [is_confirmed, arrive](bool has_quorum) {
      *is_confirmed = has_quorum;
      if (arrive) arrive();
    });
  });
}

void ProcessGroups::relay_bucket(GroupBucket bucket, const JoinCallback& on_done) {
  if (announced_buckets_.contains(bucket) || !member_counts_.contains(bucket)) return on_done(true);
  const auto check_quorum = [this, bucket, on_done](const std::set<NodeId>& relayed_servers) {
    const bool has_quorum = std::is_gteq(presence_.compare_machine_counts([&](NodeId server) {
      return membership_.may_answer(server) || relayed_servers.contains(server);
    }));
    if (has_quorum && member_counts_.contains(bucket)) announced_buckets_.insert(bucket);
    on_done(has_quorum);
  };
  exchange_.relay_presence(bucket, /*has_members=*/true, check_quorum);
}

void ProcessGroups::relay_empty_bucket(GroupBucket bucket, const std::function<void()>& on_done) {
  if (member_counts_.contains(bucket)) return on_done();
  exchange_.relay_presence(bucket, /*has_members=*/false, [on_done](const auto&) { on_done(); });
}

void ProcessGroups::remove_member(const std::string& name, GlobalId pid,
                                  std::function<void()> on_done) {
  const bool keeps_version = is_enabled(Safeguard::kGroupLeaveVersion);
  const uint64_t version = keeps_version ? signal_service_.get_route(pid).version : 0;
  if (on_done) on_done = make_completion_barrier(3, std::move(on_done));
  publish_tombstone(name, {pid, {kNoNode, version}}, on_done);
  if (version > 0 && membership_.get_self().is_client) {
    const Bytes frame =
        encode_fields(FrameType::kMemberLeft, Location{pid, {endpoint_.get_node_id(), version}});
    for (const NodeId server : list_sources())
      endpoint_.send_frame(server, ServiceId::kGroups, frame, Lane::kNormal, name);
  }
  relay_empty_bucket(
      compute_group_bucket(name), on_done ? on_done : [] {});
  if (on_done) arrival_table_.call_when_confirmed(name, pid, version, std::move(on_done));
}

void ProcessGroups::record_departure(const std::string& name, const Location& location) {
  const auto arrive = make_completion_barrier(2, [this, name, location] {
    endpoint_.send_frame(location.route.node, ServiceId::kGroups,
                         encode_fields(FrameType::kConfirmArrival, location), Lane::kNormal, name);
  });
  // Lookups need this node's route until the destination lists the member, so it is still counted.
  const GroupBucket bucket = compute_group_bucket(name);
  update_member_count(bucket, /*is_join=*/true);
  publish_tombstone(name, location, arrive);
  arrival_table_.call_when_confirmed(name, location.pid, location.route.version, arrive);
  const auto end_count = [this, bucket, is_counted = std::make_shared<bool>(true)] {
    if (!std::exchange(*is_counted, false)) return;
    update_member_count(bucket, /*is_join=*/false);
    relay_empty_bucket(bucket, [] {});
  };
  ++unpublished_departure_count_;
  requests_.send_request(location.route.node, kPublishArrivalMethod, encode_fields(location) + name,
                         [this, end_count](std::optional<ByteView>) {
                           --unpublished_departure_count_;
                           end_count();
                         });
  // The reply may wait for a failed server. A crash of this node would then fail the lookups.
  endpoint_.call_when_acknowledged(location.route.node, [this, end_count](bool) {
    endpoint_.start_timer(kMaxAnnouncementDelay, end_count);
  });
}

void ProcessGroups::publish_arrival(ReplyAddress address, ByteView request) {
  ByteReader reader(request);
  const auto [pid, route] = reader.read_fixed<Location>();
  signal_service_.get_resolver().update_route(pid, route);
  const auto arrive =
      make_completion_barrier(2, [this, address] { requests_.send_reply(address, {}); });
  cache_.call_when_published(reader.get_remaining(), arrive);
  announce_self(arrive);
}

void ProcessGroups::continue_drain(std::vector<std::string>& remaining) {
  if (unpublished_departure_count_ > 0)
    remaining.push_back(format_count(unpublished_departure_count_, "unconfirmed group membership"));
}

void ProcessGroups::publish_record(const std::string& name, const Location& record,
                                   std::function<void()> on_done) {
  const NodeId self = endpoint_.get_node_id();
  const GroupRecords& records = *cache_.find_records(self, name);
  const auto entry = records.find(record.pid);
  const bool was_member = entry != records.end() && entry->second.node == self;
  const bool is_member = record.route.node == self;
  if (is_member != was_member) update_member_count(compute_group_bucket(name), is_member);
  cache_.publish_record(name, record, std::move(on_done));
}

void ProcessGroups::update_member_count(GroupBucket bucket, bool is_join) {
  size_t& member_count = member_counts_[bucket];
  if (is_join ? member_count++ > 0 : --member_count > 0) return;
  if (is_join) {
    ++presence_version_;
    std::erase_if(informed_servers_, [this](NodeId node) { return !clients_.contains(node); });
  } else {
    member_counts_.erase(bucket);
    announced_buckets_.erase(bucket);
  }
  for (const NodeId server : presence_subscribers_) {
    endpoint_.send_frame(
        server, ServiceId::kGroups,
        encode_fields(FrameType::kPresenceChange, presence_version_, bucket, is_join));
  }
}

void ProcessGroups::send_presence_snapshot(NodeId server) {
  if (clients_.contains(server) || !presence_subscribers_.insert(server).second) return;
  Bytes frame = encode_fields(FrameType::kPresenceSnapshot, presence_version_);
  ByteWriter writer(frame);
  for (const auto& [bucket, member_count] : member_counts_) writer.write_fixed(bucket);
  endpoint_.send_frame(server, ServiceId::kGroups, frame);
}

void ProcessGroups::publish_tombstone(const std::string& name, const Location& record,
                                      std::function<void()> on_done) {
  publish_record(name, record, std::move(on_done));
  if (record.route.version == 0) return;
  endpoint_.start_timer(kTombstoneLifetime,
                        [this, name, record] { erase_tombstone(name, record); });
}

void ProcessGroups::erase_tombstone(const std::string& name, const Location& record) {
  const GroupRecords& records = *cache_.find_records(endpoint_.get_node_id(), name);
  if (const auto entry = records.find(record.pid); entry != records.end() &&
                                                   entry->second.node == record.route.node &&
                                                   entry->second.version == record.route.version) {
    cache_.publish_record(name, {record.pid, Route()}, nullptr);
  }
}

/// Gossip lists neither a client nor a leaving server, and lists a new server late. The greeting of
/// a channel announces the last.
void ProcessGroups::announce_self(std::function<void()> on_done) {
  std::vector<NodeId> servers = list_sources();
  std::erase_if(servers, [this](NodeId server) { return informed_servers_.contains(server); });
  // One retry for all failures. A retry for each would double the announcements with every epoch.
  const auto needs_retry = std::make_shared<bool>(false);
  const auto arrive =
      make_completion_barrier(servers.size(), [this, needs_retry, on_done = std::move(on_done)] {
        *needs_retry ? announce_self(on_done) : on_done();
      });
  for (const NodeId server : servers) {
    if (is_unlisted_with_members_)
      endpoint_.send_frame(server, ServiceId::kGroups, encode_fields(FrameType::kAnnouncement));
    send_presence_snapshot(server);
    endpoint_.call_when_acknowledged(server, [this, server, needs_retry, arrive,
                                              version = presence_version_](bool is_acknowledged) {
      if (is_acknowledged && version == presence_version_) informed_servers_.insert(server);
      *needs_retry |= !is_acknowledged && !membership_.is_down(server);
      arrive();
    });
  }
}

void ProcessGroups::add_client(NodeId client) {
  if (!endpoint_.has_exited(client) && clients_.insert(client).second) endpoint_.watch_peer(client);
}

std::vector<NodeId> ProcessGroups::list_sources() const {
  std::vector<NodeId> sources(clients_.begin(), clients_.end());
  for (const Member* server : membership_.get_servers()) sources.push_back(server->id);
  std::erase_if(sources, [this](NodeId node) { return !membership_.may_answer(node); });
  return sources;
}

/// Rendezvous hashing. Returns kNoNode if no server is reachable.
NodeId ProcessGroups::select_registrar(const std::string& name) const {
  const uint64_t shard_hash = mix_bits(compute_group_shard(name));
  std::pair<uint64_t, NodeId> best(0, kNoNode);
  for (const Member* server : membership_.get_servers()) {
    if (!membership_.is_down(server->id))
      best = std::max(best, {mix_bits(shard_hash ^ server->id), server->id});
  }
  return best.second;
}

/// The reply is a sequence of node ids, each followed by a ReplyEntry.
void ProcessGroups::answer_lookup(ReplyAddress address, ByteView request) {
  ByteReader reader(request);
  const bool is_registrar = reader.read_byte() != 0;
  const bool needs_all_hosts = reader.read_byte() != 0;
  for (const auto& [pid, route] : read_fixed_list<Location>(reader))
    signal_service_.get_resolver().update_route(pid, route);
  const ByteView name = reader.get_remaining();
  const NodeId self = endpoint_.get_node_id();
  std::vector<NodeId> sources = list_sources();
  std::erase_if(sources, [&](NodeId node) {
    return node == self || (!is_registrar && !clients_.contains(node));
  });
  if (is_registrar) cache_.subscribe_to_shard(name, sources);
  sources.push_back(self);

  Bytes reply;
  ByteWriter writer(reply);
  for (const auto& [host, version] : presence_.list_hosts(name)) {
    if (!needs_all_hosts && membership_.may_answer(host)) continue;
    writer.write_raw(encode_fields(host, ReplyEntry::kHost, version));
  }
  restart_quorum_.update_state();
  if (restart_quorum_.is_pending())
    writer.write_raw(encode_fields(kUnknownHost, ReplyEntry::kHost, kUnknownPresenceVersion));
  for (const auto& [node, version] : presence_.list_empty_nodes(name))
    writer.write_raw(encode_fields(node, ReplyEntry::kEmpty, version));
  if (is_registrar && exchange_.is_importing()) {
    writer.write_fixed(self);
    writer.write_fixed(ReplyEntry::kImporting);
  }
  // Other servers may know of joins on a server that this one does not reach.
  const bool uses_cache = is_registrar && has_heard_from_clients() && !exchange_.is_importing() &&
                          !presence_.has_unreachable_server();
  for (const NodeId node : sources) {
    const GroupRecords* records =
        uses_cache || node == self ? cache_.find_records(node, name) : nullptr;
    // An exit does not wait for the caches, so only a member's own node may list it.
    const auto is_member = [node](const auto& record) { return record.second.node == node; };
    if (node != self && records != nullptr && std::ranges::any_of(*records, is_member))
      records = nullptr;
    writer.write_fixed(node);
    writer.write_fixed(records != nullptr ? ReplyEntry::kRecords : ReplyEntry::kSource);
    if (records == nullptr) continue;
    // The caller may not know that a client has exited, and would need its answer.
    GroupRecords live_records = *records;
    std::erase_if(live_records, [this](const auto& record) {
      const NodeId destination = record.second.node;
      return endpoint_.has_exited(destination) && is_client_node(membership_, destination);
    });
    write_group_records(writer, live_records);
  }
  requests_.send_reply(address, reply);
}

void ProcessGroups::list_members(const std::string& name, MembersCallback on_done,
                                 bool needs_restart_quorum) {
  const auto lookup = std::make_shared<Lookup>(
      Lookup{name, std::move(on_done), endpoint_.get_now() + kLookupTimeout, needs_restart_quorum});
  const NodeId registrar = select_registrar(name);
  if (registrar == kNoNode) return continue_lookup(lookup);
  request_records(lookup, registrar, /*is_registrar=*/true, {});
}

void ProcessGroups::request_records(const LookupPtr& lookup, NodeId node, bool is_registrar,
                                    const std::vector<Location>& arrivals) {
  Bytes request =
      encode_fields(is_registrar, !lookup->has_registrar_reply || lookup->has_unreachable_server);
  ByteWriter writer(request);
  write_fixed_list(writer, arrivals);
  ++lookup->pending_count;
  requests_.send_request(node, kLookupMethod, request + lookup->name,
                         [this, lookup, is_registrar](std::optional<ByteView> reply) {
                           lookup->has_registrar_reply |= is_registrar && reply;
                           lookup->needs_restart |= !reply;
                           if (reply) merge_reply(*lookup, *reply);
                           if (--lookup->pending_count == 0) continue_lookup(lookup);
                         });
}

void ProcessGroups::merge_reply(Lookup& lookup, ByteView reply) {
  for (ByteReader reader(reply); !reader.is_at_end();) {
    const auto node = reader.read_fixed<NodeId>();
    const ReplyEntry entry = read_enum(reader, ReplyEntry::kEmpty);
    if (entry == ReplyEntry::kEmpty) {
      merge_version(lookup.empty_nodes, node, reader.read_fixed<PresenceVersion>());
      continue;
    }
    if (lookup.sources.insert(node).second && !membership_.may_answer(node))
      lookup.needs_restart = true;
    if (entry == ReplyEntry::kImporting) lookup.has_registrar_reply = false;
    if (entry == ReplyEntry::kHost)
      merge_version(lookup.hosts, node, reader.read_fixed<PresenceVersion>());
    if (entry != ReplyEntry::kRecords) continue;
    const GroupRecords records = read_group_records(reader);
    if (node != endpoint_.get_node_id() && membership_.may_answer(node))
      lookup.merge_records(node, records);
  }
}

void ProcessGroups::continue_lookup(const LookupPtr& lookup) {
  if (endpoint_.get_now() > lookup->deadline) return lookup->on_done(std::nullopt);
  // A quorum needs each server's hosts, which cached records and earlier replies do not include.
  const bool needs_quorum = !presence_.list_unreachable_servers().empty();
  lookup->needs_restart |= needs_quorum && !lookup->has_unreachable_server;
  lookup->has_unreachable_server = needs_quorum;
  if (std::exchange(lookup->needs_restart, false)) {
    lookup->answered_nodes.clear();
    lookup->observations.clear();
  }
  const NodeId self = endpoint_.get_node_id();
  lookup->merge_records(self, *cache_.find_records(self, lookup->name));
  for (const NodeId node : list_sources()) lookup->sources.insert(node);

  auto arrivals = lookup->take_missed_arrivals();
  for (const auto& [node, locations] : arrivals) lookup->hosts[node] = kUnknownPresenceVersion;
  for (const auto& [host, version] : lookup->hosts) lookup->sources.insert(host);
  for (const NodeId node : lookup->sources) {
    if (!lookup->answered_nodes.contains(node)) arrivals.try_emplace(node);
  }
  for (const auto& [node, locations] : arrivals) {
    if (membership_.may_answer(node))
      request_records(lookup, node, /*is_registrar=*/false, locations);
  }
  if (lookup->pending_count > 0) return;
  for (const auto& [node, version] : presence_.list_empty_nodes(lookup->name))
    merge_version(lookup->empty_nodes, node, version);
  if (!lookup->needs_restart_quorum) lookup->hosts.erase(kUnknownHost);
  lookup->on_done(has_all_hosts(*lookup, lookup->hosts) && has_enough_servers(*lookup)
                      ? std::optional(lookup->list_members())
                      : std::nullopt);
}

bool ProcessGroups::has_all_hosts(const Lookup& lookup, const PresenceVersions& hosts) const {
  return std::ranges::all_of(hosts, [&](const auto& entry) {
    const auto& [host, version] = entry;
    return lookup.answered_nodes.contains(host) || !presence_.may_be_alive(host) ||
           (lookup.empty_nodes.contains(host) && lookup.empty_nodes.at(host) >= version);
  });
}

bool ProcessGroups::has_enough_servers(const Lookup& lookup) const {
  if (!has_seen_server_) return true;  // A client that is alone is the whole cluster.
  size_t live_count = 0;
  size_t answer_count = 0;
  for (const Member* server : membership_.get_servers()) {
    live_count += endpoint_.has_exited(server->id) ? 0 : 1;
    answer_count += lookup.answered_nodes.count(server->id);
  }
  if (answer_count == 0 || 2 * answer_count < live_count) return false;
  if (!lookup.has_unreachable_server) return true;
  // This node may not have sent itself a request. It is in the quorum only if its hosts answered.
  const auto has_answered = [&](NodeId server) {
    if (server != endpoint_.get_node_id()) return lookup.answered_nodes.contains(server);
    return has_all_hosts(lookup, presence_.list_hosts(lookup.name));
  };
  return std::is_gt(presence_.compare_machine_counts(has_answered));
}

bool ProcessGroups::has_heard_from_clients() const {
  return endpoint_.get_now() - last_change_time_ > kFailureTimeout;
}

void ProcessGroups::handle_frame(NodeId source, ByteView payload) {
  ByteReader reader(payload);
  const FrameType type = read_enum(reader, FrameType::kMemberLeft);
  if (type == FrameType::kAnnouncement) return add_client(source);
  if (type == FrameType::kPresenceSnapshot) {
    const auto version = reader.read_fixed<PresenceVersion>();
    presence_.clear_presence(source);
    presence_.set_announced_version(source, version);
    while (!reader.is_at_end())
      presence_.set_presence(source, reader.read_fixed<GroupBucket>(), true, version);
    return;
  }
  if (type == FrameType::kPresenceChange) {
    const auto version = reader.read_fixed<PresenceVersion>();
    const auto bucket = reader.read_fixed<GroupBucket>();
    presence_.set_announced_version(source, version);
    return presence_.set_presence(source, bucket, reader.read_byte() != 0, version);
  }
  const auto [pid, route] = reader.read_fixed<Location>();
  const std::string name(reader.get_remaining());
  if (type == FrameType::kConfirmArrival)
    return arrival_table_.confirm_arrival(name, pid, route.version);
  // The route of a former member would make lookups depend on its destination.
  erase_tombstone(name, {pid, route});
}

void ProcessGroups::handle_epoch_end(NodeId peer) {
  if (presence_subscribers_.erase(peer) == 0) return;
  informed_servers_.erase(peer);
  endpoint_.request_flush(ServiceId::kGroups);
}

void ProcessGroups::handle_peer_exit(NodeId peer) {
  presence_.clear_presence(peer);
  if (clients_.erase(peer) > 0) endpoint_.unwatch_peer(peer);
  informed_servers_.erase(peer);
}

void ProcessGroups::handle_peer_reachable(NodeId peer) {
  exchange_.share_restored_clients(peer);
  if (presence_version_ > 0) endpoint_.request_flush(ServiceId::kGroups);
}

void ProcessGroups::handle_member_change(const Member& member) {
  has_seen_server_ |= !member.is_client;
  presence_.record_server_state(member);
  restart_quorum_.update_state();
  if (member.is_live()) exchange_.handle_live_server(member.id);
  if (member.id == endpoint_.get_node_id()) {
    last_change_time_ = endpoint_.get_now();
    if (!member.is_draining) exchange_.import_table();
  }
  handle_peer_reachable(member.id);
}

}  // namespace alate
