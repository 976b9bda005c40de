#pragma once

#include <cstdint>

namespace alate {

/// A protocol rule that a guarantee depends on. Tests disable one at a time, to show that another
/// test then fails. safeguard_test.cpp lists those tests.
enum class Safeguard : uint8_t {
  kNone,

  // Channels and membership.
  kSequenceCheck,         ///< A packet that follows a gap is not applied.
  kRetransmission,        ///< Frames are retained and resent after a gap.
  kStaleEpochCheck,       ///< A packet of an ended epoch is dropped.
  kDormantRecord,         ///< An idle channel keeps its epoch and offsets.
  kHeartbeatEcho,         ///< Only an echo of a recent heartbeat proves that a peer is live.
  kHeartbeatPriority,     ///< An overdue heartbeat is repeated ahead of the queued data.
  kDatagramHeartbeat,     ///< It is also repeated as a datagram.
  kConnectionCheck,       ///< An answer by datagram counts only while the connection delivers.
  kWatchHeartbeats,       ///< Heartbeats run while anything depends on the channel.
  kClientHeartbeats,      ///< They also run while a client has a process on this node.
  kTickAlignment,         ///< The nodes of a machine send their heartbeats at the same time.
  kAcknowledgementOrder,  ///< An acknowledgement never overtakes the bounce of a frame it covers.
  kFixedDegree,           ///< A server gossips with a bounded number of neighbors.
  kLocalFailureDecision,  ///< Gossip alone never ends an epoch.

  // Signals.
  kWatchFailure,            ///< Links, monitors and requests fail when the epoch ends.
  kLossMark,                ///< An unacknowledged message at the end of an epoch marks its pair.
  kHeldSignalFailure,       ///< A loss mark also fails the pair's held signals.
  kEpochReceipt,            ///< A lost message is sent again only if it was not applied.
  kNodeDownSubstitute,      ///< A lost reply, down or exit is replaced by node-down.
  kMarkedAnswerSubstitute,  ///< So is one that meets a loss mark.
  kInboxOrder,              ///< A signal waits for the messages that an inbox has for its target.
  kArrivalDrain,  ///< Direct delivery to a process that has arrived waits until the outboxes are
                  ///< drained.
  kExitedSenderMark,  ///< A loss mark also stops what an exited sender has left in an outbox.
  kHoldOrder,         ///< Later signals to a pid queue behind a held one.
  kHoldIsolation,     ///< Signals to other pids do not.
  kBackpressure,      ///< A full channel or hold suspends the sender.
  kLeaseBuffer,       ///< A signal to a leased, unspawned serial waits for the spawn.
  kLeaseExpiry,       ///< Unspawned serials exit with node-down when the epoch ends.

  // Code and segments.
  kBlobDictionary,       ///< A blob that the destination has pinned is not sent again.
  kDependencyOrder,      ///< A blob is defined after the blobs that it refers to.
  kTransferWait,         ///< A frame waits until its segments are at the destination.
  kBlobPin,              ///< The destination pins a blob until the sender releases it.
  kDictionaryReset,      ///< At the end of an epoch the sender forgets what the peer has pinned.
  kBlobPinExpiry,        ///< At the end of an epoch the destination drops the peer's pins.
  kSourceFallback,       ///< A download whose source fails continues from the sender.
  kDependencyRetention,  ///< A bounced signal still has its blobs and references.
  kBouncedReferences,    ///< The references of a signal are recorded even if it bounces.

  // Proxies.
  kCombining,            ///< Per node and cell, one request is in flight.
  kReadFreshness,        ///< A read never shares the answer of a request that has already left.
  kResumedRequestCheck,  ///< A resumable request is sent again only if it never arrived.
  kSingleSend,           ///< A request is never resent in a later epoch.
  kUnknownOutcome,       ///< A request in flight at the end of an epoch may have been applied.
  kRequestFailure,       ///< Pending requests fail when the epoch ends.
  kFailedRequestCheck,   ///< The home drops a waiting request whose epoch has ended.
  kCollectedReply,       ///< A request for a collected object is refused.
  kReferenceGrant,       ///< A reference that is sent pins its object or proxy.
  kGrantNumber,          ///< A release does not cancel a later grant.
  kForwarderGrant,       ///< A forwarder's grant lasts until the home has recorded the new holder.
  kReconciliation,       ///< Grants are repeated in each new epoch.
  kHolderExpiry,         ///< An unreachable holder loses its grants after a timeout.

