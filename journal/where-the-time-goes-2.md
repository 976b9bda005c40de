# Where the time goes, second run

## The question

Since [the first run](where-the-time-goes.md), tasks run in ranges on few executors, settings are read speculatively, heartbeats have their own path, and the catalog's supervisors send less.
On one host the desk VaR's p99 fell from 5 s to 94-159 ms. Does that hold at full size, in calm, in the failure minute and in overload? Do batch jobs still fail for the catalog on 150 machines,
and are ticks still lost in a burst? One host has no real round trips or separate kernels, and too few cores. The smallest clusters that can answer are the two layouts themselves.

## The answer, at b384254c

Desk VaR under the full load, p50 / p99 in ms. The targets for p99 are 100 in calm and 200 in the failure minute, and **all four are missed**.

| | Packed | Spread |
| --- | --- | --- |
| Calm, with the load's burst; two runs | 64 / 267 and 59 / 280 | 109 / 501 and 112 / 804 |
| One machine cut off for 60 s; two runs | 59 / 514 and 61 / 328 | 103 / 409 and 105 / 747 |
| Calm, with the old code (cbcf1865) on the same machines | 288 / 24,103 | 144 / 23,266 |
| The hardware's limit | 1.5 / 5 | 1.3 / 5 |
| Jobs/s at which a backlog begins (first run: 55 and 90-120, on slower machines) | About 200 | Between 200 and 300 |

None of 81,625 jobs failed or was wrong, and no tick was doubled or reordered. No batch job failed for the catalog. Ticks were lost without an injected fault once: 49, at 15 times the load.

Most of the gain at p99 is the cached settings. For jobs without a setting, the packed layout went from 156 / 5,176 to 62 / 267, and **the spread layout hardly changed**: 119 / 752 before, 101 / 490 and 103 / 701 now.

## Method

As in the first run, at the full size; the procedure is in [full-size-runbook.md](full-size-runbook.md). P is packed (8 machines of 4 cores, clients on 4 more), and S is spread (150 of 2 cores, clients on 16 of 4).

| Column | Code and load | Seconds |
| --- | --- | --- |
| old | cbcf1865, with everything on and the seed of run 1. It ran last, on fresh servers. | 60 |
| 1, 2 | b384254c with everything on, before the first fault. Two seeds. | 106, 58 |
| alone | b384254c, without ticks, batch jobs or background loads | 40 |

**Compare with the "old" columns, not with the first run.** These machines have AVX-512 and are faster: a warm valuation takes 4 ns instead of 8-13, and a round trip 1.0-1.5 ms instead of 1.5-1.9.
The old code's median is 288 ms packed here, and was 4,176 there. The benchmark has also changed: every shape with a setting now reads it once per scenario.

The machines are virtual, and the host took up to 60% of some for a whole run. Their network is a user-space tunnel, which uses 10% of a packed machine and 20-32% of a spread one. With 130 to 460 desk VaRs in a column, a p99 is
one of the slowest two to five. Old and new did not alternate, and the old code ran once. Times are p50 / p99 in ms.

**The limit** is one round trip, plus the job's valuations at the speed of a warm block on all cores of the machines that can hold its shards, plus its results at an assumed 10 Gbit/s.
It ignores the other load. To measure what that and the tunnel cost, a separate process on each server sent a UDP echo to a random server four times a second.

| Round trip of that echo, runs 1 and 2 | Packed | Spread |
| --- | --- | --- |
| Jobs alone | 2 / 35 | 2 / 14 |
| Full load | 2 / 28 | 3 / 85 |
| Full load, the slowest of one echo to each executor of a desk VaR | 5 / 40 | **25 / 489** |

The last row takes, for each traced job, the next echo to each of its executors. It overstates the tail somewhat, since each echo has another sender that may stall too, and it includes waits for cores that Alate occupies.

## Latency against the limit

