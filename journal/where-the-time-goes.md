# Where the time goes

A [second run](where-the-time-goes-2.md) measured b384254c, and this code again on faster machines.

## The question

At full size, which phase of a desk VaR takes the time, in each layout, and what breaks first beyond that load? One host cannot
answer it: it has no real round trips, separate kernels or packet loss, and too few cores for 150 machines.
The smallest clusters that can are the two layouts themselves.

## The answer, at cbcf1865

A desk VaR could take 2 ms (p50) and 6 ms (p99). Under the full load its p99 is **134 s packed and 42 s spread**. With 100 clients per machine
instead of 25, 8% of the spread layout's desk VaRs fail. The causes, largest first:

1. **Reads of an assigned setting.** They are round trips to the client. Without them the p99 is 8.9 s packed and 4.8 s spread, over 78 s with a burst.
2. **Overload.** The load's own burst of 60 jobs/s exceeds the packed capacity of 55, and overload lowers the throughput. Outside the burst the p99 is 0.6 and 0.9 s.
3. **Coordination.** With no other load the median is still 65 and 99 ms, on machines that are three quarters idle. Executors spend a third of it waiting for
   their tasks, a third inside blocks that should take a tenth as long, and a fifth waiting for each other. The valuations are 3%.

Disks and bandwidth limit nothing. No answer was wrong, of 31,911 checked, and no tick was doubled or reordered in the runs whose tick reports arrived.

## Method

`bench/main_job/machine.py --fleet --tick-order shuffled --phases 0.5` ran on every machine, and `breakdown.py` made the tables. The size is the full one: 150 nodes, 400 clients,
1,200 shards of 20 MB, 2 million positions with 600,000 ticks/s, two batch jobs and the background loads. Runs last 1 to 4 minutes instead of 10.

| Column | Servers | Load | Seconds |
| --- | --- | --- | --- |
| P all | Packed: 8 machines of 4 cores | Everything, with a burst | 108 |
| S all | Spread: 150 machines of 2 cores | The same | 106 |
| S all, 16 | Spread | The same, with the clients on 16 machines of 4 cores. All other columns have 4. | 60 |
| P, S no setting | Each | `--input constant dataset parameter`, before the burst | 45 |
| P, S alone | Each | Those jobs, without ticks, batch jobs or background loads | 40 |

**Each column is one run**, so with 140 to 500 desk VaRs a p99 is one of the slowest two to five. The machines are virtual (AMD EPYC, no AVX-512), their speeds differ by a factor of 2, and the host
took up to 60% of some. Their network is a user-space tunnel, which uses 13-16% of a packed machine and 30% of a spread one. Real hardware would be faster. Times are p50 / p99 in ms.

**The limit** of a job is one round trip (1.5-1.9 ms, measured), plus its valuations at the measured speed of a warm block (8-13 ns) on all cores of the machines that can hold its shards, plus its results
at an assumed 10 Gbit/s. It ignores the other load, and the time in which the job's own code builds its book.

**Timestamps** are taken by the job's Scheme code and return with its results, since a message would be an effect and change the protocol. Half of the jobs are traced. Their desk p50 was 148 against 152
untraced (P no setting) and 109 against 91 in the worst case (S alone). Clocks were up to tens of ms apart and drifted by up to 32 ms in a run, so each driver measures every server's offset before and after.
In the four right-hand columns none of 1,748 traces has a block outside its job. In "S all" three drivers lost the second measurement, so its times are uncertain by up to about 10 ms.

## Latency against the limit

|  | P all | S all | S all, 16 | P no setting | S no setting | P alone | S alone |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Desk VaR** | 4,176 / 133,976 | 1,034 / failed | 347 / 41,580 | 151 / 609 | 292 / 889 | 65 / 319 | 99 / 423 |
| Its limit | 2.4 / 6.0 | 2.3 / 6.8 | 2.1 / 7.5 | 2.0 / 4.6 | 2.0 / 6.3 | 1.9 / 6.2 | 2.3 / 6.6 |
| Desk VaRs; failed | 497; 0 | 489; 39 | 248; 0 | 161; 0 | 161; 0 | 141; 0 | 141; 0 |
| With a setting | 17,607 / 160,622 | 6,929 / failed | 1,271 / 43,516 | - | - | - | - |
| Without | 2,648 / 47,001 | 841 / 4,647 | 298 / 2,230 | 151 / 609 | 292 / 889 | 65 / 319 | 99 / 423 |
| Without, compact | 1,985 / 47,609 | 723 / 4,608 | 283 / 2,230 | 169 / 609 | 251 / 830 | 63 / 319 | 96 / 423 |
| Executors per desk VaR | 7.0 / 8.0 | 23 / 150 | 16 / 150 | 7.0 / 8.0 | 20 / 150 | 7.0 / 8.0 | 16 / 150 |
| What-if | 593 / 118,299 | 424 / failed | 156 / 29,727 | 63 / 266 | 108 / 493 | 31 / 103 | 49 / 145 |
| Its limit | 2.0 / 2.5 | 1.8 / 2.4 | 1.6 / 2.1 | 1.6 / 2.2 | 1.6 / 2.2 | 1.6 / 2.1 | 1.6 / 2.1 |
| Monte Carlo | 14,744 / failed | 1,256 / failed | 433 / failed | 297 / 710 | 382 / 1,166 | 102 / 285 | 135 / 377 |
| Its limit | 7.1 / 36 | 6.1 / 62 | 7.9 / 51 | 6.8 / 27 | 5.4 / 53 | 6.3 / 15 | 7.9 / 41 |

