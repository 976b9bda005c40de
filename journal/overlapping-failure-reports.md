# Failure reports under overlapping faults

The simulator checked the 5 s limit on reports only under a single fault. Checked after every crash, 27 of the 102,400 seeds from
63000000 failed on 9c7aba1. In each, a watcher waited for two timeouts of 3.5 s in sequence. The check now runs after every crash,
for every watcher whose node has run since.

| Cause | Seed | Fix | Test in `OverlappingFailures` |
| --- | --- | --- | --- |
| A hold waited for a node, and then for registrars that had failed too (23 seeds). | 63001863 | It probes them, and fails after 750 ms if none answers. | `HeldMonitorFailsWithinFiveSecondsIfTheRegistrarsCrashToo` |
| A hold settled on the old node before anything watched the new one. | 63074447 | It watches the new node meanwhile. | `HeldMonitorFailsWithinFiveSecondsIfBothNodesOfAMoveCrash` |
| After that timeout, the signal bounced to a third, crashed node. | 70064743 | That node inherits the hold's age, and has 700 ms to answer. | `HeldMonitorFailsWithinFiveSecondsIfItBouncesToACrashedNode` |
| The notice of a move waited for a frozen watcher while the new node timed out, and the watch then started another timeout. | 73077872 | An unreachable node has 700 ms to answer. | `FailureTimeoutDoesNotRestartWithADelayedMovedNotice` |
| The report was queued in the hold of a watcher that had just arrived from a failed node. | 63047777 | It bypasses that hold. | `ReportDoesNotWaitForTheWatchersCrashedFormerNode` |
| An unset timestamp had the age of the node, which capped an inherited timeout just after a restart. | 63008342, 63073802 | Its age is infinite. | `FailureTimeoutDoesNotRestartOnANodeThatHasJustStarted` |
| The inherited timeout omitted the time between *prepared* and the commit. | None | It is added. | `FailureTimeoutRunsWhileTheWatcherAwaitsItsCommit` |

The last was a wrong guess at the three seeds above it, but its test shows that the defect was real.

Rejected:

- A deadline on every lookup. Overloaded registrars, or a partition of 1 s, would then make a live migrated process unreachable, and the
  empty result would be cached for 3 s. Only a hold that has already waited needs one, and an overloaded registrar answers a probe.
- Polling the new node for the route while a hold settles. With 100,000 migrating processes, that adds load to a node that is already slow.

An inherited timeout has a cost: a live node that pauses for 700 ms just then, with no recent heartbeat, is reported as down.

### Still open

Besides 73077872, four seeds failed in the three sweeps of 102,400 from 71000000, 72000000 and 73000000.
One was a defect of the check: in 71017051 a cell had returned to its first
home, which crashed while the request waited at the live intermediate one. In the others, a short partition hid the crashed node from
the watcher's node, so its timeout started late. They are not waived, and are listed under "Known departures".

| Seed | Finding | Possible fix |
| --- | --- | --- |
| 71048296 | The watcher arrived 1.7 s after the crash, when its destination's isolation ended, and inherited only 108 ms. | Count the state's time in transit, which only the source can measure. |
| 71046397 | A `send/ack` learned its target's route 1.8 s after the crash, and then settled on an old node that did not answer. | Fail a hold's watches once the new node is down, without waiting for the old one. |
| 72043710 | A held monitor learned its target's route 2.9 s after a power loss, when its isolation ended. | Its lookup did not expire, for a reason that was not traced. |

Two more failed in the 102,400 from 74000000. In 74081482, a request waited for a node that its target had passed through, and which
crashed 2 s after the target's node. In 74092907, a watcher resumed from an aborted move 3 s after a power loss, without having heard of its
target's move. Neither was traced further; both pass with a limit of 9 s. None of the 102,400 from 75000000 failed on ae9d4b5.

## A client kept live servers as suspect

In seed 63049774 of 444505c before its rebase, an isolated server sent its suspicions to a client that had already replaced that subscription, and then
crashed. No server heard of them, so none was refuted, and a client runs no anti-entropy. A client now sends an unrefuted suspicion to
a suspect that answers its probe. Sending it with the first probe failed `HalvesMergeAfterLongPartition`: a server listed the other
half as live. Test: `ClientObtainsTheRefutationOfASuspicionThatNoServerReceived`.

## Rare safeguards

A removal test without a scenario searches 3,000 seeds. The rates of failing seeds were measured for all 36 such safeguards, over 1,500
seeds or up to the 25th failure.

| Safeguard | Seeds per failure | Directed scenario |
| --- | --- | --- |
| `GrantNumber` | 750 | Yes |
| `ForwarderGrant`, `UnknownOutcome`, `NodeDownSubstitute` | 190 | Yes |
| `JobFence`, the rarest of the rest | 52 | No: the search misses with a probability of about e^-57. |