|  | P old | P 1 | P 2 | P alone | S old | S 1 | S 2 | S alone |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Desk VaR** | 288 / 24,103 | 64 / 267 | 59 / 280 | 41 / 177 | 144 / 23,266 | 109 / 501 | 112 / 804 | 71 / 357 |
| Its limit | 1.4 / 4.6 | 1.5 / 5.1 | 1.8 / 5.7 | 1.4 / 7.1 | 1.3 / 5.3 | 1.3 / 4.6 | 1.3 / 4.8 | 1.2 / 4.3 |
| Count | 303 | 464 | 266 | 141 | 248 | 430 | 287 | 130 |
| Untraced half | 305 / 26,602 | 62 / 212 | 56 / 280 | 40 / 214 | 133 / 24,988 | 110 / 538 | 116 / 804 | 72 / 357 |
| With a setting | 3,122 / 28,947 | 67 / 226 | 73 / 295 | 42 / 214 | 1,286 / 31,247 | 124 / 501 | 129 / 969 | 82 / 285 |
| Without | 156 / 5,176 | 62 / 267 | 56 / 257 | 37 / 170 | 119 / 752 | 101 / 490 | 103 / 701 | 68 / 357 |
| Without, compact | 150 / 5,176 | 56 / 206 | 50 / 181 | 35 / 175 | 107 / 752 | 85 / 490 | 84 / 620 | 57 / 391 |
| Executors | 7 / 8 | 7 / 8 | 7 / 8 | 6 / 8 | 19 / 149 | 17 / 147 | 15 / 147 | 19 / 150 |
| What-if | 114 / 25,567 | 27 / 103 | 28 / 87 | 18 / 90 | 78 / 25,909 | 53 / 348 | 56 / 293 | 38 / 127 |
| Its limit | 1.2 / 1.8 | 1.3 / 1.8 | 1.6 / 2.1 | 1.2 / 1.8 | 1.1 / 1.6 | 1.1 / 1.6 | 1.1 / 1.7 | 1.0 / 1.4 |
| Monte Carlo | 229 / failed | 88 / 554 | 121 / 509 | 61 / 211 | 203 / 57,551 | 164 / 770 | 184 / 1,147 | 89 / 180 |
| Its limit | 4.0 / 11 | 3.7 / 11 | 4.3 / 11 | 3.7 / 14 | 4.7 / 18 | 4.0 / 22 | 5.0 / 16 | 3.7 / 19 |
| Batch | 9,851 / 37,325 | 6,885 / 35,217 | 7,891 / 17,245 | - | 2,849 / 28,516 | 2,929 / 15,035 | 3,906 / 8,452 | - |
| Its limit | 118 / 200 | 149 / 374 | 84 / 251 | - | 13 / 39 | 15 / 50 | 13 / 27 | - |
| Tick, outside the faults | 9.6 / 122 | 7.9 / 53 | 7.9 / 38 | - | 2.5 / 59 | 4.4 / 59 | 4.9 / 180 | - |

Spread, [datagrams](datagram-ticks.md) added 2 ms to the median tick, and did not lower its p99. The target is 20.

| Desk VaRs of runs 1 and 2, by shards | 1-3 | 4-30 | 31-300 | 301-1,000 | All | Compact |
| --- | --- | --- | --- | --- | --- | --- |
| Packed, 730 | 58 / 206 | 56 / 203 | 65 / 226 | 92 / 344 | 63 / 270 | 57 / 206 |
| Spread, 717 | 83 / 381 | 91 / 425 | 149 / 620 | 238 / 1,030 | 110 / 599 | 94 / 577 |

## Phases of a desk VaR

When half, 90% and the last of a job's executors had started their first block and finished their last one. With 8 executors, 90% is the last.

