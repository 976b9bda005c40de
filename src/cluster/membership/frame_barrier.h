#pragma once

#include <functional>
#include <vector>

#include "base/completion_barrier.h"
#include "cluster/membership/membership.h"

namespace alate {

/// Calls `callback`, possibly during this call, once each peer that is not down has acknowledged
/// the frames that this node has sent so far, or its epoch has ended.
inline void call_when_frames_are_applied(Endpoint& endpoint, const Membership& membership,
                                         std::function<void()> callback) {
  std::vector<NodeId> peers = endpoint.list_peers_with_retained_frames();
  std::erase_if(peers, [&](NodeId peer) { return membership.is_down(peer); });
  const auto arrive = make_completion_barrier(peers.size(), std::move(callback));
  for (const NodeId peer : peers) endpoint.call_when_acknowledged(peer, [=](bool) { arrive(); });
}

}  // namespace alate
