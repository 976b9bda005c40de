#pragma once

#include <algorithm>

#include "cluster/membership/membership.h"

namespace alate {

/// Whether this node is a client that has just woken, whose network may not have returned, and
/// `node` is a server that is not known to have failed.
inline bool may_reconnect(const Endpoint& endpoint, const Membership& membership, NodeId node) {
  constexpr std::chrono::seconds kNetworkReturnTimeout{30};
  if (!membership.get_self().is_client || !endpoint.has_resumed_within(kNetworkReturnTimeout))
    return false;
  const Member* member = membership.find_member(node);
  return member != nullptr && !member->is_client && member->is_live() && !endpoint.has_exited(node);
}

inline bool may_reconnect_to_any_server(const Endpoint& endpoint, const Membership& membership) {
  return std::ranges::any_of(membership.get_servers(), [&](const Member* server) {
    return may_reconnect(endpoint, membership, server->id);
  });
}

}  // namespace alate