| Since arrival | P old | P 1 | P 2 | P alone | S old | S 1 | S 2 | S alone |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Request read | 2.5 / 16 | 2.5 / 22 | 2.5 / 21 | 2.4 / 43 | 2.9 / 28 | 2.6 / 9.3 | 2.6 / 11 | 3.1 / 15 |
| Launched | 3.7 / 24 | 4.2 / 43 | 4.1 / 36 | 3.4 / 45 | 4.3 / 35 | 4.5 / 30 | 3.7 / 14 | 5.1 / 24 |
| Started: first | 26 / 123 | 17 / 94 | 17 / 103 | 14 / 95 | 27 / 207 | 20 / 131 | 17 / 200 | 22 / 114 |
| Started: half | 33 / 182 | 20 / 100 | 19 / 108 | 15 / 98 | 36 / 213 | 26 / 181 | 25 / 254 | 27 / 114 |
| Started: 90% | 51 / 805 | 26 / 119 | 24 / 113 | 19 / 105 | 56 / 337 | 38 / 215 | 41 / 367 | 35 / 114 |
| Started: last | 51 / 805 | 26 / 119 | 24 / 113 | 19 / 105 | 76 / 3,003 | 49 / 418 | 57 / 519 | 42 / 114 |
| Finished: half | 111 / 17,076 | 34 / 159 | 34 / 133 | 24 / 146 | 73 / 9,169 | 45 / 222 | 39 / 309 | 35 / 169 |
| Finished: 90% | 231 / 24,083 | 51 / 185 | 53 / 235 | 31 / 150 | 114 / 13,947 | 70 / 360 | 70 / 377 | 50 / 169 |
| Finished: last | 231 / 24,083 | 51 / 185 | 53 / 235 | 31 / 150 | 141 / 20,229 | 86 / 479 | 91 / 541 | 57 / 202 |
| Returned | 238 / 24,102 | 64 / 227 | 64 / 254 | 40 / 173 | 156 / 20,232 | 103 / 490 | 106 / 619 | 70 / 389 |
| Reduced | 239 / 24,103 | 65 / 269 | 64 / 255 | 41 / 173 | 160 / 20,232 | 105 / 497 | 107 / 619 | 70 / 390 |

On the path through the executor that finished last:

| Duration | P old | P 1 | P 2 | P alone | S old | S 1 | S 2 | S alone |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Read | 2.5 / 16 | 2.5 / 22 | 2.5 / 21 | 2.4 / 43 | 2.9 / 28 | 2.6 / 9.3 | 2.6 / 11 | 3.1 / 15 |
| Launch | 1.0 / 11 | 1.4 / 34 | 1.3 / 24 | 0.8 / 8.3 | 1.1 / 15 | 1.6 / 18 | 1.0 / 7.1 | 1.3 / 17 |
| Dispatch | 34 / 795 | 17 / 101 | 18 / 88 | 12 / 95 | 51 / 704 | 30 / 360 | 33 / 363 | 28 / 100 |
| Execution | 144 / 23,987 | 23 / 122 | 25 / 145 | 12 / 55 | 71 / 20,191 | 40 / 292 | 41 / 321 | 17 / 130 |
| Return | 9.4 / 142 | 8.0 / 60 | 6.9 / 66 | 6.8 / 41 | 7.3 / 79 | 11 / 107 | 12 / 177 | 8.2 / 296 |
| Reduce | 0.6 / 5.2 | 0.5 / 21 | 0.6 / 12 | 0.6 / 8.3 | 0.7 / 13 | 0.6 / 26 | 0.5 / 5.8 | 0.6 / 30 |

For the median batch in "S 1" (30 traces), half of the executors finish at 0.7 s, 90% at 1.4 s and the last at 2.0 s. In "P 1" (6 traces), half finish at 4.0 s and the last at 8.3 s.

## Computing, sending, disk and waiting

Shares of an executor's time from the job's arrival until 90% had finished. "Rest of the blocks" is wall time in the job's own code beyond the valuations at full speed.

| A desk VaR's executors | P old | P 1 | P 2 | P alone | S old | S 1 | S 2 | S alone |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Waiting for the client | 0% | 10% | 11% | 14% | 1% | 6% | 5% | 10% |
| Waiting for dispatch | 2% | 34% | 32% | 43% | 6% | 40% | 39% | 49% |
| Valuations at full speed | 0% | 2% | 1% | 3% | 0% | 1% | 1% | 1% |
| Rest of the blocks | 61% | 28% | 28% | 21% | 64% | 22% | 18% | 15% |
| Between blocks | 3% | 5% | 6% | 4% | 1% | 5% | 5% | 3% |
| Waiting for the others | 33% | 22% | 22% | 15% | 29% | 27% | 33% | 23% |

