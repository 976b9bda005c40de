#include "cluster/membership/server_view.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include <boost/unordered/unordered_flat_map.hpp>

namespace alate {
namespace {

using namespace std::chrono_literals;

/// Keeps the `servers` with the most threads on their machine, and sorts them by id. An ephemeral
/// server displaces no other.
void retain_executors(std::vector<const Member*>& servers) {
  boost::unordered_flat_map<std::pair<std::string_view, bool>, uint32_t> max_thread_counts;
  for (const Member* server : servers) {
    uint32_t& max_thread_count = max_thread_counts[{server->machine, server->is_ephemeral}];
    max_thread_count = std::max(max_thread_count, server->thread_count);
  }
  std::erase_if(servers, [&](const Member* server) {
    return server->thread_count < max_thread_counts[{server->machine, server->is_ephemeral}];
  });
  std::ranges::sort(servers, {}, &Member::id);
}

bool counts_in_majority(const Member& server) {
  return !server.is_ephemeral || !is_enabled(Safeguard::kEphemeralMajority);
}

}  // namespace

void ServerView::record_member_change(const Member& member) {
  has_seen_server_ |= !member.is_client;
  snapshot_version_.reset();
  if (member.is_live() && down_times_.empty()) return;
  const Member* latest = membership_.find_member(member.name);
  if (latest != nullptr && latest->state == MemberState::kDown && counts_in_majority(*latest)) {
    down_times_.emplace(member.name, endpoint_.get_now());
  } else {
    down_times_.erase(member.name);
  }
}

bool ServerView::is_available(NodeId node) const {
  return !membership_.is_down(node) && !is_draining(node);
}

bool ServerView::is_draining(NodeId node) const {
  const Member* member = membership_.find_member(node);
  return member != nullptr && member->is_draining;
}

bool ServerView::is_ephemeral(NodeId node) const {
  const Member* member = membership_.find_member(node);
  return member != nullptr && member->is_ephemeral;
}

bool ServerView::is_executor(NodeId node) const {
  return std::ranges::binary_search(list_executors(), node, {}, &Member::id);
}

const ServerView::Snapshot& ServerView::get_snapshot() const {
  const uint64_t version = membership_.get_table_version() + endpoint_.get_reachability_version();
  if (snapshot_version_ == version) return snapshot_;
  snapshot_version_ = version;
  std::vector<const Member*>& servers = snapshot_.reachable_servers;
  servers = membership_.get_servers();
  snapshot_.live_count = std::ranges::count_if(servers, [&](const Member* server) {
    return counts_in_majority(*server) && !endpoint_.has_exited(server->id);
  });
  if (servers.empty() && !has_seen_server_) servers = {&membership_.get_self()};
  std::erase_if(servers,
                [&](const Member* server) { return endpoint_.is_unreachable(server->id); });

  snapshot_.reachable_count = std::ranges::count_if(
      servers, [](const Member* server) { return counts_in_majority(*server); });
  const bool are_all_draining = std::ranges::all_of(servers, &Member::is_draining);
  const bool are_permanent_servers_draining = std::ranges::all_of(
      servers, [](const Member* server) { return server->is_draining || server->is_ephemeral; });
  boost::unordered_flat_map<std::string_view, size_t> machine_indexes;
  snapshot_.candidates.clear();
  snapshot_.executors.clear();
  snapshot_.permanent_executors.clear();
  for (const Member* server : servers) {
    if (!server->is_draining || are_all_draining) snapshot_.executors.push_back(server);
    if ((server->is_ephemeral && is_enabled(Safeguard::kEphemeralPlacement)) ||
        (server->is_draining && !are_permanent_servers_draining))
      continue;
    const auto machine = machine_indexes.try_emplace(server->machine, machine_indexes.size()).first;
    snapshot_.candidates.push_back({server->id, machine->second});
    snapshot_.permanent_executors.push_back(server);
  }
  retain_executors(snapshot_.executors);
  retain_executors(snapshot_.permanent_executors);
  snapshot_.machine_count = machine_indexes.size();
  return snapshot_;
}

std::vector<NodeId> ServerView::select_on_distinct_machines(
    size_t count, const std::vector<NodeId>& existing,
    const std::function<uint64_t(NodeId)>& get_rank) const {
  const Snapshot& snapshot = get_snapshot();
  std::vector<size_t> machine_use_counts(snapshot.machine_count);
  std::vector<std::pair<uint64_t, Candidate>> candidates;
  candidates.reserve(snapshot.candidates.size());
  for (const Candidate& candidate : snapshot.candidates) {
    if (std::ranges::count(existing, candidate.node) > 0) {
      ++machine_use_counts[candidate.machine_index];
    } else {
      candidates.emplace_back(get_rank(candidate.node), candidate);
    }
  }
  std::vector<NodeId> selected;
  while (selected.size() < count && !candidates.empty()) {
    if (!is_enabled(Safeguard::kDistinctMachines)) std::ranges::fill(machine_use_counts, 0);
    const auto best = std::ranges::min_element(candidates, {}, [&](const auto& candidate) {
      return std::pair(machine_use_counts[candidate.second.machine_index], candidate.first);
    });
    selected.push_back(best->second.node);
    ++machine_use_counts[best->second.machine_index];
    candidates.erase(best);
  }
  return selected;
}

NodeId ServerView::select_random_server(const std::vector<NodeId>& existing) const {
  const std::vector<NodeId> selected = select_on_distinct_machines(1, existing, [&](NodeId node) {
    return uint64_t{!is_executor(node)} << 63 | endpoint_.generate_random() >> 1;
  });
  return selected.empty() ? kNoNode : selected.front();
}

bool ServerView::reaches_majority() const {
  if (!is_enabled(Safeguard::kMajority)) return true;
  const size_t down_count = std::ranges::count_if(
      down_times_, [&](const auto& entry) { return endpoint_.get_now() - entry.second < 5min; });
  return 2 * get_snapshot().reachable_count > get_snapshot().live_count + down_count;
}

}  // namespace alate
