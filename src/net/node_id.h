#pragma once

#include <cstddef>
#include <cstdint>

#include "base/router_id.h"

namespace alate {

// A NodeId behind a router process is, from the high bits: RouterId (40), slot (11), start count
// of that slot (12), client flag (1). In any other NodeId all bits but the client flag are random.

inline constexpr int kSlotShift = 13;
inline constexpr size_t kMaxSlotCount = size_t{1} << (kRouterIdShift - kSlotShift);
inline constexpr size_t kMaxStartCount = size_t{1} << (kSlotShift - 1);

constexpr NodeId make_slot_node_id(RouterId router, size_t slot, size_t start_count,
                                   bool is_client) {
  return router << kRouterIdShift | slot << kSlotShift | start_count << 1 | NodeId{is_client};
}

constexpr size_t get_router_slot(NodeId node) { return (node >> kSlotShift) % kMaxSlotCount; }

constexpr bool is_client_id(NodeId node) { return (node & 1) != 0; }

NodeId generate_node_id(bool is_client);

inline RouterId generate_router_id() { return get_router_id(generate_node_id(false)); }

}  // namespace alate
