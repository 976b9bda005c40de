#pragma once

#include "cluster/routing/routed_signal.h"
#include "process/messaging/signal.h"

// The scheduler names processes, refs and nodes by Values, and the protocols by ids.

namespace alate {

/// The `target` of `signal` may be the name of a node, which becomes serial 0 of that node.
RoutedSignal convert_to_routed_signal(const Signal& signal);

/// A kResult becomes a kReply. Needs the NodeLock.
Signal convert_to_local_signal(const RoutedSignal& signal);

/// The name of `node` as a symbol.
Value intern_node_name(NodeId node);

}  // namespace alate
