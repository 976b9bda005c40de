# One scheduling policy, and which nodes execute

## Problem

The earlier scheduler (fairness.md, fleet-load.md) ranked an account by four signals: decayed CPU time, a backlog since it last ran dry,
a leaky bucket per machine, and an estimate from the width of its map. It also paused batch work. Each was fitted to one shape of job.
A desk VaR over hundreds of shards counted as batch work, a feed lost its priority above a quarter of a core, and each job had a share.

## Method

8 virtual machines of 4 cores with 19 nodes each, and 40 to 100 clients on a ninth, **all as one user**. Shards of 0.4-0.5 MB, 2 million
positions with 600,000 ticks/s, and two batch jobs of a fifth of the full size. A run lasts 16-20 s, so it has 50-90 desk VaRs and their
p99 is their maximum. Every row is a single run, and the answers of batch jobs were checked only in the first table's first four rows.
Times are p50 / p99 in ms. A round trip from a client takes 4.5 ms.

## Which nodes execute

The benchmark's original shape, with scalar code.

| Design | What-if | Desk VaR | Monte Carlo | Tick p99 | Cores busy |
| --- | --- | --- | --- | --- | --- |
| The earlier scheduler, all 19 nodes | 11 / 24 | 26 / 59 | 105 / 201 | 16 | 21.1 |
| (c) The new policy, all 19 nodes | 12 / 38 | 30 / 76 | 118 / 1,061 | 20 | 22.3 |
| (b) Four executors of one thread | 10 / 28 | 27 / 75 | 102 / 381 | 17 | 22.7 |
| (a) One executor of four threads, without the idle class | 9 / 25 | 21 / 34 | 71 / 211 | 19 | 23.5 |
| The same again | 10 / 27 | 23 / 44 | 94 / 130 | 21 | 24.0 |
| (a) with the idle class | 9 / 27 | 21 / 46 | 99 / 131 | 19 | 23.6 |
| One node per machine, no tokens or privileges, vectorized | 11 / 29 | 21 / 41 | 61 / 65 | 11 | 19.1 |

(a) was chosen: the processes of one task spread over four cores by stealing, and one queue orders them against the batch. On this shape
(c) is worse than the tuned scheduler, which is the price of deleting the pause and the buckets. Datasets in shared memory were not built.

An executor is defined by its thread count, which membership already carries, so a failure or drain needs no election. `cluster start`
makes none if `--max-memory` is given, because one node with that limit could not hold the machine's datasets.

## The policy

Least attained service, first between users and then between a user's accounts. Options for the parts:

| Question | Option | Assessment |
| --- | --- | --- |
| What is ranked | An evaluation or a map | Not built. A script that submits jobs for an hour is one evaluation, and a batch may be a loop of short maps. |
| | An account, with decay | Built. The half-life fell from 4 s to 1 s, so that an analyst's previous job hardly counts. |
| Cluster-wide service | Results report their CPU time | Not built. Work that takes all idle CPU has a second of service on every executor, and work that is thin everywhere delays nobody. |
| | A task inherits the service on its submitter's server | Built. It covers a batch that reaches a new node. It is a lower bound, not a sum. |
| Feeds, which use as much CPU as a batch | Woken processes first | Not built. A ping-pong would starve everything else. |
| | Only tasks are charged | Not built. Feeds are often started by tasks. |
| | Refund a run that ends with no work left and started no task | Built, for up to half of each worker's time. It does not depend on the number of workers. |

## 2,000 jobs of another user

Each job maps 200 tasks of about 4 ms. A selection compares only 32 candidate accounts, after which the queue took about 7% of an executor's samples.
A desk VaR still took 1,841 / 10,879: each relay scanned its 50,000 routes under the node's lock, seemed silent, and so made the others scan. With that
scan bounded, the fixes of the next section and core tokens off, it took 26 / 239. The slow jobs were in the 6 s around the submissions; afterwards none took over 52.
A repeat with tokens gave no report before its time limit. Its empty map took 19 at p50 and 628 at most.

## Stalls of seconds with every shape

With jobs of every shape, what-if p99 was 0.9-2.4 s and desk p99 1.0-4.1 s in four runs, while the servers were 15-40% idle. One machine
had 20-35% steal time in the run in which that was examined.

The first guess was batch results queued ahead of other frames. Limiting a batch account to 256 KB in transit gave the worst of those runs, and
a load of only sums stalled too. The limit was kept, because pings between executors took up to 1 s while those from a client took 90 ms (300 to the slow machine).

