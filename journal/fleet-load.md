# The fleet load on real machines

All runs: `bench/main_job/run.py --fleet` against 150 nodes on 8 virtual machines of 4 cores, with the
clients on a ninth of 8 cores. An empty task takes 3.4 ms from a client on the idle cluster, with
spikes to 20 ms. The same 62,500 valuations take 3.0 ms of CPU on some machines and 6.2 ms on others.
Most experiments are single runs of 13 to 20 s with 50 to 110 desk jobs, so their p99 is close to a
maximum, and two runs of one build differed by 15% in p50. Times are in ms.

## Where the wait goes

| Load (1 MB shards) | What-if p50 | Desk p50 | Desk p99 |
| --- | --- | --- | --- |
| Jobs only | 15 | 27 | 55 |
| With 600,000 ticks/s | 23 | 43 | 84 |
| With ticks and two batch jobs | 25 | 58 | 104 |

A mean desk VaR is 75 ms of CPU, and ticks and the network leave about 19 cores, so the roofline is one
round trip plus 4 ms. A probe read `/proc/thread-self/schedstat` around one slice: 4.6 ms of CPU, but
4.4 ms (p50) to 24 ms (p99) in the OS run queue, while `vmstat` showed up to 40% idle. A job waits for
the slowest of 16 slices.

## Sharing a machine's cores

| Change | Run-queue wait of a slice, p50 / p90 | Server cores busy | Kept |
| --- | --- | --- | --- |
| Core tokens alone (2 runs) | 4.4-6.4 / 14-18 | 20.1-22.4 | |
| A holder moves to a CPU with no other holder (3 runs) | 2.6-3.8 / 9-12 | 23.0-23.1 | yes |
| Batch work in `SCHED_IDLE`, without the move | 2.6 / 9.5 | 22.4 | yes |
| Both (2 runs) | 2.0-2.7 / 5.8-8.5 | 22.4-23.4 | yes |

What did not work:

- EEVDF slices of 0.5 ms for interactive and 10 ms for batch workers, which need no privilege. Desk p50
  was 72 with them and 59 without.
- Six tokens on four cores, with `SCHED_IDLE`: desk p50 65 against 52. Two tokens: no gain (47 against
  48), and 15.7 cores busy against 21.4. That showed that the wait came from where the kernel put the
  threads, not from their number.

Two smaller changes have no measured gain of their own and rest on reasoning. An account that often
runs out of work does not wait for a token, because on one node the tick feed uses as much CPU as a batch
job. (It was meant to fix a tick p99 of over 1 s in local runs, and did not. That stall disappeared on
the real machines.) An account is not charged while the OS has preempted its worker.

`SCHED_IDLE` first made `bench/local/fairness.scm` on 19 nodes worse. The worker that took a token also
took the former holder's CPU, so that holder could not run to notice, and its node stalled until the
watchdog stepped in. The taker now lets it run for 120 µs. In three alternating runs on 4 cores of the
shared machine, p99 fell from 18.9-20.4 to 8.1-8.4, and p50 from 1.6-2.0 to 0.95.

With 150 nodes on 8 local cores, a batch job uses so little of each node that it outranked a Monte Carlo
job, which took 5.7 s. The nodes of a machine now share a leaky bucket per account. A fixed surcharge above
a threshold gave 2.2 s, and adding the bucket's level gave 4.4 s at twice the machine load, so that case
is not solved: with 75 nodes on 4 cores, a batch job probably needs seconds to build up a backlog on each.
The level was kept because the p99 of `fairness.scm` fell further, to 6.2 and then 3.6. All are single runs.

## Full-size shards

With 20 MB shards desk p50 went to 228 and p99 to 943. The first guess was the background load, which had
been switched on in the same run, but each part alone was as bad. The profile showed page clearing and
`relocate_objects`: a slice spawns processes that capture its shard, a send gave them a *mutable* copy,
and so each holder built a second instance of the shard. A spawned thunk now shares a dataset read-only.
Desk p50 fell from 146-186 to 43-47.

## How a job fans out

| `--fan-out` | What-if p50 | Desk p50 / p99 |
| --- | --- | --- |
| `spawn`: a task per shard, which spawns local processes and sums their vectors | 25 | 46 / 80 |
| `flat`: the client sends all 500 tasks | 36 | 68 / 145 |
| `nested`: the task per shard calls `dataset-map` again | 51 | 79 / 189 |

On one machine the three were within 30% of each other. Between machines, `flat` and `nested` also send
each batch task's 4 KB result over the network. `spawn` is the default.

## The failure minute

Hedging covered the first 3.5 s from the start. Both problems were in the repair.

- The machine that was cut off saw every other holder as lost, copied its 6 GB to its own nodes, and two of
  them were killed for lack of memory. A holder now adds a copy only while it reaches a majority, and surplus
  copies are removed after the partition.
- The other machines replaced 6 GB within about 8 s. First-touch page faults are very slow in these virtual
  machines, nodes stalled for seconds, two were wrongly reported down, and one batch job failed. Desk p99 was
  2,731 and 2,490 in two runs. At 20 MB/s per machine it was 273 and no job failed. The price is that a shard
  has one holder for about a minute instead of 8 s. A fault run then lost datasets when four nodes, one node and
  a machine failed within 30 s, so the pace now depends on how many nodes have failed: the copies of one lost node
  start within a second. Two whole machines within a minute still lose data.

