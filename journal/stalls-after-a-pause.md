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
from the run without reports, showed an executor that got 0.3 cores of a saturated machine while it reloaded shards.

## Priority inversion on nodes with one worker

In run 4 of the last check in fault-testing.md, a node that is no executor was down for most of 75 s after its machine's pause. The logs show that its
router was not replaced and that it did not re-attach. Its peers declared it down four times, so its refutations worked, and the nodes of its own machine did so
too. Its log has gaps of 7 to 28 s, and it reported two partitions 40 s late. So the node ran only intermittently.

**Reproduction.** Two groups of 19 single-worker nodes shared 4 cores under the risk workload: 60 clients, 500,000 live positions, 150,000 ticks/s and the
background loads. One group was paused for 7 s, and its threads were then sampled twice a second. Two of its nodes were reported down 10 and 13 s after the pause.
Two had, for about 10 s, a runnable worker in `SCHED_IDLE` that gained no CPU time, and a watchdog that waited on a futex.

**Cause.** A worker in the idle class is preempted while it holds the node's lock. Only the watchdog restores the normal class, and not on its first sample.
Directly after that sample it found the poll overdue, polled, and blocked on the same lock. The node then sent no heartbeat until the kernel ran the worker again,
which takes seconds while the other nodes of the machine work off their backlogs. No thread states were recorded on the 8 machines, and the stacks below suggest another cause for the 75 s.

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

## Stacks from 8 machines

The fault test was repeated on 150 nodes under the fleet load with 2 MB shards, for 140 s: pauses of an executor, a machine and a router, a killed router,
a full and a one-way partition, a split into four pairs, a kill of 4 nodes, and the drain of a machine beside a SIGTERM. A temporary thread logged
the stacks of every node that had not polled for a second. That should have been done first: reading the code had found none of the main causes.

| Cause | Evidence | Fix |
| --- | --- | --- |
| A group join announces itself to every server, and each failed announcement started them all again. When all epochs of a node end together, that is exponential. | One node stalled repeatedly for 5 to 21 s after its machine's pause, in two runs. In the one with stacks, most were in `announce_self` or its callbacks. The 75 s above look the same. | One retry for all failures. |
| A poll applied 0.5 ms of the backlog, however rare polls were. | An executor got 0.15 cores, and its top function was `push_packet`. That this delayed spawns and messages is inferred. | The backlog gets as much time as has passed since its last turn, up to 100 ms. |
| A worker that waited 20 ms for a core or the lock got a spare, which then waited too. | 41 spares on one node, and up to 100 runnable threads on 4 cores. | No spare in either case. |
| Departures, leases and blob pins were scanned in full for each ended epoch; departures and holds also for each settled transfer. | 9 of 17 samples of a draining executor. Holds appeared in none. | `PeerIndex`. |
| A refutation waits for every node on its path, and a client believed the servers on one side of a split. | Clients reported servers that they reached. | Each node probes a suspect itself. |

### Heartbeats without the lock

Stalls of 1 to 2 s remain on a saturated machine, so liveness must not depend on the lock.

| Option | Verdict |
| --- | --- |
| A longer timeout | No room within 5 s. |
| The router answers for its nodes | It cannot tell a frozen node from a slow one, and `alate node` and clients have no router process. |
| The watchdog answers | It polls too, and was often the thread that held or awaited the lock. |
| A thread per node that peeks at the transport | Chosen. It costs a wake-up every 0.6 s. |

The thread cannot know the epoch, so its notice must not confirm one: a group's cached copy is valid only while the epoch is confirmed. It stops after
30 s, or a deadlock would never be reported. It does need the transport's lock. The grace after a node's own stall was 1 s, which a second stall used up; it is now five ticks.
With ticks a second apart that probably caused the late reports of run 3, so a late tick counts twice.

### Spawns that never started

The recorder now notes the reason that each monitor reports. All such spawns but 4 were reported as node-down: they waited at a stalled or draining node until
its epoch ended. The 4 got no report, in run 1. From the code, the recorder looped because a drain had moved another node's port server to theirs; it has not recurred since that was fixed.
Two sends in run 1 were neither received nor reported within 6 and 9 s, when their receivers exited. One receiver was on the starved executor, and one had left a draining node. Delay, not loss, is inferred.