The profile of the slow machine showed the executor with 40% of its samples on spare threads. Three mechanisms starved it:

- A worker took a core token after 0.7 ms of any work. On a slow machine the 18 tick nodes always had that, and no service, so they
  held all four tokens. An account now needs 2 ms of service to take one.
- Workers that ran batch work were in the idle class while they held the node's lock. Only nodes with one worker now use that class.
- After one long call, each preemption by the OS woke a spare thread. Only the first run queue is now watched that closely.

These were changed together, so their separate gains are unknown, and the slow machine's steal time had fallen to 5% by the later runs.

| | What-if | Desk VaR | Tick p99 / max |
| --- | --- | --- | --- |
| Before, and before the limit on results | 61 / 877 | 100 / 1,023 | 75 / 2,632 |
| Before, with that limit | 64 / 2,421 | 154 / 4,064 | 59 / 2,388 |
| After | 40 / 105 | 75 / 310 | 21 / 91 |
| After, without core tokens and CPU moves | 42 / 182 | 81 / 343 | 30 / 198 |

So the tokens stay. They are also all that orders batch processes that are spawned on every node.

## The cost of a task

One executor of four threads on the shared development machine, in µs of worker time per task, one run each:

| Work per task | Three acquisitions of the node's lock | Posted callbacks, the dataset resolved at the start, 8 starting tasks per worker |
| --- | --- | --- |
| None | 36 | 29 |
| 17 µs | 58 | 33 |
| 170-180 µs | 189 | 169 |

About 7 µs per task remain under the lock, mostly allocation, so an executor runs at most about 140,000 tasks/s.

A flood of blocked tasks on one core delayed another client by 10.1-10.6 ms at p99 and 20-30 ms at most. The node collector kept the core for whole OS time
slices, and the table of owners was rehashed at once. With a sleep after each 1,024 processes and 64 shards, it was 4.2-4.6 and 8-10 ms.
The relay tree raised the p99 to 19-24 ms. Sleeping for half of the collector's time did not lower that; charging fuel per task gave 11-19 ms. The long runs that
remain in the profile are rehashes of the relay's and the executor's tables. On three quiet machines, before those two changes, the flood gave 11-17 ms (earlier scheduler: 8-17), a map
of 300,000 elements 3.6-6.2 (3.6-5.8), and `fairness.scm` with busy processes on 19 nodes 5.9-7.1 (3.8-4.1).

## Overload

The original shape with ticks, at 50 times the arrival rates: about 430 million valuations/s, and 1,250 million in a burst of 4 s. Capacity was 600-780 million.
One answer in 67 was checked. No job got an error, so no node-down reached one.

| Build, cumulative | Million valuations/s in jobs that *finished* during the burst | Recovery of desk p50 after it, s |
| --- | --- | --- |
| First | 201-323 | 9 |
| A process that is preempted once continues as woken | 106-225 | None in 20; one executor ran scalar code throughout |
| With a backlog, one task starts per slice; steal at an eighth less service, not half | 411-444 | 4 |
| Protocol work is not charged and wakes no spare; similar accounts take turns | 172-208 | 10 |
| The same, with a burst of 2,150 million | 127-146 | Not within 12 |

The target of 80% of capacity at three times capacity is missed. The servers stay busy and finish everything later, but equal shares advance the backlogs
of 80 clients at once, and a job waits for its slowest node. Finishing jobs in order would take admission by job, which was not built. Taking turns was a wrong guess
about starvation on one worker, and was removed; the final build was not measured with this load. The cause of the fourth row's lower capacity (32 against 37 million per core-second) was not isolated.
Spare threads had 2-12% of a machine's samples in earlier runs, and under 1% once protocol work woke none.

## Current rules and thresholds

Each client and each job has an *account*, as do the daemons of each user. Its *service* is the CPU time that it has received on the
servers, which halves every second. **A worker runs the user with the least service, and of that user the account with the least**, and reconsiders every 100 µs.
Brief work that starts no task, such as handling ticks, is mostly not counted. So feeds and short jobs displace batch work, and a user gains nothing by submitting more jobs.

- Within an account, woken processes get half of the time, and computing processes and new tasks a quarter each.
- An account with over 1.5 s of service, or 0.4 s on one node, is *batch work*. It leaves some workers free while other accounts send tasks.
- Under overload, work waits at its first server. That serves users equally, and mostly the newest map first. A new map does not wait for those that have waited for a second, so latency recovers as soon as a burst ends.
