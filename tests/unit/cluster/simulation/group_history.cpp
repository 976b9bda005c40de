#include "unit/cluster/simulation/group_history.h"

#include <algorithm>

#include "unit/cluster/simulation/model_node.h"

namespace alate {

void GroupHistory::record_join(GlobalId pid) {
  members_.insert(pid);
  for (Lookup& lookup : lookups_) lookup.possible_members.insert(pid);
}

void GroupHistory::record_leave(GlobalId pid) {
  members_.erase(pid);
  for (Lookup& lookup : lookups_) lookup.constant_members.erase(pid);
}

bool GroupHistory::is_node_crashed(NodeId node) const {
  return world_.nodes.at(node)->get_node().is_crashed;
}

bool GroupHistory::is_lost(GlobalId pid) const {
  if (world_.is_running(pid)) return false;
  const NodeId source = world_.last_nodes.at(pid);
  return is_node_crashed(source) ||
         is_node_crashed(world_.nodes.at(source)->get_signal_service().get_route(pid).node);
}

std::function<void(const LookupResult&)> GroupHistory::begin_lookup(NodeId caller,
                                                                    LookupScope scope) {
  std::set<GlobalId> members = members_;
  std::erase_if(members, [this](GlobalId pid) { return is_lost(pid); });
  const auto lookup =
      lookups_.insert(lookups_.end(), {caller, scope, world_.network.get_now(), members, members});
  return [this, lookup](const LookupResult& result) {
    if (const auto* members = std::get_if<std::vector<GlobalId>>(&result)) {
      check_members(*lookup, *members);
    } else {
      world_.history.check(lookup->scope == LookupScope::kAll,
                           "groups: a lookup of the reachable members failed");
    }
    lookups_.erase(lookup);
  };
}

bool GroupHistory::may_omit(const Lookup& lookup, GlobalId pid) const {
  if (lookup.scope == LookupScope::kAll) return false;
  std::set<NodeId> nodes = world_.visited_nodes[pid];
  nodes.insert(world_.transit_nodes[pid].begin(), world_.transit_nodes[pid].end());
  return std::ranges::any_of(nodes, [&](NodeId node) {
    // Without the catalog, the caller has only gossip to tell it of the node.
    return world_.outages.has_outage({lookup.caller, node}, lookup.start) ||
           (world_.outages.has_catalog_outage(lookup.caller, lookup.start) &&
            !world_.nodes.at(lookup.caller)->get_node().membership.find_member(node));
  });
}

void GroupHistory::check_members(const Lookup& lookup, const std::vector<GlobalId>& members) {
  History& history = world_.history;
  history.check(std::ranges::adjacent_find(members, std::greater_equal()) == members.end(),
                "groups: the members are not sorted and distinct");
  history.check(std::ranges::includes(lookup.possible_members, members),
                "groups: a process that was no member is listed");
  for (const GlobalId pid : lookup.constant_members) {
    history.check(std::ranges::binary_search(members, pid) || is_lost(pid) || may_omit(lookup, pid),
                  "groups: a member is not listed");
  }
}

void GroupHistory::record_host(NodeId node) { host_times_[node] = world_.network.get_now(); }

bool GroupHistory::was_host_since(NodeId node, Instant start) const {
  const auto entry = host_times_.find(node);
  return entry != host_times_.end() && entry->second >= start;
}

void GroupHistory::record_refusal(GlobalId pid, NodeId node, Instant start) {
  world_.history.check(
      !world_.checks_false_reports || world_.outages.has_catalog_outage(node, start),
      "groups: a node that reached the catalog refused a member");
  refusal_times_[{pid, node}] = world_.network.get_now();
}

bool GroupHistory::was_refused_since(GlobalId pid, NodeId node, Instant start) const {
  const auto entry = refusal_times_.find({pid, node});
  return entry != refusal_times_.end() && entry->second >= start;
}

}  // namespace alate