The machines over the same intervals. Percentages are of all cores; the first six add up to 100.

| Mean machine | P old | P 1 | P 2 | P alone | S old | S 1 | S 2 | S alone |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| User, % | 47 | 37 | 41 | 5 | 22 | 19 | 18 | 3 |
| Kernel, % | 26 | 22 | 23 | 8 | 29 | 26 | 26 | 6 |
| Interrupts, % | 3 | 3 | 3 | 2 | 6 | 6 | 6 | 2 |
| Disk wait, % | 0.1 | 0 | 0 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| Stolen, % | 5 | 7 | 5 | 7 | 8 | 8 | 11 | 3 |
| Idle, % | 20 | 31 | 28 | 78 | 35 | 42 | 40 | 86 |
| Stolen on the worst, % | 14 | 17 | 12 | 28 | 42 | 33 | 55 | 31 |
| In Alate's nodes, % | 51 | 43 | 46 | 4 | 25 | 20 | 19 | 3 |
| In its router, % | 7 | 5 | 6 | 3 | 0 | 0 | 0 | 0 |
| Its threads' run-queue wait, % | 255 | 138 | 161 | 4 | 34 | 25 | 27 | 2 |
| Sent, MB/s | 52 | 45 | 48 | 4 | 9 | 8 | 9 | 1 |
| Segments sent/s | 32,158 | 24,031 | 24,939 | 6,712 | 23,336 | 17,801 | 18,531 | 3,322 |
| Clients' machine: idle, % | 53 | 68 | 65 | 73 | 63 | 79 | 81 | 90 |

From 10-15 s of `perf` on every server, classified by symbol, in percent of the machine. The profile is flat: no symbol of the runtime exceeds 1.5%.

| | P 1 | P, 630 jobs/s | S 1 | S, 900 jobs/s | S 1, the first voter |
| --- | --- | --- | --- | --- | --- |
| Computing: compiled Scheme code and its math | 23 | 22 | 12 | 7 | 10 |
| The rest of Alate, with its allocator and collector | 20 | 30 | 7 | 17 | 14 |
| The kernel for Alate | 13 | 17 | 7 | 12 | 14 |
| etcd | 0.4 | 0.5 | 0.2 | 0.1 | 17 |
| Sending: the tunnel, and other processes | 10 | 15 | 21 | 32 | 35 |
| Idle | 34 | 16 | 53 | 32 | 11 |

Disks and bandwidth limit nothing. The two batch jobs do not take all idle CPU, as they should: 30-40% stays idle.

## Why the last were last

The largest part of the last executor's lag behind the job's median executor. "Slower work" is more wall time per valuation.

| Desk VaR | P old | P 1 | P 2 | P alone | S old | S 1 | S 2 | S alone |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Late start | 10% | 18% | 22% | 28% | 36% | 27% | 30% | 42% |
| More work | 11% | 15% | 15% | 12% | 6% | 4% | 2% | 0% |
| Slower work | 78% | 67% | 64% | 60% | 58% | 70% | 68% | 58% |
| Most often last | m4 35%, m3 18%, m0 17% | m0 24%, m6 22%, m5 14% | m0 25%, m3 19%, m4 18% | m0 26%, m1 19%, m7 14% | m51 6%, m104 5%, m23 5% | m144 3%, m109 3%, m69 2% | m46 4%, m97 4%, m124 3% | m21 6%, m117 6%, m109 4% |

In calm, no spread machine is last often, so the tail comes from short stalls on any machine. Batch jobs differ: the first voter, m0, was last in 43% and 20% of them. It is 4% idle and still takes batch tasks.

## Faults

Desk VaR by the time of arrival, with the count. A p99 of under 100 jobs is the slowest. The target is 200.

