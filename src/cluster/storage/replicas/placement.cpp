#include "cluster/storage/replicas/placement.h"

#include <xxhash.h>

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

namespace alate {
namespace {

uint64_t hash_name(std::string_view name) { return XXH3_64bits(name.data(), name.size()); }

}  // namespace

void Placement::record_member_change(const Member& member) {
  servers_.record_member_change(member);
  ++change_count_;
  const Member* latest = membership_.find_member(member.name);
  if (latest == nullptr || latest->store_id == 0) return;
  known_stores_.insert(latest->store_id);
  known_servers_[latest->name] = {latest->id, latest->store_id};
  if (latest->state >= MemberState::kLeaving) known_servers_.erase(latest->name);
}

uint64_t Placement::get_version() const {
  get_stores();
  return version_;
}

const Placement::StoreMap& Placement::get_stores() const {
  const uint64_t input_version =
      membership_.get_table_version() + endpoint_.get_reachability_version() + change_count_;
  if (std::exchange(input_version_, input_version) == input_version) return stores_;
  uint64_t server_hash = 0;
  stores_.clear();
  available_servers_.clear();
  std::set<std::string_view> available_machines;
  std::vector<const Member*> servers = servers_.list_reachable_servers();
  if (is_enabled(Safeguard::kEphemeralPlacement))
    std::erase_if(servers, [](const Member* server) { return server->is_ephemeral; });
  std::ranges::sort(servers, {}, [](const Member* server) {
    return std::tuple(server->is_draining, server->join_order, server->id);
  });
  const bool are_all_draining = std::ranges::all_of(servers, &Member::is_draining);
  for (const Member* server : servers) {
    server_hash = mix_bits(mix_bits(server_hash ^ server->id) + server->is_draining);
    Store& store =
        stores_.try_emplace(get_member_store(*server), Store{server->machine, server->id})
            .first->second;
    if (server->is_draining && !are_all_draining) continue;
    available_machines.insert(server->machine);
    store.available_servers.push_back({server->id, hash_name(server->name)});
    available_servers_[server->name] = {server->id, &store};
  }
  silent_stores_.clear();
  for (const auto& [name, server] : known_servers_) {
    const auto [node, store] = server;
    if (!stores_.contains(store) && !endpoint_.has_exited(node)) silent_stores_.insert(store);
  }
  available_machine_count_ = available_machines.size();
  if (std::exchange(server_hash_, server_hash) != server_hash) ++version_;
  return stores_;
}

bool Placement::is_silent(const CatalogStatus::Member& member) const {
  if (get_stores().contains(member.store_id) || member.contact == CatalogStatus::Contact::kExited)
    return false;
  // A machine whose servers have exited may have started others behind a partition.
  if (member.contact != CatalogStatus::Contact::kLive) return true;
  // After a restart in a partition, membership has no record of the other side.
  return silent_stores_.contains(member.store_id) || !known_stores_.contains(member.store_id);
}

size_t Placement::count_running_stores() const {
  size_t store_count = get_stores().size();  // It updates `silent_stores_`.
  store_count += silent_stores_.size();
  if (!get_catalog_members_) return store_count;
  for (const CatalogStatus::Member& member : get_catalog_members_()) {
    if (member.role == CatalogStatus::Role::kLearner) continue;
    store_count -= silent_stores_.count(member.store_id);
    store_count += is_silent(member) ? 1 : 0;
  }
  return store_count;
}

bool Placement::may_be_outside_quorum(size_t store_count) const {
  constexpr size_t kMaxQuorumSize = 3;
  const size_t quorum_size = std::clamp<size_t>((store_count + 1) / 2, 1, kMaxQuorumSize);
  return store_count >= get_stores().size() + quorum_size;
}

NodeId Placement::find_leader(StoreId store) const {
  const auto entry = get_stores().find(store);
  return entry == stores_.end() ? kNoNode : entry->second.leader;
}

NodeId Placement::select_random_node(StoreId store) const {
  if (store == get_member_store(membership_.get_self())) return endpoint_.get_node_id();
  const auto entry = get_stores().find(store);
  if (entry == stores_.end()) return kNoNode;
  const std::vector<Server>& servers = entry->second.available_servers;
  return servers.empty() ? entry->second.leader
                         : servers[endpoint_.generate_random() % servers.size()].id;
}

std::vector<NodeId> Placement::compute_holders(const DatasetRecord& record) const {
  const StoreMap& stores = get_stores();
  const DatasetMetadata& metadata = record.metadata;
  std::vector<NodeId> holders;
  std::vector<std::string_view> used_machines;
  const auto count_uses = [&](const Store& store) {
    return is_enabled(Safeguard::kDistinctMachines)
               ? std::ranges::count(used_machines, store.machine)
               : 0;
  };
  for (const std::string& name : metadata.holder_names) {
    const auto entry = available_servers_.find(name);
    if (entry == available_servers_.end()) continue;
    const auto [node, store] = entry->second;
    if (metadata.has_fixed_holders || count_uses(*store) == 0 || available_machine_count_ == 1) {
      holders.push_back(node);
      used_machines.push_back(store->machine);
    }
  }

  const size_t holder_count =
      std::min(metadata.has_fixed_holders ? metadata.holder_names.size() : kDefaultHolderCount,
               available_servers_.size());
  const auto is_holder = [&](const Server& server) {
    return std::ranges::count(holders, server.id) > 0;
  };
  const auto is_unusable = [&](const Server& server) {
    return is_holder(server) || std::ranges::count(metadata.full_substitutes, server.id) > 0;
  };
  const auto rank_store = [&](const StoreMap::value_type& entry) {
    return std::tuple(std::ranges::all_of(entry.second.available_servers, is_holder),
                      count_uses(entry.second),
                      std::ranges::all_of(entry.second.available_servers, is_unusable),
                      record.file.find_replica(entry.first) == nullptr,
                      rank_for_file(record.file.id, entry.first));
  };
  const auto rank_server = [&](const Server& server) {
    return std::tuple(is_holder(server), is_unusable(server), !servers_.is_executor(server.id),
                      rank_for_file(record.file.id, server.name_hash));
  };
  while (holders.size() < holder_count && is_enabled(Safeguard::kHolderReplacement)) {
    const Store& store = std::ranges::min_element(stores, {}, rank_store)->second;
    holders.push_back(std::ranges::min(store.available_servers, {}, rank_server).id);
    used_machines.push_back(store.machine);
  }
  return holders;
}

std::vector<NodeId> Placement::compute_all_holders(const DatasetRecord& record) const {
  std::vector<NodeId> holders = compute_holders(record);
  for (const NodeId node : record.metadata.extra_holders) {
    if (membership_.find_member(node) != nullptr && servers_.is_available(node) &&
        std::ranges::count(holders, node) == 0) {
      holders.push_back(node);
    }
  }
  return holders;
}

std::vector<NodeId> Placement::list_partitioned_holders(const DatasetRecord& record) const {
  const auto is_reachable = [this](const Replica& replica) {
    return get_stores().contains(replica.store);
  };
  if (record.file.is_inline() || std::ranges::any_of(record.file.replicas, is_reachable)) return {};
  std::vector<NodeId> holders;
  for (const std::string& name : record.metadata.holder_names) {
    const Member* member = membership_.find_member(name);
    if (member != nullptr && member->state == MemberState::kDown &&
        !endpoint_.is_unreachable(member->id))
      holders.push_back(member->id);
  }
  return holders;
}

}  // namespace alate
