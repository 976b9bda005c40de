#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "cluster/membership/member.h"

namespace alate {

/// Selects the receiver of a frame; the values are part of the wire format. Events reach services
/// in this order, so a service is listed after those that it calls.
enum class ServiceId : uint8_t {
  kReferences,
  kAddresses,
  kTransfer,
  kProxy,
  kRequests,
  kCatalog,
  kLeases,
  kSignals,
  kRoutes,
  kLocations,
  kDecisions,
  kPins,
  kMigration,
  kCellMigration,
  kGroups,
  kPayloadRequests,
  kDatasets,
  kTaskRelay,
  kTaskDispatcher,
  kTaskExecutor,
  kJobs,
  kFences,
  kClients,
  kMembership,
  kScopes,
  kShards,
  kCount,
};

/// Each lane of a channel has its own order. Bulk frames never delay normal ones.
enum class Lane : uint8_t { kNormal, kBulk };
inline constexpr size_t kLaneCount = 2;

/// A protocol on top of the channels of an Endpoint. No callback runs inside a call that a service
/// makes to send a frame, watch a peer or start a timer, and every callback may make such calls.
class Service {
 public:
  Service() = default;
  Service(const Service&) = delete;
  Service& operator=(const Service&) = delete;
  virtual ~Service() = default;

  /// Receives each frame at most once, in send order per lane. `payload` is valid until the call
  /// returns. Throwing DecodeError ends the epoch with `source`.
  virtual void handle_frame(NodeId source, ByteView payload) = 0;

  /// For ServiceId::kSignals only, after Endpoint::report_unfinished_frame(): completes the effects
  /// of its frames, before another service handles one or an epoch ends.
  virtual void finish_frames() {}

  /// The epoch with `peer` ended. In each direction and lane a suffix of its frames may be lost;
  /// `peer` may still apply some of ours, but never after a frame of a later epoch, and it gets
  /// this call too before any such frame. Frames sent from now on belong to the next epoch. While
  /// `peer` is unreachable and has unacknowledged frames or a watch, this repeats every 3.5 s.
  virtual void handle_epoch_end(NodeId /*peer*/) {}

  /// `peer` has exited and never returns. Follows a handle_epoch_end(). Not every exit is detected.
  virtual void handle_peer_exit(NodeId /*peer*/) {}

  /// A packet arrived from a peer for which Endpoint::is_unreachable() was true.
  virtual void handle_peer_reachable(NodeId /*peer*/) {}

  /// Endpoint::is_congested() returned true for a lane to `peer`, and that lane has space again.
  virtual void handle_writable(NodeId /*peer*/) {}

  /// A server (possibly this one) became live or not live, or changed `is_draining`.
  /// Membership::get_servers() already reflects it. Clients get this call too.
  virtual void handle_member_change(const Member& /*member*/) {}

  /// Runs once after Endpoint::request_flush(), just before packets are built: send batches here.
  virtual void handle_flush() {}

  /// Polled while this node drains. Starts moving whatever is still here, and appends one line for
  /// the operator per kind of state that has not left yet. The drain is complete when none does.
  virtual void continue_drain(std::vector<std::string>& /*remaining*/) {}
  /// False if continue_drain() only lists its state, so that a drain does not wait long for it.
  virtual bool can_move_state() const { return true; }
  /// Whether stopping this node now would fail a job, because its work here cannot be rerun.
  virtual bool has_unrepeatable_work() const { return false; }
};

}  // namespace alate
