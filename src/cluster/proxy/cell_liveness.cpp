#include "cluster/proxy/cell_liveness.h"

#include "base/cell_hash.h"
#include "cluster/frame_codec.h"

namespace alate {
namespace {

constexpr size_t kMaxRequestHashCount = 4096;

}  // namespace

struct CellLiveness::Query {
  std::vector<std::pair<NodeId, ListCollectedCellsRequest>> unsent_requests;
  HashList dead_hashes;
  Callback callback;
};

CellLiveness::CellLiveness(Endpoint& endpoint, const Membership& membership,
                           RequestService& requests, std::function<bool(uint64_t)> is_collected)
    : endpoint_(endpoint), membership_(membership), requests_(requests) {
  requests.register_method<ListCollectedCellsRequest>(
      [is_collected = std::move(is_collected)](auto request, auto respond) {
        std::erase_if(request.cell_hashes, std::not_fn(is_collected));
        respond(request.cell_hashes);
      });
}

void CellLiveness::find_dead_cells(const HashList& cell_hashes, Callback callback) {
  boost::unordered_flat_map<uint32_t, HashList> hashes_by_tag;
  for (const uint64_t cell_hash : cell_hashes)
    hashes_by_tag[get_cell_home_tag(cell_hash)].push_back(cell_hash);
  boost::unordered_flat_set<NodeId> nodes = {endpoint_.get_node_id()};
  for (const NodeId peer : endpoint_.list_peers()) nodes.insert(peer);
  for (const Member* server : membership_.get_servers()) nodes.insert(server->id);

  const auto query = std::make_shared<Query>();
  query->callback = std::move(callback);
  boost::unordered_flat_set<uint32_t> known_tags;
  for (const NodeId node : nodes) {
    const auto group = hashes_by_tag.find(get_node_home_tag(node));
    if (group == hashes_by_tag.end()) continue;
    known_tags.insert(group->first);
    for (size_t index = 0; const uint64_t cell_hash : group->second) {
      if (index++ % kMaxRequestHashCount == 0) query->unsent_requests.push_back({node, {}});
      query->unsent_requests.back().second.cell_hashes.push_back(cell_hash);
    }
  }
  for (const auto& [tag, hashes] : hashes_by_tag) {
    if (exited_client_tags_.contains(tag) && !known_tags.contains(tag))
      query->dead_hashes.insert(query->dead_hashes.end(), hashes.begin(), hashes.end());
  }
  send_next_request(query);
}

void CellLiveness::send_next_request(const std::shared_ptr<Query>& query) {
  auto& requests = query->unsent_requests;
  while (!requests.empty() && endpoint_.is_unreachable(requests.back().first)) requests.pop_back();
  if (requests.empty()) return query->callback(std::move(query->dead_hashes));
  const auto [home, request] = std::move(requests.back());
  requests.pop_back();
  requests_.send_request(home, request, [this, query](const std::optional<HashList>& reply) {
    if (reply) query->dead_hashes.insert(query->dead_hashes.end(), reply->begin(), reply->end());
    send_next_request(query);
  });
}

void CellLiveness::handle_client_exit(NodeId client) {
  exited_client_tags_.insert(get_node_home_tag(client));
}

}  // namespace alate