  // Migration.
  kRouteVersionCheck,    ///< A signal is accepted only at the version that it names.
  kRouteSettling,        ///< A route change waits until the old route's signals are settled.
  kSenderSettling,       ///< A process migrates only after its outgoing signals are settled.
  kFrozenBounce,         ///< Signals bounce between the snapshot and the decision.
  kLossMarkTransfer,     ///< A migrating process carries its loss marks.
  kEpochFence,           ///< A migrated process fences its ended epochs before it sends.
  kCommitWait,           ///< The destination runs a process only after the commit.
  kVersionSecrecy,       ///< The new version is disclosed only after the commit.
  kCommitBySignal,       ///< A signal that names the new version starts the prepared process.
  kFinalCommit,          ///< The source never resumes a committed process.
  kAbortOnFailure,       ///< A failure before the commit aborts the attempt.
  kAbortIncrement,       ///< An aborted attempt resumes at the version plus two.
  kStateVersionCheck,    ///< Prepared state never replaces a higher version.
  kPreparedRetention,    ///< Prepared state survives the end of an epoch.
  kDecisionRetention,    ///< The decision is resent until it is acknowledged.
  kDecisionRelay,        ///< The decision is also sent through other nodes.
  kDecisionDrainWait,    ///< A drain waits for the acknowledgement of each decision.
  kMovedNotice,          ///< Watchers of a migrated process are told its destination.
  kWatchRestoration,     ///< The destination registers the process's own links and monitors.
  kDeadlineInheritance,  ///< Their failure timeout does not restart there.
  kLocationRetention,    ///< A node keeps the route of a departed pid until that exits.
  kLocationRegistry,     ///< Registrars are asked for a pid whose last known node is gone.
  kClientRouteProbe,     ///< A client that a stored route names is probed, to detect its crash.
  kLookupNodeDown,       ///< A failed lookup is reported as node-down, not as no-process.
  kPin,                  ///< A sender whose signals keep bouncing delays the next migration.
  kPinExpiry,            ///< It delays that for at most a second.
  kLeavingNodeRouting,   ///< Signals still go to a drained node while it is leaving.

  // Moved cells.
  kCellLock,           ///< Writers of a cell wait between its snapshot and the decision.
  kCellMoveAbort,      ///< A failure of the destination unlocks the cell.
  kFormerHomeRefusal,  ///< A former home applies no request.
  kSuccessorResend,    ///< A request that it refuses is resent to the successor.
  kRequestDrainWait,   ///< A drain waits until the requests for its moved cells are answered.
  kSuccessorTransfer,  ///< A reference to a moved cell is sent with its successor.
  kSuccessorNotice,    ///< The former home tells each holder of the successor.
  kSuccessorRelay,     ///< A holder tells the nodes to which it forwarded the cell.
  kNoticeDelegation,   ///< The destination tells a holder that was unreachable.

  // Process groups.
  kGroupFinalRead,     ///< A lookup includes the hosts that appear while it asks the others.
  kGroupDepartureLog,  ///< A host also lists the members that have departed during a lookup.
  kGroupForwarding,    ///< A lookup starts a member in transit at its destination.

  // Storage, tasks and jobs.
  kDistinctMachines,   ///< Replicas and holders are on different machines.
  kStaleHintRetry,     ///< A read whose cached holders lack the dataset looks it up again.
  kMajority,           ///< A node that reaches at most half of the servers replaces no holder.
  kWriteOnceCommit,    ///< A put commits by compare-and-set on the name's record and tombstone.
  kWriteQuorum,        ///< A file is committed only after a quorum of the machines has synced it.
  kUploadRecords,      ///< A replica is not collected while its upload record exists.
  kReplicaRepair,      ///< Lost and damaged replicas are replaced.
  kHotHolders,         ///< A hot dataset gains holders.
  kHolderReplacement,  ///< A lost holder is replaced.
  kOnlyCopyRetention,  ///< A value that has no file is never evicted.
  kRetirementFence,    ///< A put commits only while no retirement record covers its name.
  kRetirementRecheck,  ///< The owners are checked after that record has committed.
  kRetirementResumption,  ///< A store leader completes a retirement that its caller has left.
  kBackupHold,            ///< No replica is removed during a backup.
  kBackupRevision,        ///< A backup applies the changes that overlap its listing.
  kRestoreFence,          ///< No request sees or changes the records of an incomplete restore.
  kDurableRelease,        ///< A replica is deleted only once a recovery would see its release.
  kServiceAdoptionCheck,  ///< A recovery adopts only a log that a live shard has not passed.
  kRestoredJobFailure,    ///< A restored job runs again only if it is idempotent.
  kRetirementOverride,    ///< A recovery adopts no dataset that a final retirement covers.
  kLoadBalancing,         ///< A task goes to the less loaded node.
  kTaskBatching,          ///< The tasks of a group for one node share a frame.
  kHedging,               ///< An unclaimed task on a suspect node gets another attempt.
  kClaim,                 ///< An attempt obtains the claim before its first outside effect.
  kClaimCancellation,     ///< Granting the claim cancels the other attempts.
  kClaimFinality,         ///< A claimed task is not rerun unless it is idempotent.
  kClaimedHedgeCheck,     ///< A claimed task is not hedged.
  kAttemptOwnership,      ///< The processes of a cancelled attempt are killed on every node.
  kParentClaim,           ///< A nested task is permitted only after its parent.
  kJobClaim,              ///< A job's run obtains the claim before its first outside effect.
  kJobClaimFinality,      ///< A claimed job gets no other run.
  kJobFence,              ///< Every change of a job's record is a compare-and-set.
  kJobOutcomeCommit,      ///< An outcome is disclosed only after it is committed.
  kJobCommitRetry,        ///< A run repeats a transaction whose outcome is unknown.
  kJobSubmissionId,       ///< A submission that is sent again recognizes its own record.
  kJobMarkerLookup,       ///< An ended job is also looked up in the commit markers.
  kJobRunVerification,    ///< A run periodically checks that the record still names it.
  kJobPeriodicScan,       ///< Jobs of failed nodes are found without a membership change.
  kJobRunnerProbe,        ///< A runner is asked directly before its job is taken over.
  kJobResultRetention,    ///< A result waits in memory while the disks are full.