### Results

| Run | Code | False node-downs | Spawns that never started | Slowest report |
| --- | --- | --- | --- | --- |
| 1 | Before | 154 | 80 | 3.99 s |
| 2 | Before | 533 | 212 | 5.28 s |
| 3 | Stall notices, backlog time, fewer spares, probes by servers | 6 | 0 | 8.28 s |
| 4 | Also indexes, the shorter grace, and probes by clients | 145 | 5 | 3.94 s |
| 5, five machine pauses only | A client decides by its own probe | 19 | 0 | 3.76 s |
| 6 | Also the fix for group joins | 5 | 0 | 4.09 s |

In run 4, 118 were for a node that had left after SIGTERM and took 6 s to exit, which the schedule did not record as a fault. Two were a client's during the split.
The rest, and those of run 5, involved the one node with a group join. The changes of run 3 were not measured separately.

In run 6 no stall exceeded 2 s, and five reports remained. Three were one client's during the split; a single probe that was not answered in 0.8 s would explain them.
One was a link to a migrating process during the drain, perhaps from the 3.5 s in which a former node must confirm a moved watch. Neither guess was checked.
One was a put whose outcome became unknown when a paused router was replaced together with its etcd.

Still under the lock in the samples: `read_machine_memory`, the review of datasets after a membership change, and `check_settling_senders` in a drain.

## The remaining reports

| Run | Code | Reachable servers that a client took for down | Failed watches of a migrating process | Spawns that never started | Failed fleet jobs, of 3,200 | Slowest report |
| --- | --- | --- | --- | --- | --- | --- |
| 7 | A newer scheduler and task protocol | 4 | 1 | 0 | 52 | 4.37 s |
| 8 | With the fixes below | 0 | 0 | 17 | 0 | 4.22 s |
| 9, another seed | The same fixes | 0 | 1 | 0 | 0 | 4.17 s |

The first two causes are inferred from the histories and load samples. Each has a simulated scenario that fails without its fix.

- **Probes.** In the split, 400 clients probe over 100 suspects each, and their machine had up to 300 runnable threads on 8 cores. One answer later than 0.8 s
  made a server down. Now any answer in the last 3.5 s counts. That alone would miss the reports in the first round of probes, so a client that
  reaches another suspect also waits 3.5 s for a first answer. Always waiting that long was rejected: `(nodes)` would list a crashed server for 7 s.
  A server that crashes while it is cut off from all others stayed listed on a client for 10 s in one scenario. Watches do not depend on that.
- **Confirmations.** The failed call of run 7 was on a node that stalled repeatedly, while the former node of its target was healthy. The 3.5 s for a confirmation
  ignored stalls and backlogs. A watch now also waits for a round trip to the former node, which queues behind the confirmation.
- **Nested maps.** A task that raises the node-down error of a dataset now reports how many servers its node reaches, and a caller that reaches more reruns it.
  Rerunning always would repeat long tasks after a real loss. The caller picks the next executor at random, because placement prefers the idle ones, which are the partitioned ones.

`TaskDispatcher` also scanned every task for each ended epoch, and now has a `PeerIndex` of its direct and joined attempts. That was not measured by itself.

Not fixed:

- The 17 spawns of run 8 were those of two clients, each on one machine, within about 2 s during or just after the split. All were reported as node-down, and no call of those clients
  named a node of those machines as down. A stalled TCP connection, after which the servers ended their epochs, would fit. No packets were captured.
- Both ends of the link in run 9 were migrating through draining nodes, and one move took 5 s. A confirmation for a watcher that is moving waits in a hold, which the round trip does not cover. That is a guess.

Other events: two catalog writes in each of runs 8 and 9 had an unknown outcome when a router was replaced together with its etcd. In run 8, three nodes took one healthy server
for down within 2 s of the end of their own pause, and no operation failed. Run 7 logged one `replica_damaged` during the one-way partition, for a name of the workload that puts and drops.
A missing file counts as damage, so a read that raced with the drop would explain it; that was not checked.
