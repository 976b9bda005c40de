#pragma once

#include <cstdint>

#include "base/ids.h"

namespace alate {

/// Names the router that carries a node's traffic. The nodes of one `alate cluster start` share
/// one; a node started alone, and a client, each have their own. It is the high 40 bits of the
/// NodeId, so any NodeId, such as one inside a received pid, is routable with no other data.
using RouterId = uint64_t;
inline constexpr int kRouterIdShift = 24;
/// Never the id of a router. In a notification it means every router.
inline constexpr RouterId kAllRouters = 0;

constexpr RouterId get_router_id(NodeId node) { return node >> kRouterIdShift; }

}  // namespace alate
