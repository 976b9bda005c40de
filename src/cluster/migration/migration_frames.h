#pragma once

#include "cluster/migration/migration_state.h"
#include "cluster/service_frames.h"

namespace alate {

/// From the source: asks the destination to prepare the process. The next three are the votes.
struct MigrationStateFrame {
  ByteView dependencies;  ///< Of the snapshot, from SignalHost::encode_dependencies().
  MigrationState state;
  TrailingView snapshot;
};
struct PreparedVoteFrame {
  Location location;
};
struct RefusedVoteFrame {
  Location location;
};
struct TooLargeVoteFrame {
  Location location;
};
/// To the former nodes of a process that has exited.
struct DepartedExitFrame {
  Location location;
};
/// From the source, after a slow migration of `watcher`, which watches a process on `node`.
struct WatchAgeFrame {
  GlobalId watcher;
  NodeId node = kNoNode;
  Duration unconfirmed_duration{};
};
using MigrationFrames =
    ServiceFrames<ServiceId::kMigration, MigrationStateFrame, PreparedVoteFrame, RefusedVoteFrame,
                  TooLargeVoteFrame, DepartedExitFrame, WatchAgeFrame>;

/// Any node but `receiver` passes the frame on.
struct DecisionEnvelope {
  NodeId origin = kNoNode;
  NodeId receiver = kNoNode;
  Location decision;
};
struct DecisionFrame {
  DecisionEnvelope envelope;
};
struct DecisionReceiptFrame {
  DecisionEnvelope envelope;
};
/// Asks the receiver to deliver the decision to the migration's `destination`.
struct DelegationFrame {
  DecisionEnvelope envelope;
  NodeId destination = kNoNode;
};
struct DelegationReceiptFrame {
  DecisionEnvelope envelope;
  NodeId destination = kNoNode;
};
using DecisionFrames = ServiceFrames<ServiceId::kDecisions, DecisionFrame, DecisionReceiptFrame,
                                     DelegationFrame, DelegationReceiptFrame>;

struct PinRequestFrame {
  Location location;
  NodeId requester = kNoNode;
};
struct PinGrantFrame {
  Location location;
  NodeId requester = kNoNode;
};
struct PinReleaseFrame {
  Location location;
  NodeId requester = kNoNode;
};
using PinFrames = ServiceFrames<ServiceId::kPins, PinRequestFrame, PinGrantFrame, PinReleaseFrame>;

// Transfer::send_payload_frame() appends each `payload`.

struct CellSnapshotFrame {
  std::vector<uint64_t> move_counts;
  TrailingView payload;
};
/// The references of the payload are the new cells, or none if the snapshot was refused.
struct CellSuccessorsFrame {
  TrailingView payload;
};
/// The references of the payload are moved cells, and carry their successors.
struct CellNoticeFrame {
  Varint serial;
  NodeId holder = kNoNode;
  TrailingView payload;
};
struct CellNoticeConfirmationFrame {
  Varint serial;
};
using CellMigrationFrames =
    ServiceFrames<ServiceId::kCellMigration, CellSnapshotFrame, CellSuccessorsFrame,
                  CellNoticeFrame, CellNoticeConfirmationFrame>;

}  // namespace alate
