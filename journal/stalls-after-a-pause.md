# Stalls of an executor after a pause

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