| Other classes | P all | S all, 16 | P no setting | S no setting |
| --- | --- | --- | --- | --- |
| Tick, with the burst | 16 / 2,274 | 7 / 116 | 10 / 78 | 7 / 148 |
| Batch, in the whole run | 3 to 208 s | 0.6 to 33 s; 3 of 21 failed | 2 to 126 s | 0.7 to 51 s; 33 of 66 failed |

A batch's limit is about 0.3 s packed and 30 ms spread.

## Phases of a desk VaR

When half, 90% and the last of a job's executors had started their first block and finished their last one. With 8 executors, 90% is the last. Failed jobs have no trace.

| Since arrival | P all | S all | S all, 16 | P no setting | S no setting | P alone | S alone |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Request read | 2.5 / 11 | 9.0 / 147 | 2.7 / 8.4 | 2.2 / 14 | 2.5 / 15 | 2.3 / 25 | 2.2 / 50 |
| Launched | 4.9 / 28 | 23 / 562 | 4.1 / 18 | 4.4 / 21 | 5.0 / 17 | 4.1 / 34 | 4.0 / 51 |
| Started: first | 59 / 1,239 | 239 / 1,294 | 40 / 343 | 27 / 371 | 43 / 292 | 18 / 117 | 25 / 139 |
| Started: half | 79 / 1,675 | 308 / 1,441 | 61 / 446 | 33 / 426 | 64 / 562 | 22 / 122 | 30 / 159 |
| Started: 90% | 316 / 21,872 | 413 / 1,698 | 103 / 499 | 54 / 479 | 108 / 683 | 27 / 206 | 39 / 182 |
| Started: last | 316 / 21,872 | 527 / 2,450 | 158 / 1,110 | 54 / 479 | 172 / 1,395 | 27 / 206 | 45 / 210 |
| Finished: half | 423 / 63,541 | 444 / 41,554 | 132 / 13,368 | 80 / 478 | 110 / 662 | 46 / 257 | 68 / 184 |
| Finished: 90% | 3,917 / 133,730 | 589 / 55,719 | 218 / 23,307 | 124 / 923 | 172 / 829 | 58 / 579 | 84 / 326 |
| Finished: last | 3,917 / 133,730 | 751 / 96,999 | 316 / 33,305 | 124 / 923 | 226 / 1,495 | 58 / 579 | 98 / 326 |
| Returned | 4,127 / 133,976 | 919 / 97,042 | 340 / 33,311 | 145 / 963 | 282 / 1,574 | 64 / 612 | 106 / 348 |
| Reduced | 4,128 / 133,976 | 957 / 97,047 | 345 / 33,312 | 147 / 964 | 284 / 1,576 | 65 / 613 | 108 / 349 |

The client reads the request, launches (builds the book and the blocks), and at the end reduces. Scheme code cannot see inside a map, so dispatch includes encoding and the nested
maps' hops, and return includes decoding and is known only for the last result. The next table follows the executor that finished last.

| Duration | P all | S all | S all, 16 | P no setting | S no setting | P alone | S alone |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Read | 2.5 / 11 | 9.0 / 147 | 2.7 / 8.4 | 2.2 / 14 | 2.5 / 15 | 2.3 / 25 | 2.2 / 50 |
| Launch | 1.7 / 19 | 9.1 / 544 | 1.2 / 9.9 | 1.9 / 9.0 | 2.1 / 11 | 1.5 / 22 | 1.4 / 13 |
| Dispatch | 186 / 17,067 | 372 / 2,438 | 108 / 873 | 40 / 454 | 100 / 1,387 | 18 / 171 | 29 / 188 |
| Execution | 2,661 / 129,689 | 231 / 95,717 | 140 / 33,190 | 78 / 807 | 99 / 720 | 26 / 519 | 58 / 169 |
| Return | 22 / 878 | 74 / 1,426 | 17 / 167 | 10 / 80 | 20 / 304 | 5.0 / 43 | 6.6 / 38 |
| Reduce | 0.7 / 26 | 1.4 / 122 | 0.7 / 11 | 0.8 / 30 | 0.9 / 7.4 | 0.7 / 17 | 0.7 / 37 |

