# Ephemeral servers

## Problem

Every server was a store, a possible voter and a possible holder. Losing five rented machines of eight lost 18 of 100 new datasets, and an
orderly exit left two of them as voters. A machine that joined during a map also got little of it, since the tasks had been placed.

## Roofline

A pool as large as the fleet can at most double the rate of a batch. A task with a dataset first costs one transfer of that dataset per pool node.

## Design

`Member::is_ephemeral` is gossiped. Such a server executes and relays tasks like any other, and reaches the catalog and the files as a client does.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Its role | A client that runs tasks, or a server without a store | A server. Clients are not in each other's member lists, and placement, relays and failure detection need that. |
| Majorities | Count it while it lives, or never | Never. Otherwise the loss of a large pool looks like being in a minority, and a partitioned pool looks like a majority. |
| Work that is already placed | Place later, place again on a join, or steal | Steal. The thief knows that it is idle, and a victim gives up only attempts that have not started, as a drain does. No guarantee depends on it. |
| Datasets | Make it an extra holder, or let it cache | Cache. A holder is in the catalog, so its loss would cost a transaction per dataset. A victim prefers datasets that the thief has, and ranks the rest by a hash of the thief, so that each thief fetches few. |
| Its record after a loss | 24 h as for others, or less | 10 minutes. A pool may use thousands of names a day. |

The simulator found one fault. Each pool node registered an empty store, so a put needed three machines instead of two, and failed once one of three was down.

## Tasks that finish in order

A busy worker started another task in one of four time slices, so a computing map soon had all of its tasks running and none finished.
On three threads, a map of 6,000 tasks of 23 ms completed 3 of them in its first 11 s. Nothing was left to steal, and a checkpoint had no results.

| Option | Why not |
| --- | --- |
| Start the n-th concurrent task after a delay that grows with n | It also delays tasks that sleep or wait, or it still starts hundreds of long ones. |
| Schedule the oldest task first | The started tasks still hold memory, and cannot be stolen. |
| Start no more while the map has more than one task per worker and its account has preempted processes queued | Chosen. Tasks that block are not counted as backlog, so 20,000 sleeps still overlap. |

Tasks that spin for a later task of their map would deadlock under that rule. So if no task ends for 3 s, or 20 s in a job, all start as before.
Waiting tasks also fill their client's window, behind which its other maps would wait for 32 tasks to end. So outside a job the rule holds only below half
of a window. A window of its own for each map would remove that exception.

## Measurements

Three machines of one thread, a pool of three more, and a job with 6,000 tasks of 23 ms, on one shared machine at a load average over 100. One run each.

| Map | Tasks/s before | `cluster start --ephemeral` | Tasks/s in the next 3 s, and the 6 s after | After SIGKILL of the pool |
| --- | --- | --- | --- | --- |
| `parallel-map` | 143 | 0.08 s | 249, 254 | 184, in the same run of the job |
| `dataset-map` over six datasets of 8 MB | 151 | 0.07 s | 234, 251 | 174, in the same run of the job |

A client's own map of 240 tasks of 0.14 to 0.23 s got the pool after 3 s, with several clusters running at once. The pool ran 35 to 87 tasks in 13 runs, and none in one run, for a reason that was not found.
Of a client's map of 2,400 tasks of 23 ms it ran 61, with no gain in time, because such a map is beyond half of a window and starts almost whole.

## Current rules and thresholds

An ephemeral executor with at most two attempts per thread asks a random executor for work, every 10 to 250 ms. That gives up as much as a quarter of the attempts of batch accounts that have
waited 100 ms without starting, and reports `kStolen` with the requester's id. The caller starts the task's next attempt there. Attempts with a dataset go only to a node that has cached it, or
can fetch it in the time for which they have waited. No attempt that has started moves, so no guarantee depends on this.
