# Where a job waits on the servers

## Problem

Under the fleet load a desk VaR took 91 / 369 ms (p50 / p99), although its valuations are about 10 ms of one core. fleet-shapes.md had not
established why.

## Method

150 nodes on 8 virtual machines of 4 cores, with shards of 1 MB. A temporary build wrote a timestamp to shared memory for each task frame sent and
received, each group, each task's start and exit, and each long gap in a worker's service. Frames were matched by stream offset, and the clocks aligned by the
fastest frame in each direction. `perf record --switch-events` then showed what ran in each gap.

**Consecutive runs cannot be compared.** The hosts' speed drifts: client code that had not changed took 1.8 ms in one run and 2.6 in the one before. That made a constant
boost of the executor look like a gain of 25%. So the builds below switched their setting every 1.1 s within one run, and jobs were grouped by their start time.

Stages of a desk VaR at 9515964, p50 / p99 in ms:

| Until | Jobs alone | Full load | Roofline |
| --- | --- | --- | --- |
| The client submits | 6 / 40 | 7 / 46 | |
| The entry has the tasks | 6 / 40 | 9 / 53 | 1.1, one hop |
| The first task starts | 2 / 8 | 4 / 28 | 0 |
| The last executor starts | 6 / 41 | 13 / 95 | 1.1 |
| The last task exits | 11 / 67 | 31 / 169 | 0.3 for the valuations; 2 / 9 for the 64 / 283 ms of CPU that the tasks used |
| The client has all results | 4 / 88 | 4 / 79 | 1.1 |
| The answer | 2 / 87 | 2 / 74 | |

The slowest jobs are bound by their client, which receives and decodes 5-11 MB of lists or hash tables. On the servers, a hop between executors took 3 / 40 ms
under load, and a job waits for the slowest of about 20 hops. The causes:

- An executor's threads waited in the OS's run queue as long as they ran, mostly behind the 18 other nodes, which the router wakes together. A preempted thread often held the node's lock
  or the compiler's.
- All CPUs of a busy machine stop for 10 ms at intervals of exactly 100 ms, which looks like a CPU quota on the host.
- Those stalls caused 80,000 requests for hedges in 30 s.
- The machines' default congestion control is BBR.

## Priority

What-if p50 / p90, about 300 jobs per cell, in one run at twice the arrival rates:

| Workers for batch work | Equal niceness | Executor at -10 | At -10 except in batch work |
| --- | --- | --- | --- |
| 4 | 45 / 72 | | 39 / 68 |
| 3 | | 39 / 72 | 35 / 60 |
| 2 | 40 / 71 | 36 / 61 | **31 / 56** |

The last was built. Raising the other nodes' niceness would need no privilege, but they could not return, and would starve beside other programs. The reserved workers rotate (`BatchLimiter`), because
with fewer core tokens the processes in the queue of a worker without one would never run beside an endless loop. The price: in separate runs, two workers completed 22% fewer
batch valuations than four, and the boost raised the tick p99 from 18 to 24 ms.

Each part removed by itself, in one run at 2.5 times the rates, p50 / p90. There were about 320 what-ifs and 75 desk VaRs per row, so only the former resolve 10%.

| | What-if | Desk VaR |
| --- | --- | --- |
| All parts | 38 / 70 | 75 / 176 |
| No boost before a batch worker takes the node's lock | 37 / 78 | 77 / 221 |
| Interactive work on an executor needs a core token | 40 / 92 | 91 / 192 |
| No `BatchLimiter` | 41 / 86 | 90 / 224 |
| No boost | 52 / 99 | 95 / 203 |
| None of the four | 56 / 103 | 105 / 210 |
| All parts, and an executor's workers never move to another CPU (kept) | 37 / 64 | 64 / 179 |

Pinning each worker to a CPU gained nothing (38 against 36, consecutive runs).

## Changes without a measurement of their own

- **Reno, and a receive buffer of 1 MB.** In the next run the slowest hop between executors fell from 305 to 108 ms and its p99 from 40 to 22, which may partly be the hosts. I also expected
  clients to receive faster than 30-50 MB/s, and they did not: they are bound by page faults. Unlike CUBIC, Reno is always available without privileges.
- **Cluster-wide service.** A batch that was bound by its caller had only 230-400 ms of service on each executor, as a Monte Carlo VaR has. Reports now carry the service of their
  subtree. Adding CPU time to results was rejected on paper: a map over 12 sub-books has no result until it ends. An executor learns the sum only from a later frame of tasks, so local service has a threshold too.