A batch on 150 machines (S no setting, 4 traces): half of the executors finish at 2.3 s, 90% at 3.4 s and the last at 4.6 s. A quarter of the time is tail.

## Computing, sending, disk and waiting

Shares of an executor's time from the job's arrival until 90% of the executors had finished. "Rest of the blocks" is wall time inside the job's own code beyond the
valuations at full speed: setting reads, code that is not yet compiled or vectorized, and waits for a core.

| A desk VaR's executors | P all | S all | S all, 16 | P no setting | S no setting | P alone | S alone |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Waiting for the client | 0% | 2% | 0% | 3% | 2% | 9% | 6% |
| Waiting for dispatch | 5% | 12% | 6% | 28% | 41% | 32% | 38% |
| Valuations at full speed | 0% | 0% | 0% | 1% | 0% | 3% | 3% |
| Rest of the blocks | 38% | 63% | 57% | 34% | 19% | 35% | 31% |
| Between blocks | 3% | 1% | 0% | 3% | 7% | 2% | 2% |
| Waiting for the others | 54% | 22% | 35% | 30% | 30% | 19% | 21% |

In "P alone" the blocks of the median desk VaR add up to 384 ms of wall time, for 7 ms of valuations, with almost no run-queue wait. Blocks overlap, so that is not CPU time.
Profiling and compilation on each executor are suspected, but a job after a structural redefinition was no slower (p50 59 against 63), and the cause is not established.

The machines over the same intervals, from `/proc`. Percentages are of all cores; the first six add up to 100.

| Mean machine | P all | S all | S all, 16 | P no setting | S no setting | P alone | S alone |
| --- | --- | --- | --- | --- | --- | --- | --- |
| User, % | 42 | 21 | 23 | 40 | 22 | 9 | 6 |
| Kernel, % | 28 | 34 | 34 | 26 | 34 | 10 | 12 |
| Interrupts, % | 3 | 7 | 7 | 3 | 7 | 2 | 3 |
| Disk wait, % | 0.1 | 0.1 | 0.1 | 0.0 | 0.1 | 0.1 | 0.2 |
| Stolen, % | 12 | 10 | 10 | 6 | 11 | 2 | 5 |
| Idle, % | 15 | 28 | 25 | 25 | 26 | 77 | 74 |
| Stolen on the worst, % | 47 | 60 | 46 | 18 | 43 | 6 | 41 |
| In Alate's nodes, % | 47 | 24 | 26 | 45 | 25 | 9 | 6 |
| In its router, % | 7 | 0 | 0 | 7 | 0 | 3 | 0 |
| Its threads' run-queue wait, % | 355 | 44 | 48 | 209 | 44 | 4 | 4 |
| Sent, MB/s | 46 | 11 | 9 | 50 | 9 | 7 | 2 |
| Segments sent/s | 27,782 | 23,918 | 24,210 | 24,792 | 25,024 | 7,201 | 6,399 |
| Clients' machine: idle, % | 53 | 17 | 65 | 76 | 66 | 65 | 74 |
| Clients' run-queue wait, % | 40 | 469 | 8 | 2 | 14 | 5 | 4 |

From 15 s of `perf` on 2 to 8 servers, classified by symbol, in percent of the machine:

| | P all | S all | P no setting | S no setting |
| --- | --- | --- | --- | --- |
| Computing: compiled Scheme code and its math | 8 | 7 | 4 | 6 |
| The rest of Alate: tasks, messages, TLS, the interpreter, collection | 33 | 14 | 30 | 14 |
| malloc and free | 4 | 1 | 2 | 1 |
| The kernel for Alate: sockets, scheduling, page faults | 18 | 13 | 16 | 11 |
| Sending: the tunnel, and other processes | 17 | 31 | 14 | 31 |
| Idle | 21 | 34 | 36 | 37 |

The profile is flat. Its largest symbol on packed servers is `SerialLeases::find_unspawned_lease`, a tree lookup, at 2-3% of the machine.

## Why the last were last

The largest part of the last executor's lag behind the job's median executor. "Slower work" is more wall time per valuation.

