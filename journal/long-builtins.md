# Long built-in calls

## Problem

Fuel preempts Scheme code, but not a built-in procedure or a collection. The fleet's nodes have one worker each, so one
client's `equal?`, `write` or bignum stopped every other client there. `bench/local/measure_isolation.py` sends a request every
2 ms, whether or not the last was answered, beside each of 33 workloads. Its p99 was 0.3-0.4 ms on an idle node, 60 ms beside
`expt`, 160-210 ms beside a 320 MB collection and 1,300-1,400 ms beside printing a shared tree. Printing could not be killed, and `equal?` on
a million references to one long string could not either.

## Who does the worker's job meanwhile

| Option | Assessment |
| --- | --- |
| Make each built-in resumable | Not built. It is impossible for GMP, and every new built-in would have to remember. `sort` and `read-csv` already work in steps, and still gave a p99 of 84-113 and 24-25 ms. |
| A built-in announces a large argument | Not built. The cost of `equal?`, printing and expansion is not known in advance. |
| Hand the run queue to a new owner, as Go does | Not built. A process whose minor collections take 2 ms would change thread, nursery and cache at each one. |
| A spare thread shares the run queue while the worker is stalled | Built. The stalled worker keeps its state, and an activation has no extra instruction. |

A spare skips a client that already stalls two threads of its queue; otherwise 1,000 processes would take 1,000 threads.
One would not do: a process could not kill its sibling. The limit was first per account, but each job has one: 600 jobs of one
user started all 16 spares on a machine with one core, and the node was reported down. It is now per memory share.

## Finding a stall

The CPU use of a node whose one process wakes every 2 ms, in percent of a core. 8 nodes, three alternating runs on the shared machine:

| Detection | CPU | p99 beside `*` and `string-hash`, ms, one run |
| --- | --- | --- |
| None | 1.6-1.8 | 138; the node was reported down |
| The watchdog polls every millisecond | 3.6-4.2 | Not measured |
| The worker keeps a `timerfd` 0.6-1.1 ms ahead | 1.9-2.4 | Not measured |
| The same, 5-10 ms ahead | 1.7-2.2 | 10.4, 11.3 |
| The long timer, and the short one for accounts that have lately made a long call | as the previous row | 7.1, 5.9 |

The last was chosen, with the long timer at 5-20 ms. A first version kept the watchdog's 10 ms poll for finding an account's
first stall. With timers the watchdog does not wake at all unless a worker is late. An idle node uses 0.04% of a core.

A process that only builds trees and collects took 2.7-4.3 s with spares and 2.7-3.6 s without. The shared machine was too noisy to
resolve a difference.

## Wrong guesses

**The idle scheduling class helps.** The 6-7 ms above looked like noise from the shared machine, but the router, the spare and the stalled
worker were all on one of the node's four CPUs. The kernel wakes threads on a CPU that runs only idle-class work. Three alternating runs, p99 in ms:

| Hostile work | Idle class | Normal class |
| --- | --- | --- |
| A Scheme loop | 9.4, 5.1, 3.2 | 2.8, 1.6, 1.0 |
| `*` | 6.2, 6.8, 6.1 | 3.9, 1.3, 1.4 |

A worker now enters that class only if over half of the core tokens are held, or if it is stalled and gets under 7/8 of a CPU.
With 19 hostile nodes on 4 CPUs, one run showed no gain from the class either (5.2 against 4.8 ms). It stays there so that a
neighbor's longer interactive work gets a whole CPU, which this benchmark does not measure.

**Spare workers are enough.** They cannot help while the node's lock is held. Workloads that arrive over the network showed that
(p99 in ms, before and after on a quiet machine):

| Workload | Before | Change | After |
| --- | --- | --- | --- |
| Sending, spawning or migrating a million small lists | 134-183 | The receiver decodes. The message reserves its decoded size untouched, so quotas are unchanged. A migration sends a small summary for what signals need at once. | 3.8-6.3 |
| `read` on a remote port; `box-cas!` and `*` on a remote cell | 36-566 | Background threads | 1.0-3.2 |
| Cancelling a task with 200,000 processes | 8.9-10.3 | A background thread, and a cursor in the owner's list instead of one long lock | 1.0-3.4 |
| `parallel-map` of 300,000 elements | 893-978 | Placement in steps. A window of running tasks was rejected, because tasks may wait for each other. | 10.6-21.0 |

Storing a large value in a remote cell got worse, from 2.9-3.4 to 4.6-6.0 ms. The cause of the 3-6 ms that remain in workloads that
move hundreds of megabytes was not found. A large map still scans all of its tasks under the lock when it looks for stragglers.

**A parked thread is free.** Each spare kept 2 MB of copy buffers and 2-6 MB at the end of its malloc arena, which `malloc_trim` skips.
A test of memory release failed. Spare threads now end after 5 s.

**A killed process only needs a check in each loop.** Behind 200,000 runnable siblings with 1 ms slices, it had not exited after 180 s.
A process cannot be unlinked from the middle of a run queue, so its siblings get minimal slices meanwhile: 0.8-0.9 s.

**A long call harms nobody once a spare runs.** The node collector still waits for it, so everybody's garbage accumulates. Hence the
limit of 10 s of CPU time on one call.

## Cancellation and temporary memory

`check_cancellation` reads a flag that the watchdog sets, so a short call pays two loads. Allocation beyond 8 MB calls it, which covers every
built-in that builds a large result. GMP is left to finish, because its allocation functions may not throw; the size limits keep
`number->string`, the slowest operation measured, near 0.6 s.

Replacing `operator new` would bound every temporary buffer at once, but would throw inside protocol code. The buffers that can be much
larger than their input are few, so each has a check. Reading the code showed that `equal?` on a cyclic vector deferred all of its
slots up to 1,000 times before it looked for a cycle. Long objects now always enter the union-find table.

## Current rules and thresholds

The receiving process decodes a large message, background threads serve ports, large cells and mass kills, and a wide map starts and is cancelled in steps.
