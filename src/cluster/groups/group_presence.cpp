#include "cluster/groups/group_presence.h"

#include <algorithm>
#include <set>
#include <utility>

#include "cluster/groups/group_table.h"

namespace alate {
namespace {

/// The failures that one partition causes are detected within this time of each other.
constexpr Duration kMaxDetectionSkew = 2 * kFailureTimeout;

}  // namespace

GroupBucket compute_group_bucket(std::string_view name) { return hash_group_name(name); }

void GroupPresence::set_presence(NodeId node, GroupBucket bucket, bool has_members,
                                 PresenceVersion version) {
  auto& buckets = buckets_by_node_[node];
  if (has_members) {
    buckets[bucket] = version;
  } else if (buckets.erase(bucket); buckets.empty()) {
    buckets_by_node_.erase(node);
  }
  on_change_(node);
}

void GroupPresence::set_relayed_presence(NodeId node, GroupBucket bucket, bool has_members,
                                         uint64_t version) {
  RelayedChange& change = relayed_changes_[node][bucket];
  if (version > change.version) change = {version, has_members};
  on_change_(node);
}

void GroupPresence::clear_presence(NodeId node) {
  if (buckets_by_node_.erase(node) + relayed_changes_.erase(node) > 0) on_change_(node);
  announced_versions_.erase(node);
  imported_silence_times_.erase(node);
}

void GroupPresence::record_server_state(const Member& server) {
  const Instant now = endpoint_.get_now();
  std::erase_if(failed_hosts_, [&](const auto& entry) {
    return entry.first == server.id ||
           now - entry.second.failure_time > kAbandonmentTimeout + kMaxDetectionSkew;
  });
  const auto buckets = buckets_by_node_.find(server.id);
  if (!server.is_live() && buckets != buckets_by_node_.end())
    failed_hosts_[server.id] = {now, buckets->second};
}

std::vector<NodeId> GroupPresence::list_possible_destinations(GroupBucket bucket) const {
  std::vector<Instant> failure_times;
  for (const auto& [node, host] : failed_hosts_) {
    if (host.buckets.contains(bucket) && !may_be_alive(node))
      failure_times.push_back(host.failure_time);
  }
  if (failure_times.empty()) return {};
  std::vector<NodeId> servers = list_unreachable_servers();
  std::erase_if(servers, [&](NodeId server) {
    const auto failure = get_down_times().find(server);
    const Instant down_time = failure != get_down_times().end()
                                  ? failure->second
                                  : endpoint_.get_now() - get_silence_duration(server);
    return std::ranges::none_of(failure_times, [&](Instant time) {
      return std::chrono::abs(time - down_time) <= kMaxDetectionSkew;
    });
  });
  return servers;
}

void GroupPresence::import_silence_duration(NodeId client, Duration duration) {
  if (duration > Duration() && !endpoint_.has_received_from(client))
    imported_silence_times_[client] = endpoint_.get_now() - duration;
}

Duration GroupPresence::get_silence_duration(NodeId client) const {
  const auto imported = imported_silence_times_.find(client);
  return imported == imported_silence_times_.end() ? endpoint_.get_unreachable_duration(client)
                                                   : endpoint_.get_now() - imported->second;
}

const std::map<NodeId, Instant>& GroupPresence::get_down_times() const {
  const uint64_t version = membership_.get_table_version();
  if (std::exchange(down_times_version_, version) != version)
    down_times_ = membership_.list_down_times();
  return down_times_;
}

PresenceVersions GroupPresence::list_hosts(std::string_view name) const {
  const GroupBucket bucket = compute_group_bucket(name);
  PresenceVersions hosts;
  for (const auto& [node, buckets] : buckets_by_node_) {
    if (buckets.contains(bucket) && may_be_alive(node)) hosts[node] = buckets.at(bucket);
  }
  for (const auto& [node, changes] : relayed_changes_) {
    const auto change = changes.find(bucket);
    if (change != changes.end() && change->second.has_members && may_be_alive(node))
      hosts[node] = kUnknownPresenceVersion;
  }
  for (const NodeId server : list_possible_destinations(bucket))
    hosts[server] = kUnknownPresenceVersion;
  return hosts;
}

PresenceVersions GroupPresence::list_empty_nodes(std::string_view name) const {
  PresenceVersions nodes;
  for (const auto& [node, version] : announced_versions_) {
    if (!membership_.may_answer(node) && may_be_alive(node)) nodes[node] = version;
  }
  if (nodes.empty()) return nodes;
  for (const auto& [host, version] : list_hosts(name)) nodes.erase(host);
  return nodes;
}

std::map<NodeId, std::vector<GroupBucket>> GroupPresence::list_entries(
    const std::function<bool(NodeId)>& is_selected) const {
  std::map<NodeId, std::vector<GroupBucket>> entries;
  for (const auto& [node, buckets] : buckets_by_node_) {
    if (!is_selected(node)) continue;
    for (const auto& [bucket, version] : buckets) entries[node].push_back(bucket);
  }
  for (const auto& [node, changes] : relayed_changes_) {
    if (!is_selected(node)) continue;
    for (const auto& [bucket, change] : changes) {
      if (change.has_members) entries[node].push_back(bucket);
    }
  }
  std::erase_if(entries, [this](const auto& entry) { return !may_be_alive(entry.first); });
  return entries;
}

bool GroupPresence::may_be_alive(NodeId node) const {
  // This node may never have contacted a client whose silence it has imported.
  if (membership_.may_answer(node) && !imported_silence_times_.contains(node)) return true;
  if (endpoint_.has_exited(node) || get_silence_duration(node) >= kAbandonmentTimeout) return false;
  const Member* member = membership_.find_member(node);
  if (member != nullptr && !member->is_client &&
      (member->state >= MemberState::kLeaving || membership_.is_replaced(node))) {
    return false;
  }
  const auto failure = get_down_times().find(node);
  return failure == get_down_times().end() ||
         endpoint_.get_now() - failure->second < kAbandonmentTimeout;
}

bool GroupPresence::has_unreachable_server() const {
  return std::ranges::any_of(get_down_times(),
                             [this](const auto& entry) { return may_be_alive(entry.first); });
}

std::vector<NodeId> GroupPresence::list_unreachable_servers() const {
  std::vector<NodeId> servers;
  for (const auto& [server, time] : get_down_times()) servers.push_back(server);
  for (const Member* server : membership_.get_servers()) servers.push_back(server->id);
  std::erase_if(servers, [this](NodeId server) {
    return membership_.may_answer(server) || !may_be_alive(server);
  });
  return servers;
}

std::strong_ordering GroupPresence::compare_machine_counts(
    const std::function<bool(NodeId)>& is_reached) const {
  std::set<std::string_view> machines;
  std::set<std::string_view> reached_machines;
  std::set<std::string_view> incomplete_machines;
  ptrdiff_t reached_margin = 0;  // The reached servers less the others.
  size_t server_count = 0;
  const auto count_server = [&](const Member& server) {
    if (!may_be_alive(server.id)) return;
    const bool is_server_reached = is_reached(server.id);
    machines.insert(server.machine);
    (is_server_reached ? reached_machines : incomplete_machines).insert(server.machine);
    ++server_count;
    reached_margin += is_server_reached ? 1 : -1;
  };
  for (const Member* server : membership_.get_servers()) count_server(*server);
  for (const auto& [node, time] : get_down_times()) {
    if (const Member* server = membership_.find_member(node)) count_server(*server);
  }
  const size_t complete_count = machines.size() - incomplete_machines.size();
  const auto complete_order = 2 * complete_count <=> machines.size();
  if (reached_margin < 0 || std::is_gt(complete_order)) return complete_order;
  const auto order = 2 * reached_machines.size() <=> machines.size();
  // The other half may reach most machines too. Of two servers, it is one that has failed.
  const bool is_tie = reached_margin == 0 && server_count > 2 && std::is_gt(order);
  return is_tie ? std::strong_ordering::equal : order;
}

}  // namespace alate