| Desk VaR | P all | S all | S all, 16 | P no setting | S no setting | P alone | S alone |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Late start | 21% | 36% | 34% | 18% | 44% | 13% | 28% |
| More work | 5% | 7% | 8% | 13% | 3% | 13% | 4% |
| Slower work | 73% | 57% | 58% | 69% | 54% | 74% | 69% |
| Most often last | m5 46%, m4 25%, m1 17% | m39 9%, m111 8%, m120 6% | m30 15%, m94 8%, m111 6% | m6 34%, m1 17%, m2 12% | m30 17%, m0 6%, m21 4% | m4 26%, m5 15%, m3 13% | m30 6%, m23 6%, m56 4% |

- **More work is rarely the cause.** In "P no setting", m6 and m1 were last in 49% of all jobs with 25% of the valuations. The host took 16-18% of them and 1-4% of the others,
  and their run-queue wait was the highest. A job is not moved off a slow machine, although every shard has a second holder.
- **Spread, late starts are nearly half.** The first block starts at 43 ms and the last executor at 172.
- **In overload, a few machines set the tail.** At 200 jobs/s, two of 150 were last in 39% of the jobs, and were 7-10% idle against a mean of 20%. They took part in 343 and 375 traced jobs, so they probably hold popular shards.

## Faults

One machine at a time. Desk VaR, by the time of arrival; the target p99 is 200.

| | P all | S all | P no setting | S no setting |
| --- | --- | --- | --- | --- |
| Calm, as above | 4,176 / 133,976 | 1,034 / failed | 151 / 609 | 292 / 889 |
| Burst of 60 jobs/s for 10 s | | | 2,579 / 9,871 | 437 / 5,194 |
| 3% of its packets lost, 25 s | | | 127 / 459 | 272 / 1,729 |
| **Cut off, 60 s** | 1,999 / 67,940 | 14,607 / failed | 140 / 1,227 | 334 / 1,225 |
| The 15-22 s after it returns | 1,085 / 28,816 | 53,299 / failed | 133 / 737 | **24,888 / failed** |
| Paused, 20 s | | | 162 / 1,655 | 7,862 / 34,520, still in that backlog |
| The 10 s after it resumes | | | 218 / 1,979 | |

## What breaks first

| Load | Result |
| --- | --- |
| Packed, jobs alone, 200 jobs/s for 10 s | 100 jobs/s finish, then 60-80, with 29% of the CPU idle. That is about 200 ms of the nodes' CPU per job, for 4 ms of valuations. |
| Packed, no setting, 60 jobs/s and then 180 for 10 s | 55 jobs/s finish, then **8-20 for 40 s**, with 17% idle. 1,456 of 3,896 jobs had no answer 25 s after the load. Tick p99 37 s. |
| Spread, jobs alone, 200 jobs/s for 10 s | 135-180 jobs/s finish, on nine times the cores. Desk p99 16 s. |
| Spread, no setting, 200 jobs/s for 10 s, 16 client machines | 90-120 jobs/s finish. **With no fault, 1,057 ticks were lost** and three background rounds raised node-down. No server logged `node_down`, so single channels probably timed out. |
| Spread, storing the shards from 150 nodes, 30 s after the start | A `dataset-put!` failed: "the catalog has no quorum or is overloaded". The second attempt stored the rest. |
| Spread, calm | **Up to half of all batch jobs fail** in `job-submit`, `job-result` or `job-drop!`, with the same error or "the catalog is unavailable". The first voter's machine was under 1% idle. Its node's main thread used a quarter of it, led by `VoterPlanner::sort_by_preference`. |
| Spread, 100 clients per machine, with settings or when a machine returns | The clients' machines saturate, at over 80,000 segments/s, and do not recover for 20 s or until the load ends. Jobs fail with "no server is reachable" and "lost too often", although the servers are a quarter idle. |

The last row needs crowded client machines: with 25 clients on each, a machine's return after 20 s had no effect (248 / 1,123), and jobs with settings did not saturate them. Each client
connects to all 150 servers. One client machine opened about 200,000 more connections than its clients' starts explain, so starved clients probably time out, reconnect, and starve each other further.

## Wrong guesses, and what is missing

- I expected the failure minute to be the hard part. The cut costs 1.2 s at p99, and packet loss little; the load's own burst costs 10 s.
- I first blamed the servers for the stall after a machine's return. Their counters were flat, and those of the clients' machines were not.
- The first sum of traces kept spans as a set, and lost blocks with equal timestamps. The test now checks that the spans cover every valuation.
- The first driver lost a whole run if the servers did not answer at its end, and killed overloaded clients one at a time, which took minutes.
- Not measured: a run of 10 minutes, repeats, and `--headroom`. Later runs reused servers whose earlier clients had been killed.