  // Claims of remote processes, and scopes.
  kPermitConfirmation,       ///< Other nodes get a permit only after the attempt's executor.
  kWinnerRecord,             ///< An ended attempt gets one only if it is on record as the winner.
  kScopeRenewal,             ///< A holder registers again after an epoch has ended.
  kScopeCancellationRecord,  ///< A home answers a late registration with its cancellation.
  kScopeCancellationRelay,   ///< Other servers keep one that a holder may have missed.
  kScopeArrivalCheck,        ///< A process that arrives in a cancelled scope is killed.
  kScopeEnclosure,           ///< A scope is cancelled with the one that it replaces in a path.
  kScopeAbandonment,         ///< The loss of its caller kills the processes of a running map.

  // Checkpoints of jobs.
  kCheckpointEffectCheck,     ///< None is taken after the first outside effect.
  kCheckpointProcessCheck,    ///< Nor while the job has a process or task that it would lose.
  kSilentParticipantCheck,    ///< Nor while a node that may have one does not answer.
  kTerminationDestinations,   ///< Each node that is asked names those that it has sent a process.
  kTerminationSecondRound,    ///< All of them are asked twice.
  kCheckpointReferenceCheck,  ///< Nor while the job reaches an object that it would lose.
  kCheckpointMergeWait,       ///< The parts of a sum are copied only between two merges.
  kCheckpointVersion,         ///< One of another wire version is not used.
  kCheckpointFallback,        ///< A resumed run starts from the beginning instead of failing.
  kCheckpointRemoval,         ///< The next record of the job removes its file.
  kDrainCheckpoint,           ///< A drain takes one before it hands the job over.

  // Ephemeral servers.
  kEphemeralPlacement,  ///< None is selected for a job, a dataset or a replica.
  kEphemeralMajority,   ///< None counts in a majority.
  kEphemeralLoss,       ///< The loss of one does not count toward a task's reruns.
  kWorkStealing,        ///< An idle one takes over queued attempts.

  // Services.
  kShardFence,              ///< A commit requires that no other node has taken the shard over.
  kHandlerFence,            ///< And that the service has not been upgraded or dropped.
  kReplyAfterCommit,        ///< Every reply waits for the commit of its round.
  kOwnCommitCheck,          ///< A repeated transaction recognizes its own earlier commit.
  kStreamDeduplication,     ///< A chunk below its stream's next sequence number is not applied.
  kStreamGapCheck,          ///< Nor is one above it.
  kStreamCommit,            ///< The sequence numbers commit with the states.
  kResultCommit,            ///< So do the unacknowledged replies.
  kForgottenStreamRefusal,  ///< A stream that may have been forgotten is refused.
  kKnownCommitRetention,    ///< A sender whose chunks may have been applied claims no later commit.
  kCommittedSnapshot,       ///< A sum reads the states only between two rounds.
  kShardLogCheck,           ///< A shard that lacks a file is not served.
  kShardAdoptionWait,       ///< After a forced recovery, a takeover waits for all commit markers.

  // Relays and sums.
  kTaskEntry,              ///< A client sends a map to one server.
  kRelayTree,              ///< A node sends a map to a bounded number of others.
  kRelayLossReport,        ///< A relay reports the attempts that it lost with an epoch.
  kAdoptionWait,           ///< The relays keep an attempt until the caller has adopted it.
  kDirectAttemptSurvival,  ///< The failure of a relay does not end a direct attempt.
  kLongAttemptAdoption,    ///< An attempt that runs long becomes direct.
  kHedgeBudget,            ///< Hedges are a bounded fraction of a node's attempts.
  kPartialSums,            ///< Relays add the results of a sum.
  kDisjointSummands,       ///< They add only those of attempts with one number.
  kSumsPerPath,            ///< And only those of attempts that have followed one path.
  kSummandReplacement,     ///< A partial sum replaces the results of its tasks' hedges.
  kPartialSumCheck,        ///< It is discarded if one of its tasks is bound to another attempt.

  kCount,
};

#ifdef ALATE_REMOVABLE_SAFEGUARDS
inline Safeguard disabled_safeguard = Safeguard::kNone;

inline bool is_enabled(Safeguard safeguard) { return safeguard != disabled_safeguard; }
#else
/// Only the tests' build of this layer has the switches.
constexpr bool is_enabled(Safeguard /*safeguard*/) { return true; }
#endif

}  // namespace alate