## The directory round trip

With 400 clients and 1,200 shards nearly every job uses a shard that is new to its client. An empty map
over 16 new shards took 13.4-14.8 ms under load, and 9.0-11.1 ms over known ones. A client now fetches all
locations once after its third lookup, on clusters of up to 256 servers. Placing holders by hashing the
name would avoid the lookup at any size, but spreads a few datasets unevenly; it was not built.

## The long runs

| Run | Desk p50 / p99 | Desk p99 in the failure | What-if p50 / p99 | Tick p99 |
| --- | --- | --- | --- | --- |
| 160 s, before the prefetch and the last token changes; no burst while calm | 48 / 117 | 273 | 25 / 58 | 36 |
| 600 s, with them | 46 / 170 | 392 | 21 / 116 | 148 |

The short runs hid a problem. The first round of the large graph, one node after another, takes about
two minutes, so no short run reached the second. In the long run the tail grew from about 125 s on.
From the second round, each holder receives the graph while it still has the previous one, so its node
builds a second instance, without yielding and from new pages. That is inferred from the timing and
from the same effect with shards above; it was not profiled. It is also unexplained why hedging did not
cap those jobs near 100 ms. 

On one machine, the collector freed the unused instance between rounds, so every second send rebuilt it, in
16 to 190 ms. A node now keeps that instance for 60 s. In three alternating runs, every send after the second then
took 0.1 to 2.7 ms. The first build still does not yield.

That did not fix the desk tail. A 280 s run with the change and no failure gave desk 43 / 207, what-if 22 / 137,
Monte Carlo p99 432, tick p99 46 and 10.0 million valuations per core-second. The graph rounds kept their schedule (28,
against 26 in 600 s). No desk VaR took over 95 until 160 s; from then on most 9 s intervals had a job of 100 to 500,
small jobs included. Jobs stalled much more than ticks did, and hedging did not help, so the next suspect was the
clients' machine.

## Finding the stalls

Two changes of method ended the guessing. A temporary trace recorded each attempt at the client, the router and the server, with
the clocks aligned by the least delay in each direction. And a word in shared memory switched the variants every 4 s within one
run, so that all of them saw the same machines and the same noise. Separate runs had differed by more than most of the effects.

Sorted by time, nearly every attempt over 30 ms was late on its way *back*, and they came exactly 15 s apart. Each server sent an
empty frame every 15 s to each node that had pinned code on it, and all servers had started together. The number of such pairs
grows toward 60,000 as clients reach more servers, which is why the stalls began after minutes. Each frame is a packet of its
own to the clients' machine, where results waited behind them for up to 220 ms. A server now probes a peer with under 1 MiB
pinned once in 5 minutes, each at its own phase. Wrong guesses: the large graph, the release of idle code, page reclaim and
BBR's pacing. The connections' pacing rates were 245 Mbit/s or more.

The growth of memory was the large graph. Its holders keep one receipt while they get the next, so each node needs two instances,
15 GB in all. Samples every minute are flat from 180 s on.

The trace also showed a p99 of about 16 ms in every stage, the network included. A real-time thread on each CPU overslept by 9 to
20 ms in every second in which batch work left no idle time, and steal time rose from 1% to 7%. That is how a host enforces a quota that
covers the virtual machine's own I/O threads too, although the host could not be inspected.

## Variants, first round

1 MB shards, no large graph, 24 s per variant, so about 380 what-ifs and 90 desk VaRs each. The probes were not yet fixed. Job
times are at the client's dispatcher, about 2 ms less than the driver sees.

| Variant | What-if p50 / p90 | Desk p50 / p90 | Tick p99 | Kept |
| --- | --- | --- | --- | --- |
| Unchanged | 17.0 / 33.6 | 41 / 64 | 122 | |
| Batch stops for 6 of every 16 ms | 14.1 / 24.6 | 33 / 52 | 30 | no |
| A: batch stops for 3 of every 16 ms | 14.1 / 26.4 | 36 / 56 | 134 | no |
| B: A, and a node orders accounts as tokens do | 14.8 / 26.0 | 36 / 51 | 15 | the order |
| C: B, and the router in `SCHED_FIFO` | 15.8 / 31.1 | 40 / 63 | 17 | no |
| D: C, and a worker's nice value rises with its account's usage | 15.8 / 28.4 | 39 / 58 | 17 | no |
| D, with two attempts per task of a small map, and earlier hedges | 11.4 / 18.8 | 32 / 50 | 17 | two attempts |

Ticks had waited because their account has more recent usage than a Monte Carlo slice, and so lost to it for its whole 100 ms.
Favoring every account that often runs out of work would let back-to-back 10 ms tasks starve a steady one, so the credit
ends at a quarter of a core. A what-if is over before a straggler can be seen, so its tasks start on both holders. That costs
under 0.1 core in the whole cluster.

## Variants, second round