- **One definition of batch work.** The result backlog had its own, 50 ms, so a desk VaR on few shards was limited to 256 KB in transit.
- **Placement counts per account.** An entry also counted the batch tasks that it had placed: one job's tasks were split 197 to 8.
- **Captures** of up to 576 KB travel with the first frame. A larger one can wait 3.5 s for a silent earlier recipient. Commit 500afea fell back to the sender
  after 30 ms plus 50 ms per MB, and was reverted: on slow nodes every recipient fell back, and the sender of a 4 MB graph sent 7 copies to 8 nodes (limit 5). A fallback needs evidence that the source is silent, not only late.
- Sums are merged on boosted threads, large results are adopted in one frame, and batch work waits 200 ms for a silent node.

## Not built

Running a range of tasks in one process. A task costs 16-30 µs of overhead, so 500 are 10-15 of a desk VaR's 64 ms of CPU, spread over 8 machines. Stalls and clients were ten times that.

## Final runs

With shards of 20 MB and seeds 1 to 3, a desk VaR took 67 / 318, 65 / 229 and 60 / 213. The first two runs had the tracing build of 7f9a227 and continued into the faults. Three runs of the old code on the
same machines, 70 minutes earlier, with seed 1 and shards of 1 MB, gave 91 / 369, 84 / 303 and 96 / 325. So the median fell by 30%, and the gain in p99 is within what seeds and hosts cause. The slow link
gained nothing: 55 ms, against 50 on other machines.

Cutting off a machine was worse than before, at 1,363 against 510, in one run each. Jobs were slow only after the machine was declared down: workers of the surviving executors were then
off their CPUs for 70-160 ms at a time, and one job's tasks, which read a second dataset, were blocked for 640 ms. I did not establish whether the repair of 6 GB or the ending of epochs causes that.

## Slow first jobs

The first job of `worker_pool` in `bench/shapes` took 490-850 ms on 150 idle nodes, and later ones 22-49. That resembled the 500 ms of `kUnknownBlobTimeout`, which was a wrong guess.
The first `spawn` on a node blocks for one round trip to lease pids, and a loop over 150 nodes does so 150 times. In a new client, such a loop with an almost empty closure took 631 and 725 ms, and a second loop 1.3.

Tried, and not merged: once a node uses four leases, each blocked first spawn also requests leases from the following servers, until it holds four times as many as it uses. Requesting all of them
would open a channel between every pair of 1,000 nodes. In the simulator a loop over 30 servers then blocked 5 times. It was not timed on real machines.

The first job of `memoized_market` over 640 datasets took 2,496 ms when they had just been created, and 33 ms from the next client. That is 3.9 ms per dataset, which fits one round trip for each
`dataset-ref` of its sequential `map`; it was not traced.

## After a machine is declared down

A profile of 5 s, from about 3 s after the cut, with the jobs already ended: on each surviving machine one node's background threads used 1.0-1.3 of the 4 cores, at normal priority. They were decoding the datasets
for which the node had become a substitute holder. About half of that time was the kernel clearing new huge pages, and a fifth SHA-256. The ending of epochs was not among the top symbols. The machine
that was cut off used 1.6 cores in the same way, presumably for loads that it queued before it had lost its majority. Disk repair is limited to 50 MB/s, but these loads have no rate limit.
They are the likely cause of the stalls; no run without them confirms it.

Tried, and not merged: a limit of 40 MB/s per node on substitute loads that no task waits for. With it and the prefetch, 2,000 simulator seeds passed. Its effect on latency was not measured.

Unexplained: that cut coincided with the driver's `node-stats` calls to all nodes, from a client, and their result never arrived in 600 s, although the network healed after a minute. A new client
then got the statistics of all 150 nodes. The build was from commit 514a811 or slightly earlier, before several fixes of late failure reports. It was seen once, and not retried.

## What remains

The stops of 10 ms still occur in about a third of the periods on the machine that I examined. Ticks use about 1.3 of its 4 cores, in the nodes, the router and the tunnel, so cheaper ticks would help every job.
Nested tasks of 20 µs are still shared with the second holder, for two more hops; keeping them for one round trip first is untried. So is placement by a client that knows the holders.

## With the client's and the overload changes

Three calm runs of a minute each, as ranges in ms. The two rows are from different sets of machines and were not alternated, so it is not known whether
the later commits or the machines made it slower. The ticks, which no admission delays, are slower too.

| Build | What-if p50 / p99 | Desk VaR p50 / p99 | Monte Carlo p99 | Tick p99 |
| --- | --- | --- | --- | --- |
| Before 8761e04 | 28-30 / 80-101 | 60-67 / 213-318 | 399-958 | 23-24 |
| 4105278b | 33-45 / 110-166 | 75-91 / 258-387 | 293-466 | 30-36 |

The driver's wait for `node-stats` across a cut-off did not reproduce on nine local nodes: for a paused machine the call raised after 3.7 s.
