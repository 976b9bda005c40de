#pragma once

#include <vector>

#include "cluster/services/service_context.h"
#include "cluster/services/service_records.h"

// Which servers should own shards. It follows from membership alone, and only the catalog decides
// which do.

namespace alate {

/// The servers that may own `shard`, the preferred one first. The shards of a service spread evenly
/// over machines, and few change their preferred owner when a server joins or leaves.
std::vector<NodeId> list_shard_candidates(const ServiceContext& context, const ShardAddress& shard);

/// False on an ephemeral server, on a client that has servers, and during a drain that has a
/// destination.
bool can_own_shards(const ServiceContext& context);

/// Whether this node may take a shard from `owner` without its consent. Only gossip counts, so that
/// two nodes that are partitioned from each other do not take a shard in turns.
bool is_owner_replaceable(const ServiceContext& context, NodeId owner);

}  // namespace alate
