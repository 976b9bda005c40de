#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"
#include "cluster/routing/loss_table.h"
#include "cluster/routing/route_table.h"
#include "cluster/routing/routed_signal.h"

namespace alate {

struct MigrationRequest {
  NodeId destination = kNoNode;
  GlobalId requester;  ///< Its node is kNoNode if nobody awaits the answer.
  GlobalId ref;
};

/// The protocol state that moves with a process, beside the scheduler's snapshot.
struct MigrationState {
  struct Watch {
    RoutedSignal signal;
    Route confirmed_route;  ///< See WatchTable.
    Route current_route;
    Duration unconfirmed_duration{};  ///< Of the target's node, so that no deadline restarts.
  };

  GlobalId pid;
  uint64_t version = 0;  ///< The version at the destination.
  std::vector<NodeId> former_nodes;
  std::vector<MigrationRequest> requests;  ///< The first is the one being served.
  SenderLosses losses;
  std::vector<Watch> watches;  ///< The links, monitors and calls that the process holds.
  NodeId client = kNoNode;     ///< The owner of the process, unless it is a daemon or of a job.

  void write(ByteWriter& writer) const;
  /// Throws DecodeError.
  static MigrationState read(ByteReader& reader);
};

}  // namespace alate
