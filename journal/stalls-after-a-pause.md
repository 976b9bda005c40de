# Stalls of a node after a pause

## Problem

On 8 machines with 150 nodes and 400 clients, executors were reported down 7 to 19 s after a pause had ended. Heartbeats need the node's
lock, so the suspects were long holds of it. No stack of a stalled node was taken, and a second run had no such report.

## Reproduction

Three nodes on 3 shared cores ran a map of 450,000 sleeping tasks, and 400 other clients had one process on each node. One node was paused
for 7 s. Then the epoch of every client ends, and `TaskExecutor` and `TaskRelay` each scanned all attempts for each client: 43-45% of the samples.
Both now count their entries by peer, and skip the scan for a peer that has none.

| | Last failed or slow spawn on the node after the pause, three runs |
| --- | --- |
| Before | 2.7, 1.6 and 1.6 s |
| After | 1.0, 0.4 and 0.6 s |

A peer that has attempts still costs a scan of all. An index by peer would avoid that, at an allocation per attempt; it was not built.
The attempts of one caller are still cancelled in one hold of the lock.

Two more scans were removed after reading the code, although neither appeared in a profile. The cancellation of an untracked attempt
listed every owner, and is now a lookup. The exit of a client did so too, and now does only if the client has an owner on the node.

## What did not reproduce it

The risk workload on 6 cores, with 6 nodes and 60 clients or 30 nodes and 200 clients, had no dominant runtime function after a pause of 8 s.
90,000 claimed tasks of one client caused no stall either. So **it is not established that these scans caused the reports on 8 machines**. A profile there,
from the run without reports, showed an executor that got 0.3 cores of a saturated machine while it reloaded shards. `HoldTable::restart_holds` and
`TaskDispatcher::handle_epoch_end` also still scan all entries for each peer.

## Priority inversion on nodes with one worker

In run 4 of the last check in fault-testing.md, a node that is no executor was down for most of 75 s after its machine's pause. The logs show that its
router was not replaced and that it did not re-attach. Its peers declared it down four times, so its refutations worked, and the nodes of its own machine did so
too. Its log has gaps of 7 to 28 s, and it reported two partitions 40 s late. So the node ran only intermittently.

**Reproduction.** Two groups of 19 single-worker nodes shared 4 cores under the risk workload: 60 clients, 500,000 live positions, 150,000 ticks/s and the
background loads. One group was paused for 7 s, and its threads were then sampled twice a second. Two of its nodes were reported down 10 and 13 s after the pause.
Two had, for about 10 s, a runnable worker in `SCHED_IDLE` that gained no CPU time, and a watchdog that waited on a futex.

**Cause.** A worker in the idle class is preempted while it holds the node's lock. Only the watchdog restores the normal class, and not on its first sample.
Directly after that sample it found the poll overdue, polled, and blocked on the same lock. The node then sent no heartbeat until the kernel ran the worker again,
which takes seconds while the other nodes of the machine work off their backlogs. No thread states were recorded on the 8 machines, so that this caused the 75 s is inferred.

**Fix.** While a worker is in the idle class, the watchdog keeps sampling instead of polling. After 50 ms without a poll it restores the class, and then polls.

| | Nodes that all peers reported down, omitting the first 3 to 4 s after the pause, three runs | Reports by only some peers | Longest wait of a watchdog beside a starved worker |
| --- | --- | --- | --- |
| Before | 1, 3 and 0 | 0, 0 and 1 | not sampled, 10 s, none |
| After | 0, 0 and 0 | 0, 0 and 6 | none in any run |

Other work shared those cores, and three runs of a random event prove little. The test in `test_scheduling.py` is the stronger evidence: it suspends an
idle-class worker 20 times with `ptrace`, and before the fix the class was not restored within 30 s.

Options that were not built:

- Restoring the class before every poll of the watchdog. That would also take long calls that are not starved out of the idle class (long-builtins.md).
- Priority inheritance. Linux does not boost a `SCHED_IDLE` lock holder for a waiter of the normal class.
- A second thread that only restores the class and takes no lock. It costs a thread per node, but would close the two windows that remain: a worker can
  enter the idle class while the watchdog is already polling, and `Worker::cancel_handoff` makes the watchdog take spin locks. Neither was observed.

Executors with several workers never use the idle class, so this does not explain their reports. The 6 reports in the table, of three nodes that were
neither paused nor sampled, came 3.3 to 3.5 s after the pause. Such early reports are also unexplained.
