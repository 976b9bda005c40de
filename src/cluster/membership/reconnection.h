#pragma once

#include "cluster/membership/membership.h"

namespace alate {

/// For how long after a wake a client waits for its network, at most.
inline constexpr std::chrono::milliseconds kNetworkReturnTimeout{30'000};

/// Whether this node is a client that has just woken, and whose network may not have returned.
/// It has returned if a server has answered since the wake, and has then been silent for 3 s.
bool is_awaiting_network(const Endpoint& endpoint, const Membership& membership);

/// Whether is_awaiting_network(), and `node` is a server that is not known to have failed.
bool may_reconnect(const Endpoint& endpoint, const Membership& membership, NodeId node);

bool may_reconnect_to_any_server(const Endpoint& endpoint, const Membership& membership);

/// Whether may_reconnect_to_any_server(), and no server has answered since the wake.
bool is_disconnected_since_wake(const Endpoint& endpoint, const Membership& membership);

}  // namespace alate
