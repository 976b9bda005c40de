#include "cluster/directory/server_view.h"

#include <algorithm>
#include <string_view>
#include <utility>

namespace alate {

using namespace std::chrono_literals;

void ServerView::record_member_change(const Member& member) {
  has_seen_server_ |= !member.is_client;
  const Member* latest = membership_.find_member(member.name);
  if (latest != nullptr && latest->state == MemberState::kDown) {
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

std::vector<const Member*> ServerView::list_reachable_servers() const {
  std::vector<const Member*> servers = membership_.get_servers();
  if (servers.empty() && !has_seen_server_) return {&membership_.get_self()};
  std::erase_if(servers,
                [&](const Member* server) { return endpoint_.is_unreachable(server->id); });
  return servers;
}

std::vector<const Member*> ServerView::list_placement_candidates() const {
  std::vector<const Member*> servers = list_reachable_servers();
  if (!std::ranges::all_of(servers, &Member::is_draining)) {
    std::erase_if(servers, [](const Member* server) { return server->is_draining; });
  }
  return servers;
}

std::vector<NodeId> ServerView::select_on_distinct_machines(
    size_t count, const std::vector<NodeId>& existing,
    const std::function<uint64_t(NodeId)>& get_rank) const {
  std::vector<std::string_view> used_machines;
  std::vector<std::pair<uint64_t, const Member*>> candidates;
  for (const Member* server : list_placement_candidates()) {
    if (std::ranges::count(existing, server->id) > 0) {
      used_machines.emplace_back(server->machine);
    } else {
      candidates.emplace_back(get_rank(server->id), server);
    }
  }
  std::vector<NodeId> selected;
  while (selected.size() < count && !candidates.empty()) {
    if (!is_enabled(Safeguard::kDistinctMachines)) used_machines.clear();
    const auto best = std::ranges::min_element(candidates, {}, [&](const auto& candidate) {
      return std::pair(std::ranges::count(used_machines, candidate.second->machine),
                       candidate.first);
    });
    selected.push_back(best->second->id);
    used_machines.emplace_back(best->second->machine);
    candidates.erase(best);
  }
  return selected;
}

bool ServerView::reaches_majority() const {
  if (!is_enabled(Safeguard::kMajority)) return true;
  const size_t down_count = std::ranges::count_if(
      down_times_, [&](const auto& entry) { return endpoint_.get_now() - entry.second < 5min; });
  const size_t live_count = std::ranges::count_if(
      membership_.get_servers(),
      [&](const Member* server) { return !endpoint_.has_exited(server->id); });
  return 2 * list_reachable_servers().size() > live_count + down_count;
}

}  // namespace alate
