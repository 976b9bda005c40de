#include "cluster/traces/slow_map_store.h"

#include <algorithm>

#include "base/mix_bits.h"

namespace alate {

SlowMapStore::SlowMapStore(Endpoint& endpoint, RequestService& requests, const ServerView& servers)
    : endpoint_(endpoint), requests_(requests), servers_(servers) {
  requests.register_method<StoreSlowMapRequest>([this](const auto& request, auto respond) {
    store_map(request.map, request.is_copy);
    respond();
  });
}

void SlowMapStore::report_map(const SlowMap& map) {
  if (!servers_.is_on_client()) return store_map(map, /*is_copy=*/false);
  // A client opens no connection for a trace.
  for (const Member* server : servers_.list_reachable_servers()) {
    if (server->id != endpoint_.get_node_id() && endpoint_.has_received_from(server->id))
      return requests_.send_request(server->id, StoreSlowMapRequest{map});
  }
}

void SlowMapStore::store_map(const SlowMap& map, bool is_copy) {
  const auto [position, is_new] = entries_by_id_.try_emplace(map.id);
  if (!is_new) {
    // Reports may take different paths.
    if (position->second->map.trace.elapsed > map.trace.elapsed) return;
    entries_.erase(position->second);
  }
  entries_.push_front({map, endpoint_.get_now()});
  position->second = entries_.begin();
  remove_old_maps();
  if (is_copy) return;
  const NodeId self = endpoint_.get_node_id();
  const auto get_rank = [self](NodeId node) { return mix_bits(node ^ mix_bits(self)); };
  for (const NodeId node : servers_.select_on_distinct_machines(1, {self}, get_rank))
    requests_.send_request(node, StoreSlowMapRequest{map, /*is_copy=*/true});
}

void SlowMapStore::remove_old_maps() {
  while (!entries_.empty() && (entries_.size() > kMaxMapCount ||
                               endpoint_.get_now() - entries_.back().report_time > kLifetime)) {
    entries_by_id_.erase(entries_.back().map.id);
    entries_.pop_back();
  }
}

std::vector<SlowMap> SlowMapStore::list_maps(size_t max_count) {
  remove_old_maps();
  std::vector<SlowMap> maps;
  for (const auto& [map, report_time] : entries_) {
    if (maps.size() == max_count) break;
    maps.push_back(map);
    if (map.state == SlowMap::State::kRunning && endpoint_.get_now() - report_time > kReportTimeout)
      maps.back().state = SlowMap::State::kUnknown;
  }
  return maps;
}

}  // namespace alate
