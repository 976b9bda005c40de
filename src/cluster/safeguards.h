#pragma once

#include <cstdint>

namespace alate {

/// A protocol rule that a promise depends on. The simulator disables one at a time through
/// EndpointOptions, to show that its checkers then fail. A real node never disables any.
enum class Safeguard : uint8_t {
  kNone,
  kRetransmission,        ///< Frames are retained and resent after a gap.
  kStaleEpochCheck,       ///< A packet of an ended epoch is dropped.
  kHeartbeatEcho,         ///< Only an echo of a recent heartbeat proves that a peer is live.
  kAcknowledgementOrder,  ///< An acknowledgement never overtakes the bounce of a frame it covers.
  kLossMark,              ///< An unacknowledged message at the end of an epoch marks its pair.
  kHeldSignalFailure,     ///< A loss mark also fails the pair's held signals.
  kNodeDownSubstitute,    ///< A lost reply, down or exit is replaced by node-down.
  kHoldOrder,             ///< Later signals to a pid queue behind a held one.
  kLeaseBuffer,           ///< A signal to a leased, unspawned serial waits for the spawn.
  kRouteVersionCheck,     ///< A signal is accepted only at the version that it names.
  kRouteSettling,         ///< A route change waits until the old route's signals are settled.
  kSenderSettling,        ///< A process migrates only after its outgoing signals are settled.
  kFrozenBounce,          ///< Signals bounce between the snapshot and the decision.
  kLossMarkTransfer,      ///< A migrating process carries its loss marks.
  kEpochFence,            ///< A migrated process fences its ended epochs before it sends.
  kCommitWait,            ///< The destination runs a process only after the commit.
  kFinalCommit,           ///< The source never resumes a committed process.
  kAbortIncrement,        ///< An aborted attempt resumes at the version plus two.
  kStateVersionCheck,     ///< Prepared state never replaces a higher version.
  kPreparedRetention,     ///< Prepared state survives the end of an epoch.
  kDecisionRetention,     ///< The decision is resent until it is acknowledged.
  kDecisionRelay,         ///< The decision is also sent through other nodes.
  kMovedNotice,           ///< Watchers of a migrated process are told its destination.
  kPin,                   ///< A sender whose signals keep bouncing delays the next migration.
  kLocationDirectory,     ///< Registrars are asked for a pid whose last known node is gone.
};

}  // namespace alate
