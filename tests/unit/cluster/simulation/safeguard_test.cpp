// Shows that a test fails without each safeguard.

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "cluster/safeguards.h"
#include "unit/cluster/simulation/random_scenario.h"

namespace alate {
namespace {

/// Set to the name of a safeguard, it makes every test of this executable run without that.
constexpr char kDisabledSafeguardVariable[] = "ALATE_DISABLED_SAFEGUARD";

struct SafeguardCase {
  std::string_view name;
  Safeguard safeguard;
  const char* failing_test = nullptr;  ///< Null if random scenarios soon break a promise.
};

using enum Safeguard;
constexpr SafeguardCase kCases[] = {
    {"SequenceCheck", kSequenceCheck,
     "EndpointTest.DeliversInOrderOnceDespiteLossDuplicationAndReordering"},
    {"Retransmission", kRetransmission,
     "EndpointTest.DeliversInOrderOnceDespiteLossDuplicationAndReordering"},
    {"StaleEpochCheck", kStaleEpochCheck, "SignalScenario.PacketOfAnEndedEpochIsDropped"},
    {"DormantRecord", kDormantRecord, "EndpointTest.DuplicateIsIgnoredAfterTheChannelHasBeenIdle"},
    {"HeartbeatEcho", kHeartbeatEcho, "SignalScenario.GrowingDelayIsReportedWithinFiveSeconds"},
    {"HeartbeatPriority", kHeartbeatPriority,
     "EndpointTest.StalledNormalLaneDoesNotDelayHeartbeats"},
    {"DatagramHeartbeat", kDatagramHeartbeat,
     "EndpointTest.DatagramsProveLivenessWhileTheConnectionDeliversLate"},
    {"ConnectionCheck", kConnectionCheck,
     "EndpointTest.PeerThatAnswersOnlyDatagramsIsReportedWithinFiveSeconds"},
    {"WatchHeartbeats", kWatchHeartbeats, "EndpointTest.OneWayPartitionEndsTheEpochOnBothSides"},
    {"ClientHeartbeats", kClientHeartbeats,
     "ClientTrackerTest.KillsOnlyAfterFiveMinutesWithoutContact"},
    {"TickAlignment", kTickAlignment, "EndpointTest.NodesOfAMachineSendHeartbeatsTogether"},
    {"AcknowledgementOrder", kAcknowledgementOrder},
    {"FixedDegree", kFixedDegree, "MembershipTest.IdleTrafficDoesNotGrowWithTheCluster"},
    {"LocalFailureDecision", kLocalFailureDecision,
     "SignalScenario.GossipDoesNotBreakAWorkingChannel"},
    {"WatchFailure", kWatchFailure},
    {"LossMark", kLossMark},
    {"EpochReceipt", kEpochReceipt, "Redelivery.MessageWhoseAcknowledgementWasLostArrivesOnce"},
    {"HeldSignalFailure", kHeldSignalFailure,
     "SignalScenario.HeldMessageFailsWithAnEarlierLostOne"},
    {"NodeDownSubstitute", kNodeDownSubstitute,
     "StrandedClient.AnswersAProcessThatHasLeftItsLastServer"},
    {"MarkedAnswerSubstitute", kMarkedAnswerSubstitute,
     "SignalScenario.DownThatMeetsALossMarkBecomesNodeDown"},
    {"InboxOrder", kInboxOrder, "HandoffScenario.SignalWaitsForTheInboxOfItsTarget"},
    {"ArrivalDrain", kArrivalDrain, "HandoffScenario.DirectSendFollowsTheOutbox"},
    {"ExitedSenderMark", kExitedSenderMark,
     "HandoffScenario.OutboxOfAnExitedSenderDoesNotPassAGap"},
    {"HoldOrder", kHoldOrder},
    {"HoldIsolation", kHoldIsolation, "SignalScenario.TransferDelaysNoOtherTarget"},
    {"Backpressure", kBackpressure, "SignalScenario.FullHoldSuspendsTheSender"},
    {"LeaseBuffer", kLeaseBuffer},
    {"LeaseExpiry", kLeaseExpiry, "SignalScenario.MonitorOfALostSpawnFires"},
    {"BlobDictionary", kBlobDictionary, "ProxyScenario.LargeUnchangedContentIsSentOnce"},
    {"DependencyOrder", kDependencyOrder},
    {"TransferWait", kTransferWait},
    {"BlobPin", kBlobPin},
    {"DictionaryReset", kDictionaryReset},
    {"BlobPinExpiry", kBlobPinExpiry},
    {"SourceFallback", kSourceFallback, "TransferTest.FetchesFromTheSenderWhenItsSourceCrashes"},
    {"DependencyRetention", kDependencyRetention},
    {"BouncedReferences", kBouncedReferences},
    {"Combining", kCombining},
    {"ReadFreshness", kReadFreshness},
    {"ResumedRequestCheck", kResumedRequestCheck,
     "ProxyScenario.ResumableWriteIsAppliedOnceAcrossAnOutage"},
    {"SingleSend", kSingleSend},
    {"UnknownOutcome", kUnknownOutcome, "ProxyScenario.WriteWhoseReplyIsLostHasAnUnknownOutcome"},
    {"RequestFailure", kRequestFailure},
    {"FailedRequestCheck", kFailedRequestCheck,
     "ProxyScenario.FailedWriteIsNotAppliedAfterALaterOne"},
    {"CollectedReply", kCollectedReply, "ProxyScenario.RequestForACollectedCellIsRefused"},
    {"ReferenceGrant", kReferenceGrant},
    {"GrantNumber", kGrantNumber, "ReferenceTest.ReleaseDoesNotCancelALaterGrant"},
    {"ForwarderGrant", kForwarderGrant,
     "ReferenceTest.ForwarderKeepsItsReferenceUntilTheHolderHasRegistered"},
    {"Reconciliation", kReconciliation},
    {"HolderExpiry", kHolderExpiry, "ReferenceTest.CrashedHolderIsDroppedAfterItsTimeout"},
    {"RouteVersionCheck", kRouteVersionCheck, "MigrationScenario.OrderHoldsWhenTheReceiverReturns"},
    {"RouteSettling", kRouteSettling},
    {"SenderSettling", kSenderSettling},
    {"FrozenBounce", kFrozenBounce},
    {"LossMarkTransfer", kLossMarkTransfer, "MigrationScenario.LossMarksMoveWithTheSender"},
    {"EpochFence", kEpochFence, "MigrationScenario.DelayedMessageIsFenced"},
    {"CommitWait", kCommitWait, "MigrationScenario.AbortedVersionIsNeverUsed"},
    {"VersionSecrecy", kVersionSecrecy, "MigrationScenario.AbortedVersionIsNeverUsed"},
    {"CommitBySignal", kCommitBySignal,
     "MigrationScenario.SignalWithTheNewVersionStartsTheProcess"},
    {"FinalCommit", kFinalCommit, "MigrationScenario.CommitIsRelayedAroundAPartition"},
    {"AbortOnFailure", kAbortOnFailure, "MigrationScenario.AbortedVersionIsNeverUsed"},
    {"AbortIncrement", kAbortIncrement, "MigrationScenario.AbortedVersionIsNeverUsed"},
    {"StateVersionCheck", kStateVersionCheck, "MigrationScenario.StateOfAnAbortedAttemptIsIgnored"},
    {"PreparedRetention", kPreparedRetention,
     "MigrationScenario.ProcessSurvivesIsolationOfItsDestination"},
    {"DecisionRetention", kDecisionRetention,
     "MigrationScenario.ProcessSurvivesIsolationOfItsDestination"},
    {"DecisionRelay", kDecisionRelay, "MigrationScenario.CommitIsRelayedAroundAPartition"},
    {"DecisionDrainWait", kDecisionDrainWait,
     "MigrationScenario.DrainWaitsUntilTheCommitIsAcknowledged"},
    {"MovedNotice", kMovedNotice},
    {"WatchRestoration", kWatchRestoration},
    {"DeadlineInheritance", kDeadlineInheritance,
     "MigrationScenario.FailureTimeoutDoesNotRestartWithTheWatcher"},
    {"LocationRetention", kLocationRetention, "MigrationScenario.HomeKeepsAnUnusedRoute"},
    {"LocationRegistry", kLocationRegistry, "MigrationScenario.PidOutlivesItsHome"},
    {"ClientRouteProbe", kClientRouteProbe, "MigrationScenario.RouteToACrashedClientIsReplaced"},
    {"LookupNodeDown", kLookupNodeDown},
    {"Pin", kPin, "MigrationScenario.SlowSenderReachesAMovingProcess"},
    {"PinExpiry", kPinExpiry, "MigrationScenario.PinOfACrashedSenderExpires"},
    {"LeavingNodeRouting", kLeavingNodeRouting,
     "MigrationScenario.LateArrivalAtALeavingNodeStaysReachable"},
    {"CellLock", kCellLock, "MovedCellScenario.WriteDuringTheMoveIsKept"},
    {"CellMoveAbort", kCellMoveAbort,
     "MovedCellScenario.FailureOfTheDestinationLeavesTheCellAtHome"},
    {"FormerHomeRefusal", kFormerHomeRefusal,
     "MovedCellScenario.RequestAtTheFormerHomeIsAppliedAtTheNewOne"},
    {"SuccessorResend", kSuccessorResend,
     "MovedCellScenario.RequestAtTheFormerHomeIsAppliedAtTheNewOne"},
    {"RequestDrainWait", kRequestDrainWait,
     "MovedCellScenario.DrainWaitsForADelayedRequestOfAnUnregisteredNode"},
    {"SuccessorTransfer", kSuccessorTransfer,
     "MovedCellScenario.ProxyIsSentOnAfterEveryFormerHomeIsGone"},
    {"SuccessorNotice", kSuccessorNotice,
     "MovedCellScenario.ProxyIsSentOnAfterEveryFormerHomeIsGone"},
    {"SuccessorRelay", kSuccessorRelay, "MovedCellScenario.HolderThatTheHomeDoesNotKnowFollows"},
    {"NoticeDelegation", kNoticeDelegation, "MovedCellScenario.HolderThatMissesTheDrainFollows"},
    {"GroupFinalRead", kGroupFinalRead,
     "GroupScenario.LookupFindsAHostThatAppearsAfterItsFirstRead"},
    {"GroupDepartureLog", kGroupDepartureLog,
     "GroupScenario.MemberThatMovesBetweenTheRepliesIsListed"},
    {"GroupForwarding", kGroupForwarding, "GroupScenario.MemberIsListedBeforeTheCommitArrives"},
    {"DistinctMachines", kDistinctMachines, "Datasets.HaveHoldersOnTwoMachinesAlsoAfterOneIsLost"},
    {"StaleHintRetry", kStaleHintRetry, "Datasets.AreReportedAsDroppedToAClientThatHasLocatedThem"},
    {"Majority", kMajority,
     "Datasets.AreNotCopiedWithinAMinorityAndLoseSurplusHoldersAfterAPartition"},
    {"WriteOnceCommit", kWriteOnceCommit, "Datasets.HaveOneWinnerWhenPutsRace"},
    {"WriteQuorum", kWriteQuorum, "Durability.APutNeedsTheDisksOfAMajority"},
    {"UploadRecords", kUploadRecords, "UploadTest.IsKeptWhileItsWriterIsRunning"},
    {"ReplicaRepair", kReplicaRepair, "Durability.ReplicasFollowTheGrowthOfTheCluster"},
    {"HotHolders", kHotHolders, "Datasets.GainHoldersWhileTheyAreHot"},
    {"HolderReplacement", kHolderReplacement,
     "Datasets.HaveHoldersOnTwoMachinesAlsoAfterOneIsLost"},

    {"OnlyCopyRetention", kOnlyCopyRetention, "DatasetMemory.NeverEvictsAValueThatHasNoFile"},
    {"RetirementFence", kRetirementFence, "Retirement.FreesLiveAndDroppedNamesForGood"},
    {"RetirementRecheck", kRetirementRecheck,
     "Retirement.AndARacingPutOfAnotherUserNeverBothSucceed"},
    {"RetirementResumption", kRetirementResumption, "Retirement.IsAllOrNothingIfItsCallerCrashes"},
    {"BackupHold", kBackupHold, "BackupTest.CopiesFilesThatAreDroppedMeanwhile"},
    {"BackupRevision", kBackupRevision, "BackupTest.HasOneRevisionDespiteChangesAndFaults"},
    {"RestoreFence", kRestoreFence, "RecoveryModel.ClientsSeeAllOfARestoreOrNone"},
    {"DurableRelease", kDurableRelease, "RecoveryModel.LaggingSecondMachineKeepsConfirmedCalls"},
    {"ServiceAdoptionCheck", kServiceAdoptionCheck,
     "RecoveryModel.FollowersOnlyExtendTheLogsOfLiveServices"},
    {"RestoredJobFailure", kRestoredJobFailure, "BackupTest.RerunsOnlyIdempotentJobs"},
    {"RetirementOverride", kRetirementOverride,
     "Retirement.OverridesOlderMarkersAndCatalogsInARecovery"},
    {"LoadBalancing", kLoadBalancing, "Tasks.AvoidABusyNode"},
    {"TaskBatching", kTaskBatching, "Tasks.ShareOneCopyOfTheirProcedurePerNode"},
    {"Hedging", kHedging, "Tasks.OnASilentNodeAreHedgedLongBeforeTheFailureTimeout"},
    {"Claim", kClaim},
    {"ClaimCancellation", kClaimCancellation},
    {"ClaimFinality", kClaimFinality},
    {"ClaimedHedgeCheck", kClaimedHedgeCheck},
    {"AttemptOwnership", kAttemptOwnership},
    {"ParentClaim", kParentClaim},
    {"JobClaimFinality", kJobClaimFinality, "Jobs.ReportTheLossOfTheirNodeAfterAnEffect"},
    {"JobFence", kJobFence},
    {"JobOutcomeCommit", kJobOutcomeCommit, "Jobs.DiscloseNoOutcomeBeforeItIsCommitted"},
    {"JobCommitRetry", kJobCommitRetry, "Jobs.AllEndAlthoughTransactionsHaveUnknownOutcomes"},
    {"JobSubmissionId", kJobSubmissionId, "Jobs.AreSubmittedOnceIfTheFirstServerCannotReply"},
    {"JobMarkerLookup", kJobMarkerLookup, "Jobs.ThatHaveFinishedAreReadableWithoutAQuorum"},
    {"JobRunVerification", kJobRunVerification, "Jobs.StopOnARunnerThatMissedTheirCancellation"},
    {"JobPeriodicScan", kJobPeriodicScan,
     "Jobs.RunIfTheirRecordCommitsLongAfterTheCrashOfTheirNode"},
    {"JobRunnerProbe", kJobRunnerProbe,
     "Jobs.AreNotTakenOverWhenAQuorumReturnsJustBeforeTheirRunner"},
    {"JobResultRetention", kJobResultRetention, "Jobs.KeepTheirResultUntilTheDisksHaveSpace"},
    {"JobClaim", kJobClaim, "Jobs.CauseTheirEffectOnceWhenBothSidesOfAPartitionRunThem"},
    {"PermitConfirmation", kPermitConfirmation,
     "RemoteClaimTest.ThatIsGrantedDuringASleepOfTheClientFailsNoTask"},
    {"WinnerRecord", kWinnerRecord, "RemoteClaimTest.OfAnAttemptThatHasNotWonIsRefused"},
    {"ScopeRenewal", kScopeRenewal, "Scopes.KillExactlyTheProcessesOfTheModel"},
    {"ScopeCancellationRecord", kScopeCancellationRecord,
     "Scopes.KillExactlyTheProcessesOfTheModel"},
    {"ScopeCancellationRelay", kScopeCancellationRelay,
     "Scopes.AreCancelledOnANodeThatReturnsAfterTheExitOfTheirHome"},
    {"ScopeArrivalCheck", kScopeArrivalCheck, "Scopes.KillExactlyTheProcessesOfTheModel"},
    {"ScopeEnclosure", kScopeEnclosure, "Scopes.KillExactlyTheProcessesOfTheModel"},
    {"ScopeAbandonment", kScopeAbandonment,
     "Scopes.OfARunningMapEndFiveMinutesAfterTheLossOfItsHome"},
    {"CheckpointEffectCheck", kCheckpointEffectCheck, "JobCheckpoints.EndWithTheFirstEffect"},
    {"CheckpointProcessCheck", kCheckpointProcessCheck, "JobCheckpoints.WaitForAnotherProcess"},
    {"SilentParticipantCheck", kSilentParticipantCheck,
     "JobCheckpointModel.OmitsNoProcessTaskOrSpawn"},
    {"TerminationDestinations", kTerminationDestinations,
     "JobCheckpointModel.OmitsNoProcessTaskOrSpawn"},
    {"TerminationSecondRound", kTerminationSecondRound,
     "JobCheckpointModel.OmitsNoProcessTaskOrSpawn"},
    {"CheckpointReferenceCheck", kCheckpointReferenceCheck,
     "JobCheckpoints.WaitForANodeBoundObject"},
    {"CheckpointMergeWait", kCheckpointMergeWait, "JobCheckpoints.CountEachTermOfALargeSumOnce"},
    {"CheckpointVersion", kCheckpointVersion, "JobCheckpoints.OfAnotherWireVersionAreNotUsed"},
    {"CheckpointFallback", kCheckpointFallback, "JobCheckpoints.NeverFailAJobThatCouldStartAgain"},
    {"CheckpointRemoval", kCheckpointRemoval, "JobCheckpoints.LeaveNoFile"},
    {"DrainCheckpoint", kDrainCheckpoint, "JobCheckpoints.AreTakenByADrain"},
    {"EphemeralPlacement", kEphemeralPlacement, "EphemeralPool.HasNoJobOrDataset"},
    {"EphemeralMajority", kEphemeralMajority, "EphemeralPool.CountsInNoMajority"},
    {"EphemeralLoss", kEphemeralLoss, "EphemeralPool.CanLoseATaskAnyNumberOfTimes"},
    {"WorkStealing", kWorkStealing, "EphemeralPool.TakesOverQueuedTasks"},
    {"ShardFence", kShardFence, "Services.AreNotServedByAFormerOwner"},
    {"HandlerFence", kHandlerFence, "Services.UseTheNewHandlerOnceAnUpgradeHasReturned"},
    {"ReplyAfterCommit", kReplyAfterCommit, "Services.DiscloseNothingBeforeItIsCommitted"},
    {"OwnCommitCheck", kOwnCommitCheck, "Services.StartAlthoughTransactionsHaveUnknownOutcomes"},
    {"StreamDeduplication", kStreamDeduplication,
     "Services.RepeatALostReplyAfterTheCrashOfTheOwner"},
    {"StreamGapCheck", kStreamGapCheck, "StreamTable.AppliesNoChunkAfterAGapOrAfterALaterOne"},
    {"StreamCommit", kStreamCommit, "Services.RepeatALostReplyAfterTheCrashOfTheOwner"},
    {"ResultCommit", kResultCommit, "Services.RepeatALostReplyAfterTheCrashOfTheOwner"},
    {"ForgottenStreamRefusal", kForgottenStreamRefusal,
     "Services.RefuseAStreamThatTheyHaveForgotten"},
    {"KnownCommitRetention", kKnownCommitRetention, "Services.RefuseAStreamThatTheyHaveForgotten"},
    {"CommittedSnapshot", kCommittedSnapshot, "Services.DiscloseNothingBeforeItIsCommitted"},
    {"ShardLogCheck", kShardLogCheck, "Services.RaiseIfAFileOfAShardIsLost"},
    {"ShardAdoptionWait", kShardAdoptionWait,
     "Services.KeepCommitsThatOnlyALateMachineHasAfterAForcedRecovery"},
    {"TaskEntry", kTaskEntry, "TaskRelay.LocatesDatasetsForAClientThatKnowsNone"},
    {"RelayTree", kRelayTree,
     "TaskRelay.SendsAProcedureOnceFromAClientAndBoundedlyOftenFromAServer"},
    {"RelayLossReport", kRelayLossReport},
    {"AdoptionWait", kAdoptionWait, "TaskRelay.RerunsATaskWhoseExecutorCannotReachTheCaller"},
    {"DirectAttemptSurvival", kDirectAttemptSurvival,
     "TaskRelay.ThatFailsDuringAnAdoptionDoesNotEndTheTask"},
    {"LongAttemptAdoption", kLongAttemptAdoption, "TaskRelay.ThatFailsDoesNotRestartALongTask"},
    {"HedgeBudget", kHedgeBudget, "TaskHedger.StaysWithinItsBudget"},
    {"PartialSums", kPartialSums, "TaskSums.ReachTheClientAsOnePart"},
    {"DisjointSummands", kDisjointSummands, "TaskSums.NeverAddTwoAttemptsOfOneTask"},
    {"SumsPerPath", kSumsPerPath, "TaskSums.CompleteWhenRangesFromTwoEntriesMeetOnOneExecutor"},
    {"SummandReplacement", kSummandReplacement,
     "TaskSums.CountEachTaskOnceWhenHedgesRaceWithPartialSums"},
    {"PartialSumCheck", kPartialSumCheck,
     "TaskSums.CountEachTaskOnceWhenHedgesRaceWithPartialSums"},
};
static_assert(std::size(kCases) + 1 == static_cast<size_t>(kCount), "a safeguard has no case");

class SafeguardEnvironment final : public testing::Environment {
  void SetUp() override {
    const char* name = std::getenv(kDisabledSafeguardVariable);
    if (name == nullptr) return;
    const auto* entry = std::ranges::find(kCases, std::string_view(name), &SafeguardCase::name);
    ASSERT_NE(entry, std::end(kCases)) << "no safeguard is called " << name;
    disabled_safeguard = entry->safeguard;
  }
};
const auto* const kEnvironment = testing::AddGlobalTestEnvironment(new SafeguardEnvironment);

/// Replaces this process with one that runs the failing test of `entry` without its safeguard.
void execute_failing_test(const SafeguardCase& entry) {
  setenv(kDisabledSafeguardVariable, entry.name.data(), /*replace=*/1);
  dup2(STDERR_FILENO, STDOUT_FILENO);
  const std::string filter = std::string("--gtest_filter=") + entry.failing_test;
  execl("/proc/self/exe", "cluster_test", filter.c_str(), nullptr);
}

class SafeguardTest : public testing::TestWithParam<SafeguardCase> {
  void TearDown() override { disabled_safeguard = kNone; }
};

TEST_P(SafeguardTest, RemovalMakesATestFail) {
  if (GetParam().failing_test != nullptr) {
    EXPECT_EXIT(execute_failing_test(GetParam()), testing::ExitedWithCode(1), "1 FAILED TEST");
    return;
  }
  disabled_safeguard = GetParam().safeguard;
  uint64_t seed = 0;
  std::string violation;
  while ((violation = run_random_scenario({.seed = seed}).violation).empty()) {
    ASSERT_LT(++seed, 3000) << "no seed breaks a promise";
  }
  std::cout << GetParam().name << ", seed " << seed << ": " << violation << '\n';
  disabled_safeguard = kNone;
  EXPECT_EQ(run_random_scenario({.seed = seed}).violation, "");
}

INSTANTIATE_TEST_SUITE_P(All, SafeguardTest, testing::ValuesIn(kCases),
                         [](const auto& info) { return std::string(info.param.name); });

}  // namespace
}  // namespace alate
