# Holding jobs at their first server

## Problem

A burst above capacity stopped almost all work, and the cluster did not recover while the ordinary load continued.

## Method

Four virtual machines of 4 cores with 19 nodes each, and 100-200 clients on two more of 8. `bench/main_job` ran every shape on shards of
0.5 MB, without ticks or batch jobs: 50-100 jobs/s, and 8-10 times that for 5 s. One answer in 97 was checked. Each row is one run.
Peak capacity was not measured separately; the best rate at which a backlog drained was about 230 jobs/s.

| Build, cumulative | Offered in the burst, jobs/s | Finished in it, jobs/s | What-if p50 in the second second after it |
| --- | --- | --- | --- |
| Before | 980 | 21 | No answer in 25 s |
| Cheap retries, and workers that do not sleep on the lock; 5 nodes per machine | 480 | 14 | Not recorded |
| `FlowLimiter` | 590 | 215 | 170 ms |
| With the pacer fix below, on a restarted cluster | 590 | 177 | 130-650 ms |
| The same on a later commit | 590 | 209 | 190-210 ms |

Counted in valuations, the three bursts finished 45, 65 and 94 million/s, and a backlog drained at about 110. The fourth row did not stay recovered: its desk p50 was seconds until the backlog had drained, 18 s after the burst. The cause was not
found. One guess is that saturation is sampled locally, so an entry with idle workers keeps admitting jobs for a slow executor.

## Causes

- Each resumption of a level retried up to 16 flows of 64 blocked attempts, and their cached candidates expired after 50 ms. That took
  about a quarter of an executor's samples. A flow now remembers its full windows, for up to a second.
- Idle workers and the parents of nested maps slept on the node's lock, so an executor of four threads used 1.2 cores.
- Fixing those two was not enough. With 20 executors of one thread, two thirds of the samples were in the event loop, mostly for the code, captures
  and attempts of new jobs. The scheduler cannot order that work, because it precedes the tasks.

## Options

| Option | Assessment |
| --- | --- |
| First in, first out in the scheduler | Not built. It does not reduce the cost of receiving jobs, and a what-if would wait behind a Monte Carlo job. |
| One window per executor for all accounts | Not built. Batch work would fill it, and by attained service each new job precedes the admitted ones. |
| Refusing jobs | Not built. A refusal is a failure to the user. |
| A limit on the accounts that an entry distributes | Built. Three per thread is an estimate by Little's law, and was not tuned. |

Oldest-first admission would delay every job until the backlog has drained, so most admissions take the newest.

The pacer now prefers a level's oldest flow. Its first version could fill a step without clearing `is_resumption_due`, which stopped a large map.

## Task floods

`routes_` and `attempts_` are ordered maps, which never rehash. With that, `measure_isolation.py --only task-flood` gave a p99 of 6.5-7.7 ms in three
runs, and 10.6 on one CPU; the target is 5. During the flood, the longest runs of samples are first touches of memory, at 4-6 ms each.

## Tickets that did not limit

On three machines of one core with three nodes each, a burst of five times the capacity finished 0.5 of 23 jobs/s, also with ranges, and the median latency after it was 15 s (`burst_collapses_job_completions`).
No CPU was wasted: every job advanced, and all ended with the backlog. The limiter had four leaks, which were closed together and not measured apart.

| Leak | Now |
| --- | --- |
| An account had one entry, which its next job replaced. With few accounts per entry nothing ever waited. | Under saturation each ticket counts. |
| Every ticket ended after 1 s, which is less than a job takes under overload. | One ticket per second ends by age. |
| Saturation was one sample of the entry's own unstarted tasks. Under overload they have all started, and wait in the run queues. | An average of samples of the run queues, here and in the executors' reports. |
| Three credits per thread, although executors may share cores. | Three per core, divided among a machine's executors. |

In three runs, 21-22 jobs/s then finished in the burst, against measured capacities of 18-25, and the median latency after it was 0.9-1.3 s.

`FlowLimiter`, `TaskPacer` and `TaskAdmission` were to become one queue. They remain three: the first two act on the placing node under its lock, and the third on an executor's workers without it.
With 150 entries the credits exceed the number of clients, so the spread layout still needs a limit at the executors. Nothing was measured on real machines.

## The backlog after a burst

On real machines, packed, what-ifs that arrived 5-10 s after a burst took up to 15 s ([second run](where-the-time-goes-2.md)). Taking the newest ticket was not enough. The backlog filled every credit, so the executors always had 96 jobs. Jobs that had waited
at their clients arrived as the newest. And a client's window at its entry was full of its own held jobs.

Now a ticket whose job has waited for a second, anywhere, is *overdue*. Those get a third of the credits, new tickets do not count them, and small maps have their own window at the entry.
8 machines under the full load, with bursts of 540 jobs/s for 10 s; two bursts per row. The last row ran on other machines, with shards of 4 MB instead of 20.

| Build | Finished in the burst, jobs/s | What-ifs that arrive 5-10 s after it, p50 / p90 / p99 in ms |
| --- | --- | --- |
| The window for small maps alone | 186; 243 | 284 / 2,799 / 11,220; 125 / 688 / 4,696 |
| Overdue tickets, first version; alternating with the above | 163; 148 | 8,288 / 18,640 / 23,384; 5,598 / 17,823 / 24,022 |
| Overdue tickets | 241; 264 | **77 / 195 / 311; 60 / 146 / 392** |

The first version admitted an overdue ticket whenever another user had two more admitted ones. With a user per client, that admitted the whole backlog at once.

The three classes are still three, and none could be deleted. `FlowLimiter` bounds jobs, without which the second row happens. `TaskPacer` bounds the attempts in transit, and `TaskAdmission` the processes and their memory, without the node's lock.