With those changes, and with task packets exempt from the router's batching (router.md). 32 s per variant.

| Variant | What-if p50 / p99 | Desk p50 / p90 | Tick p99 | User CPU of 400% | Kept |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 7.3 / 22.4 | 29 / 47 | 21.0 | 291 | |
| Batch pauses while interactive work runs | 6.8 / 16.8 | 19 / 32 | 16.5 | 281 | yes |
| That, and for 3 of every 16 ms | 6.6 / 15.8 | 19 / 31 | 14.9 | 228 | no |
| E: batch stops for 5 of every 16 ms | 6.9 / 15.8 | 20 / 29 | 14.9 | 190 | no |
| E, and a woken worker leaves the CPU of interactive work | 7.1 / 17.2 | 20 / 31 | 16.5 | 196 | no |
| E, and nice -10 for the first 12 ms of usage | 6.6 / 17.3 | 21 / 33 | 15.7 | 195 | no |
| E, and hedges at 9/8 of the median instead of 3/2 | 6.7 / 13.8 | 21 / 30 | 14.9 | 195 | no |

I had planned a controller that sets the duty cycle from the steal time. The pause gives nearly the same latency for 3% of the CPU
instead of 35%, and needs no measurement, so the controller was not built.

With 20 MB shards and the large graph, the pause gained less (desk p50 40 to 35, tick p99 23 to 20), and removing its limit of a third
of the time gained nothing. Desk p50 is about 8 ms higher with 20 MB shards than with 1 MB, with or without the graph, and I did not
find why. Over half of the last slices of a job ran on two of the eight machines. Steal time was still 4%, so a third round, with the full
load and 50 s per variant, added short pauses after the requested ones:

| Variant | What-if p50 / p90 | Desk p50 / p90 | Tick p99 | User CPU | Steal | Kept |
| --- | --- | --- | --- | --- | --- | --- |
| Requested pauses only | 8.1 / 12.6 | 26 / 43 | 18.2 | 248 | 14 | |
| And 1 of every 28 ms | 7.8 / 12.2 | 23 / 40 | 16.5 | 240 | 9 | yes |
| And 1 of every 16 ms | 8.3 / 13.2 | 27 / 40 | 16.5 | 240 | 7 | no |
| 1 of 28, without `SCHED_IDLE`, as for an unprivileged user | 8.7 / 14.5 | 28 / 44 | 18.2 | 252 | 9 | |

Two further changes rest on reasoning. A caller's hint can name a node that gave its copy up after a partition healed; that node now
refuses the task instead of fetching 20 MB. And the refresh of a hint waits 100 ms, so that it does not compete with its own map.

## Whole runs

The full load on the same nine machines, in order. The build changed between rows, and the runs with variants mix them. p50 / p99.

| Run | What-if | Desk | Desk p99 in the failure | Tick p99 |
| --- | --- | --- | --- | --- |
| 260 s, before these changes (4a06598) | 20 / 57 | 44 / 104 | | 79 |
| 420 s, with the batch pause | 11 / 30 | 34 / 73 | 171 | 21 |
| 200 s of variants | 12 / 34 | 37 / 75 | | 16-23 |
| 200 s, with the graph from 55 s on | 10 / 26 | 30 / 62 | | 19 |
| 200 s of the third round | 11 / 27 | 29 / 64 | | 17-18 |
| 600 s at d2deac7, a machine paused | 8.7 / 19 | 21 / 49 | 80 | 16 |
| 600 s at 109281e, a machine cut off | 8.3 / 18 | 22 / 51 | 67 | 15 |

The last two rows have the short pauses, and a fix in the router, which often had not batched the ticks at all (remote-messaging.md).
The 8 ms that I had blamed on the size of the shards disappeared with them, so that fault is the likelier cause. In the last run the
partition healed 2.5 s after the failure phase had ended, so the heal counts as calm.

From the second row on, the benchmark paces the sends of the graph evenly, instead of making 150 in a row every 10 s.

In short runs the what-if p99 is set by the first 40 s. A client's first job looks up its datasets, compiles library procedures and ships
all its code, and its prefetch then asks every server.

On one machine of 32 cores, with the clients on the servers' cores, 4a06598 and a8207b1 alternated for 100 s each. The sixth run was not made.

| Run | What-if p99 | Desk p50 / p99 | Tick p99 | Batch jobs | Million valuations per core-second | Wait for the host, CPU-seconds |
| --- | --- | --- | --- | --- | --- | --- |
| Old | 48 | 33 / 90 | 30 | 24 | 9.3 | 228 |
| New | 74 | 56 / 169 | 46 | 14 | 7.2 | 2,332 |
| Old | 69 | 46 / 110 | 53 | 21 | 8.8 | 1,006 |
| New | 32 | 28 / 58 | 21 | 18 | 8.3 | 723 |
| Old | 42 | 33 / 73 | 26 | 24 | 9.1 | 525 |

The host's noise hides the latency, but batch work is slower there in both new runs, by a fifth in the quieter one. The pauses are the likely
cause, but I did not test that. On the eight machines, valuations per core-second rose from 9.2 to 10.1-10.4
million, at the same 21 busy cores.
