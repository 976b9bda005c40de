#pragma once

#include "cluster/membership/member.h"
#include "process/accounting/owner.h"
#include "value/error.h"

namespace alate {

/// The processes of clients and of tasks may. Nothing would replace a daemon that has vanished.
inline bool may_run_on_ephemeral_node(const OwnerId& owner) {
  return owner.client != kNoNode || owner.is_task() || !owner.job.empty();
}

/// Throws SchemeError unless a process of `owner` may be spawned on `node`, which may be null.
inline void check_spawn_placement(const Member* node, const OwnerId& owner) {
  if (node != nullptr && node->is_ephemeral && !may_run_on_ephemeral_node(owner))
    throw SchemeError("node " + node->name + " is ephemeral, and hosts no daemon");
}

}  // namespace alate
