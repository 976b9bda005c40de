#pragma once

#include "cluster/request_service.h"
#include "cluster/routing/loss_table.h"
#include "cluster/routing/missed_messages.h"
#include "cluster/routing/route_table.h"
#include "cluster/routing/serial_leases.h"
#include "cluster/service_frames.h"

// The frames and requests of signal routing. A signal itself has a SignalHeader.

namespace alate {

/// The signal at `frame_offset` of the receiver's stream did not reach its target.
struct BounceFrame {
  uint64_t frame_offset = 0;
  Route route;  ///< The one that the sender knows.
};
struct RouteFrame {
  Location location;
};
struct EpochFenceFrame {
  EpochFence fence;
};
/// The message at `frame_offset` was dropped, as are later ones of its pair until a
/// RefusalEndFrame.
struct RefusalFrame {
  uint64_t frame_offset = 0;
};
struct RefusalEndFrame {
  GlobalId sender;
  GlobalId target;
};
using RouteFrames = ServiceFrames<ServiceId::kRoutes, BounceFrame, RouteFrame, EpochFenceFrame,
                                  RefusalFrame, RefusalEndFrame>;

struct LeaseRequestFrame {
  uint32_t serial_count = 0;
};
struct LeaseGrantFrame {
  SerialRange range;
};
using LeaseFrames = ServiceFrames<ServiceId::kLeases, LeaseRequestFrame, LeaseGrantFrame>;

/// The route of one of the pids of a home.
struct SerialRoute {
  uint64_t serial = 0;
  Route route;
};
/// To a registrar of `home`.
struct LocationAnnouncementFrame {
  NodeId home = kNoNode;
  TrailingList<SerialRoute> routes;
};
/// To a registrar: the process has exited.
struct LocationWithdrawalFrame {
  GlobalId pid;
};
/// From a registrar to a subscriber.
struct LocationUpdateFrame {
  NodeId home = kNoNode;
  TrailingList<SerialRoute> routes;
};
using LocationFrames = ServiceFrames<ServiceId::kLocations, LocationAnnouncementFrame,
                                     LocationWithdrawalFrame, LocationUpdateFrame>;

struct ListLocationsReply {
  bool is_complete = true;
  TrailingList<SerialRoute> routes;
};
struct ListLocationsRequest {
  static constexpr std::string_view kMethod = "list_locations";
  using Reply = ListLocationsReply;
  GlobalId pid;  ///< A serial of zero stands for every pid of that node.
  bool is_subscription = false;
};

/// The reply follows a RouteFrame for each of `locations` that is outdated.
struct RefreshRoutesRequest {
  static constexpr std::string_view kMethod = "signals.refresh-routes";
  using Reply = EmptyReply;
  std::vector<Location> locations;
};

/// The reply follows the signals that are held for `pids`.
struct AwaitReleaseRequest {
  static constexpr std::string_view kMethod = "signals.await-release";
  using Reply = EmptyReply;
  std::vector<GlobalId> pids;
};

struct HasClientExitedRequest {
  static constexpr std::string_view kMethod = "has_exited";
  using Reply = bool;
  NodeId client = kNoNode;
};

/// Asks what became of the sender's frames in each ended epoch from `first_epoch` on.
struct EpochReceiptsRequest {
  static constexpr std::string_view kMethod = "epoch_receipts";
  using Reply = std::vector<EpochReceipt>;
  uint64_t first_epoch = 0;
};

/// To the node of the notices' targets.
struct MissedMessagesRequest {
  static constexpr std::string_view kMethod = "missed_messages";
  using Reply = EmptyReply;
  TrailingList<MissedMessages::Notice> notices;
};

/// Makes the receiver deliver `notices` to `node`.
struct HandOverMissedMessagesRequest {
  static constexpr std::string_view kMethod = "missed_messages.hand_over";
  using Reply = EmptyReply;
  NodeId node = kNoNode;
  TrailingList<MissedMessages::Notice> notices;
};

/// From a server to a client.
struct SetHostingRequest {
  static constexpr std::string_view kMethod = "hosting.set";
  using Reply = EmptyReply;
  bool is_hosting = false;
};

struct CheckHostingReply {
  bool is_hosting = false;
  bool has_unsent_signals = false;  ///< For the client. Any others precede this reply.
};
/// From a client that has slept, to a server that ran its processes.
struct CheckHostingRequest {
  static constexpr std::string_view kMethod = "hosting.check";
  using Reply = CheckHostingReply;
};

struct ServerStateReply {
  bool is_down = false;
  bool is_drained = false;
};
/// From a client, whose own record of `server` may be from before its sleep.
struct ServerStateRequest {
  static constexpr std::string_view kMethod = "hosting.server_state";
  using Reply = ServerStateReply;
  NodeId server = kNoNode;
};

struct UpdateBacklogReplicaRequest {
  static constexpr std::string_view kMethod = "backlog_replicas.update";
  using Reply = EmptyReply;
  NodeId client = kNoNode;
  TrailingList<MissedMessages::Notice> notices;  ///< Further ones, or none to withdraw all.
};

}  // namespace alate