| Run | Phase | Packed | Spread |
| --- | --- | --- | --- |
| 1 | The load's burst of 60 jobs/s, 10 s | 76 / 202 (109) | 110 / 464 (99) |
| 1 | **The last machine is cut off, 60 s** | 59 / 514 (219) | 103 / 409 (228) |
| 1 | The 32 s after it returns | 51 / 169 (100) | 94 / 377 (133) |
| 2 | The load's burst | 62 / 295 (116) | 120 / 570 (99) |
| 2 | One machine loses 3% of its packets, 25 s | 56 / 167 (97) | 95 / 567 (96) |
| 2 | **The first voter is cut off, 60 s** | 61 / 328 (223) | 105 / 747 (179) |
| 2 | The 24 s after it returns | 50 / 235 (78) | 98 / 665 (71) |
| 2 | One machine is paused, 20 s | 65 / 531 (91) | 100 / 1,010 (52) |
| 2 | The 19 s after it resumes | 83 / 445 (57) | 96 / 389 (60) |

Spread, no fault stands out from the noise of calm. Packed, 7, 3 and 2 jobs took 0.9 to 1.9 s after the two cuts and the pause. All arrived 1 to 7 s after the fault,
around the time of the node-down. The cause was not traced. Crowded client machines, which stalled after a return in the first run, were not tried with 150 servers.

## What breaks first

Everything is on unless the row says otherwise. Each row is one run, of 20 s per rate.

| Offered jobs/s | Packed: finished/s | Desk VaR | Offered jobs/s | Spread: finished/s | Desk VaR |
| --- | --- | --- | --- | --- | --- |
| 60 | 59 | 63 / 332 | 100 | 102 | 148 / 723 |
| 120 | 115 | 91 / 478 | 200 | 197 | 174 / 904 |
| 160 | 161 | 148 / 2,124 | 300 | **251** | 2,466 / 28,749 |
| 240 | **208** | 1,102 / 8,866 | 450 | **373** | 5,859 / 22,355 |
| 200, jobs alone, 10 s | 203 | 65 / 579 | 300, jobs alone | 302 | 98 / 3,215 |

Each layout then had a burst of about three times its capacity, in the ordinary load.

| 10 s burst | Packed, 630 jobs/s | Spread, 900 jobs/s | Target |
| --- | --- | --- | --- |
| Finished in the burst, per second | 206 | 342 | 80% of capacity: met |
| Finished per second in the next 15 s | 130-172 | 268-305 | Packed, only 62-83% |
| The backlog ends, after the burst | About 32 s | About 27 s | |
| Median desk VaR in the next 5 s | 59 | 191 (calm: 110) | Recovered: met packed, roughly spread |
| What-ifs that arrive 5-10 s after the burst | 229 / 15,843 | 352 / 20,475 | Recovered: **missed** |
| Failed jobs; lost ticks | 0; 0 | 0; 0 | |
| Tick p99 over the 70 s | 82 | **10,835** | 20 |

Overload no longer lowers the throughput much; in the first run it fell from 55 to 8-20 jobs/s. Small jobs finish first, so the counts flatter it: packed, the burst finished 60 million valuations a second, against 78 at capacity.

### The catalog

Spread, none of 323 batch jobs failed, of which 152 were detached, also while the first voter was cut off. All 1,200 shards were stored at the first attempt. On the same machines the old code again
failed a `dataset-put!` with "the catalog has no quorum or is overloaded", but none of its 16 detached batch jobs. **So only the put shows a difference:** these faster machines did not reproduce the jobs' failure with either code.
The margin is small. The first voter is 4% idle under the full load, its threads' run-queue wait is ten times the mean, and it is only 44% idle with jobs alone, against a mean of 86%. The host took 13-21% of it.

### Lost ticks

At 300 jobs/s, spread, 49 of 24 million ticks were lost with no injected fault, and two background rounds raised node-down. There was no unreported gap. None were lost at 200 jobs/s, which lost 1,057 in the first run, or in the burst of 900.

All 46 `peer_timed_out` records of that run lie within a few seconds. Seven servers and 23 clients timed out one peer, and m111 timed out 16 peers, each silent for 4.2-4.6 s on both paths. Peers are logged by number, so that this one was m111 is an inference.
**The host took 64% and then 83% of m111's CPU in those 5 s.** Its retransmissions rose from 6 to 500 a second, and the bare echo took up to 2.0 s, with no overflow of a UDP buffer. So the machine really was almost stopped, at a
moment of overload, and the timeout of 3.5 s did what it says. No server logged `node_down`.

