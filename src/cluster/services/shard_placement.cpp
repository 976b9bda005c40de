#include "cluster/services/shard_placement.h"

#include <algorithm>
#include <tuple>

#include "base/mix_bits.h"

namespace alate {
namespace {

/// By name, so that a server that restarts gets its shards back.
uint64_t compute_rank(const ServiceContext& context, uint64_t service_id, NodeId server) {
  return mix_bits(service_id + std::hash<std::string>()(context.membership.get_name(server)));
}

/// Up to kShardCount executors, on as many machines as possible.
std::vector<NodeId> select_owners(const ServiceContext& context, uint64_t service_id) {
  std::vector<NodeId> owners =
      context.servers.select_on_distinct_machines(kShardCount, {}, [&](NodeId server) {
        return static_cast<uint64_t>(!context.servers.is_executor(server)) << 63 |
               compute_rank(context, service_id, server) >> 1;
      });
  const auto is_executor = [&](NodeId server) { return context.servers.is_executor(server); };
  if (std::ranges::any_of(owners, is_executor)) std::erase_if(owners, std::not_fn(is_executor));
  return owners;
}

}  // namespace

// Rendezvous hashing, in which no owner gets two shards more than another.
std::vector<NodeId> list_shard_candidates(const ServiceContext& context,
                                          const ShardAddress& shard) {
  std::vector<NodeId> owners = select_owners(context, shard.service_id);
  if (owners.empty()) return owners;
  std::vector<std::tuple<uint64_t, size_t, size_t>> pairs;
  for (size_t owner_index = 0; owner_index < owners.size(); ++owner_index) {
    const uint64_t rank = compute_rank(context, shard.service_id, owners[owner_index]);
    for (size_t shard_index = 0; shard_index < kShardCount; ++shard_index)
      pairs.emplace_back(mix_bits(rank + shard_index), shard_index, owner_index);
  }
  std::ranges::sort(pairs);
  const size_t min_count = kShardCount / owners.size();
  size_t extra_count = kShardCount % owners.size();
  std::vector<size_t> shard_counts(owners.size());
  std::array<bool, kShardCount> is_assigned{};
  for (const auto& [rank, shard_index, owner_index] : pairs) {
    size_t& count = shard_counts[owner_index];
    if (is_assigned[shard_index] || count >= min_count + (extra_count > 0 ? 1 : 0)) continue;
    if (shard_index == shard.index) {
      std::ranges::rotate(owners, owners.begin() + owner_index);
      break;
    }
    is_assigned[shard_index] = true;
    if (++count > min_count) --extra_count;
  }
  return owners;
}

bool can_own_shards(const ServiceContext& context) {
  const Member& self = context.membership.get_self();
  if (self.is_ephemeral || !self.is_live()) return false;
  if (!self.is_client && !self.is_draining) return true;
  const std::vector<NodeId> owners = select_owners(context, 0);
  if (self.is_client) return owners == std::vector{self.id};
  return owners.empty() || context.servers.is_draining(owners.front());
}

bool is_owner_replaceable(const ServiceContext& context, NodeId owner) {
  const Member& self = context.membership.get_self();
  const Member* member = context.membership.find_member(owner);
  return owner == self.id || member == nullptr || !member->is_live() ||
         context.endpoint.has_exited(owner) || (member->is_draining && !self.is_draining);
}

}  // namespace alate
