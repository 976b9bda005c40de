#include "unit/cluster/simulation/outage_history.h"

#include <algorithm>

namespace alate {
namespace {

std::pair<NodeId, NodeId> make_link_key(NodeId first, NodeId second) {
  return std::minmax(first, second);
}

bool has_recent_interval(const auto& intervals, const auto& key, Instant start) {
  const auto entry = intervals.find(key);
  return entry != intervals.end() && entry->second.end + kFailureReportTimeout >= start;
}

bool is_serving(const SimulatedNode& server) {
  return server.is_running() && server.membership.get_join_state() != JoinState::kJoining;
}

}  // namespace

void OutageHistory::extend_interval(Interval& interval, Duration duration, Duration max_gap) const {
  const Instant now = network_.get_now();
  if (interval.end + max_gap < now) interval.start = now;
  interval.end = std::max(interval.end, now + duration);
}

void OutageHistory::sample_nodes() {
  const Instant now = network_.get_now();
  const Instant previous_time = std::exchange(sample_time_, now);
  const Duration interval = now - previous_time;
  for (const auto& node : network_.get_nodes()) {
    const Member& member = node->membership.get_self();
    if (!node->is_running()) {
      // A node that has run between two samples has answered its peers.
      extend_interval(node_outages_[member.id], {},
                      node->has_resumed_since(previous_time) ? Duration() : interval);
    }
    if (!node->is_crashed && !quorum_.has_access(*node))
      extend_interval(quorum_outages_[member.id], {}, interval);
  }
  for (const auto& [name, server] : list_latest_servers()) {
    if (previous_time == Instant()) {
      seed_names_.insert(name);
      seed_machines_.insert(server->membership.get_self().machine);
    }
    if (!is_serving(*server)) extend_interval(server_outages_[name], {}, interval);
  }
  for (const std::string& machine : list_unavailable_machines())
    extend_interval(machine_outages_[machine], {}, interval);
}

std::map<std::string, const SimulatedNode*> OutageHistory::list_latest_servers() const {
  std::map<std::string, const SimulatedNode*> latest_servers;
  for (const auto& node : network_.get_nodes()) {
    const Member& member = node->membership.get_self();
    if (member.is_permanent_server()) latest_servers[member.name] = node.get();
  }
  return latest_servers;
}

std::set<std::string> OutageHistory::list_unavailable_machines() const {
  std::set<std::string> machines;
  for (const auto& [name, server] : list_latest_servers()) {
    const Member& member = server->membership.get_self();
    if (!is_serving(*server) || member.is_draining) machines.insert(member.machine);
  }
  return machines;
}

void OutageHistory::record_link_outage(NodeId first, NodeId second, Duration duration) {
  if (first == second) return;
  extend_interval(link_outages_[make_link_key(first, second)], duration, {});
}

void OutageHistory::record_disk_outage(const std::string& machine, Duration duration) {
  extend_interval(machine_outages_[machine], duration, {});
}

bool OutageHistory::has_outage(const std::set<NodeId>& nodes, Instant start) const {
  for (const auto& node : network_.get_nodes()) {
    const NodeId id = node->get_id();
    if (!nodes.contains(id)) continue;
    if (!node->is_running() || has_recent_interval(node_outages_, id, start)) return true;
    for (const NodeId peer : nodes) {
      if (has_recent_interval(link_outages_, make_link_key(id, peer), start)) return true;
    }
  }
  return false;
}

std::set<std::string> OutageHistory::list_denied_machines(NodeId node, Instant start) const {
  std::set<std::string> machines = list_unavailable_machines();
  for (const auto& server : network_.get_nodes()) {
    const Member& member = server->membership.get_self();
    if (member.is_permanent_server() &&
        (has_recent_interval(machine_outages_, member.machine, start) ||
         has_recent_interval(link_outages_, make_link_key(node, member.id), start)))
      machines.insert(member.machine);
  }
  return machines;
}

bool OutageHistory::has_storage_outage(NodeId node, Instant start) const {
  return has_write_outage(node, start) || list_denied_machines(node, start).size() > 1;
}

bool OutageHistory::has_catalog_outage(NodeId node, Instant start) const {
  return has_outage({node}, start) || has_recent_interval(quorum_outages_, node, start) ||
         quorum_.last_failure_time >= start;
}

bool OutageHistory::has_write_outage(NodeId node, Instant start) const {
  if (has_catalog_outage(node, start)) return true;
  const std::set<std::string> machines = list_denied_machines(node, start);
  if (machines.empty()) return false;
  if (machines.size() > (seed_machines_.size() >= 5 ? 2 : 1)) return true;
  bool has_partitioned_pair = false;
  for (const auto& first : network_.get_nodes()) {
    for (const auto& second : network_.get_nodes()) {
      const Member& left = first->membership.get_self();
      const Member& right = second->membership.get_self();
      if (!left.is_permanent_server() || !right.is_permanent_server() ||
          left.machine == right.machine || machines.contains(left.machine) ||
          machines.contains(right.machine))
        continue;
      if (!has_outage({left.id, right.id}, start)) return false;
      has_partitioned_pair = true;
    }
  }
  return has_partitioned_pair;
}

bool OutageHistory::has_reached_server(NodeId node, const SimulatedNode& server,
                                       Instant start) const {
  return is_serving(server) && !has_outage({node, server.get_id()}, start) &&
         !has_recent_interval(server_outages_, server.membership.get_self().name, start);
}

bool OutageHistory::is_denied_all_servers(NodeId node, Instant start) const {
  return std::ranges::none_of(list_latest_servers(), [&](const auto& entry) {
    return seed_names_.contains(entry.first) && has_reached_server(node, *entry.second, start);
  });
}

bool OutageHistory::is_unreachable_for(NodeId node, NodeId peer, Duration duration) const {
  if (node == peer) return false;
  const auto outage = node_outages_.find(peer);
  return (outage != node_outages_.end() && outage->second.start + duration <= sample_time_ &&
          outage->second.end >= sample_time_) ||
         network_.get_blocked_duration(node, peer) >= duration ||
         network_.get_blocked_duration(peer, node) >= duration;
}

}  // namespace alate