## Wrong guesses, and what is missing

- I first compared with the first run, and read the spread median's fall from 347 to 109 as the code's. With the old code it is 144 on these machines.
- I expected the loss of the first voter to be the hard fault. It was no worse than another machine's.
- Not measured: runs of 10 minutes, a third repeat, `--headroom`, a machine that is slow on purpose, and the packed capacity with jobs alone.

## The three largest things in the way

**1. A job takes 40-70 ms on an almost idle cluster, and a third of that passes before any block runs.** This alone excludes the compact target of 25 ms. With jobs alone, on machines that are 78-86% idle, the median is 41 ms packed and 71 spread.
Executors spend 57-59% of their time waiting for the client and for dispatch, and 1-3% in valuations. Single jobs on the idle clusters, from 20 new clients with random shapes (medians):

| ms | Packed, 2 shards | Packed, 20 | Spread, 2 | Spread, 20 |
| --- | --- | --- | --- | --- |
| The client's first call of this job | 28 | 32 | 49 | 61 |
| The same job, fifth call | 19 | 18 | 21 | 28 |
| Then on other shards | 25 | 20 | 42 | 47 |
| The first shards after a structural redefinition | 24 | 24 | 28 | 38 |
| A `dataset-map` of one trivial task | 7 | | 7 | |

Spread, executors that are new to the job cost 20 ms, against 7-10 for a redefinition, and a real job nearly always meets new ones. Whether that is fetching code, compiling it, or a client's first contact was not separated; that needs timestamps inside the
task protocol. Even the warm job takes ten times its limit, and a trivial task three round trips. Packed, the full load then adds 20 ms to the median: Alate's threads wait for a core three times as long as they run, although 30% of the CPU is idle.

**2. A wide job waits for the slowest of up to 150 machines.** This sets the spread p99. The slowest 5% of traced desk VaRs take 481 ms at the median and have 134 executors, and 200 ms of that pass between 90% of them and the last. One bare echo
to each executor already takes 25 / 489. So on such machines no saving of CPU reaches 100 ms: a job must not need every machine that it reaches. Every shard has a second holder, and hedging stragglers after 30 ms has not removed this tail; how often it fired was not recorded.
Packed, the echoes take only 5 / 40, so that layout's p99 of 270 is Alate's own, and is mostly execution (13 of the slowest 19 traces).

**3. Two holders of the hottest shards set the capacity of 150 machines.** At 300 jobs/s, m77 and m132 finished last in 93% of the 342 traced jobs that took over 2 s. They took part in 2.9 times as many jobs as the median machine and were 5-7% idle, against a mean of 23%.
When the hot set moved, four others replaced them (77%), which is why I attribute it to the shards. So 300 cores serve little more than 32 do. The ticks' p99 reaches 9-11 s there, and new small jobs wait behind the backlog. Popular shards need more holders, and executors need a limit of
their own ([overload](overload.md)). Packed, the capacity is CPU: a job costs about 42 ms of it (jobs alone, from 20 to 200 a second) for 1.5 ms of valuations, and 1,000 jobs/s on 32 cores allow well under 32.

## On one machine

`bench/main_job/run.py --fleet --shard-mb 2` on an idle machine of 32 cores, alternating with 0.3.0 under the same driver, three runs each. Desk VaR p50 / p99 in ms:

| Duration | Commit | That commit | 0.3.0 |
| --- | --- | --- | --- |
| 20 s, 131 jobs | 21bc031c | 37 / 159, 31 / 95, 32 / 94 | 69 / 4,922, 66 / 4,846, 65 / 4,802 |
| 30 s, 168 jobs | 4e2a5148 | 41 / 166, 35 / 131, 38 / 130 | 70 / 5,348, 173 / 12,872, 66 / 5,176 |

The two durations draw different jobs, and a p99 is the second slowest of them, so the rows do not show a regression, and the two runs below 100 do not show that the target is met.
The slowest tick, which had been 455-526 ms at cbcf1865, is 122-189, as in 0.3.0.
