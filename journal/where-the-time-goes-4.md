# Where the time goes, fourth run

## The question

What are the desk VaR's p50 and p99 of release 0.4.0 at full size, in calm and in the failure minute, beside 0.3.0 on the same machines? Does any put or job fail, and is any tick lost without a fault?
[The third run](where-the-time-goes-3.md) measured older code, and left out the loss of the first voter, a pause, packet loss and the packed capacity.
One host has no real round trips, separate kernels or stalls. The smallest clusters that can answer are the two layouts themselves.

## The answer

**All four targets (a p99 of 100 ms in calm and 200 in the failure minute) are missed in every run.** None of 0.4.0's 66,896 jobs failed or was wrong, and no tick was doubled or reordered.
0.4.0 is bd44f554. The procedure is the "full" run of [full-size-runbook.md](full-size-runbook.md). The rows of each cluster ran in this order on the same machines, with a restart between versions. Two packed clusters ran side by side, to fit the rate steps and further faults in the time.
Desk VaR under the full load, in ms. Calm is 106 s with the load's burst. Stolen is the CPU time that the hosts took in calm, for the mean and the worst server; during the cut it was 8-19% and 13-59%.

| Cluster, version, seed | Calm: p50 / p90 / p99 | Compact: p50 / p99 | One machine cut off for 60 s: p50 / p90 / p99 | Limit: p50 / p99 | Stolen, % |
| --- | --- | --- | --- | --- | --- |
| Packed A, 0.4.0, 1 | 90 / 165 / 278 | 87 / 222 | 72 / 142 / 233 | 1.9 / 5.7 | 15; 27 |
| Packed A, 0.3.0, 1 | 531 / 17,014 / 56,166 | 504 / 45,924 | 360 / 13,512 / 32,353 | 2.0 / 5.9 | 17; 40 |
| Packed A, 0.4.0, 7 | 74 / 164 / 317 | 69 / 254 | 60 / 121 / 232 | 1.9 / 6.0 | 7; 10 |
| Packed B, 0.4.0, 7 | 102 / 238 / 472 | 91 / 398 | 85 / 234 / 677 | 2.1 / 6.1 | 15; 37 |
| Packed B, 0.4.0, 8 | 85 / 192 / 374 | 79 / 337 | 66 / 148 / 327 | 1.6 / 4.7 | 15; 54 |
| Spread, 0.4.0, 1 | 120 / 262 / 584 | 107 / 361 | 125 / 256 / 452 | 1.7 / 5.3 | 13; 36 |
| Spread, 0.3.0, 1 | 243 / 10,084 / 45,812 | 224 / 28,559 | 259 / 14,586 / 55,611 | 1.8 / 5.3 | 12; 42 |
| Spread, 0.4.0, 7 | 121 / 258 / 539 | 111 / 392 | 137 / 332 / 766 | 1.7 / 5.6 | 16; 48 |
| Spread, 0.4.0, 8 | 102 / 235 / 509 | 96 / 364 | 105 / 271 / 1,046 | 1.8 / 5.6 | 14; 54 |

A p99 is the fifth slowest of 420-464 jobs in calm, and the second or third slowest of 191-232 during the cut. 0.3.0 ran once per layout. The machines are virtual, and their network is a user-space tunnel.
The limit is one round trip (1.3-1.7 ms), the valuations at full speed (6.4-7.4 ns) on the cores that can hold the job's shards, and its results at 10 Gbit/s.

Most of 0.3.0's tail is jobs that read a setting. With seed 1 and no setting, p50 / p99 in calm fell from 395 / 7,158 to 87 / 224 packed, and only from 192 / 757 to 113 / 583 spread.
The third run used other machines, so **these figures do not show a gain or a loss against its code**.

| Calm, p50 / p99 | What-if | Monte Carlo | Tick, outside the cut | Bare UDP echo | Batch, million valuations/s |
| --- | --- | --- | --- | --- | --- |
| Packed A, 0.4.0, 1 | 42 / 135 | 180 / 1,909 | 12 / 65 | 5 / 29 | 79 |
| Packed A, 0.3.0, 1 | 159 / 45,834 | 663 / timeout | 17 / 180 | 6 / 47 | 37 |
| Packed A, 0.4.0, 7 | 34 / 124 | 164 / 579 | 10 / 42 | 3 / 14 | 132 |
| Packed B, 0.4.0, 7 | 48 / 222 | 205 / 706 | 13 / 433 | 5 / 50 | 110 |
| Packed B, 0.4.0, 8 | 41 / 191 | 160 / 955 | 12 / 640 | 4 / 45 | 156 |
| Spread, 0.4.0, 1 | 58 / 249 | 223 / 1,111 | 5.9 / 87 | 4 / 78 | 618 |
| Spread, 0.3.0, 1 | 94 / 32,129 | 469 / 181,648 | 4.2 / 95 | 4 / 77 | 187 |
| Spread, 0.4.0, 7 | 58 / 301 | 250 / 1,035 | 6.2 / 134 | 5 / 111 | 607 |
| Spread, 0.4.0, 8 | 54 / 238 | 206 / 976 | 6.2 / 134 | 5 / 110 | 625 |

Spread, the median tick is 2 ms slower than in 0.3.0. The batch rate counts only jobs that finished in the interval, which were 4-16 packed.

## Phases of a desk VaR

When half, 90% and the last of a job's executors had started their first block and finished their last one, p50 / p99 in ms, in calm. With 8 executors, 90% is the last. The column headings give the seed.

| Since arrival | Packed A: 0.3.0 | 0.4.0, 1 | 0.4.0, 7 | Spread: 0.3.0 | 0.4.0, 1 | 0.4.0, 7 | 0.4.0, 8 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Launched | 4.2 / 18 | 4.4 / 17 | 4.9 / 52 | 4.5 / 24 | 5.2 / 78 | 4.6 / 39 | 3.9 / 19 |
| Started: half | 49 / 300 | 29 / 89 | 28 / 163 | 41 / 319 | 36 / 225 | 33 / 177 | 30 / 110 |
| Started: 90% | 109 / 1,635 | 42 / 140 | 34 / 189 | 70 / 554 | 52 / 264 | 51 / 245 | 45 / 178 |
| Started: last | 109 / 1,635 | 42 / 140 | 34 / 189 | 100 / 2,992 | 66 / 393 | 67 / 402 | 61 / 294 |
| Finished: half | 221 / 45,771 | 50 / 179 | 46 / 201 | 106 / 14,963 | 53 / 241 | 53 / 264 | 44 / 164 |
| Finished: 90% | 489 / 63,493 | 73 / 207 | 60 / 229 | 172 / 22,242 | 80 / 327 | 80 / 374 | 72 / 253 |
| Finished: last | 489 / 63,493 | 73 / 207 | 60 / 229 | 225 / 35,720 | 105 / 417 | 105 / 514 | 90 / 431 |
| Reduced | 511 / 63,504 | 91 / 254 | 75 / 321 | 260 / 35,729 | 123 / 458 | 121 / 538 | 105 / 494 |

## Computing, sending, disk and waiting

| Until 90% had finished, % | Packed A: 0.3.0 | 0.4.0, 1 | 0.4.0, 7 | Spread: 0.3.0 | 0.4.0, 1 | 0.4.0, 7 | 0.4.0, 8 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| An executor waits for the client | 0 | 6 | 12 | 0 | 9 | 7 | 6 |
| Waits for dispatch | 1 | 38 | 41 | 4 | 44 | 43 | 40 |
| Valuations at full speed | 0 | 2 | 2 | 0 | 1 | 1 | 1 |
| The rest of the job's blocks, and between them | 56 | 31 | 27 | 64 | 19 | 22 | 22 |
| Waits for the others | 42 | 23 | 18 | 32 | 26 | 28 | 31 |
| The mean machine: user; kernel and interrupts | 42; 27 | 41; 27 | 45; 27 | 22; 36 | 22; 33 | 19; 32 | 20; 32 |
| Of those, Alate and etcd; the rest | 55; 14 | 54; 13 | 56; 16 | 25; 32 | 24; 31 | 21; 30 | 22; 30 |
| Disk wait; idle | 0; 15 | 0; 17 | 0; 22 | 0; 31 | 0.1; 32 | 0.1; 33 | 0.1; 34 |
| The last executor was last for a late start; more work; slower work | 13; 9; 78 | 28; 17; 54 | 30; 13; 57 | 25; 4; 71 | 32; 3; 65 | 43; 4; 53 | 42; 2; 56 |

No profile was recorded. In the earlier runs' profiles, the time outside Alate was mostly sending through the tunnel. Packed, three machines were last in 49-67% of 0.4.0's jobs. Spread, none was in over 4%.

## Packed capacity

Each row is 20 s of 0.4.0 with everything on. Packed B had one [slow machine](#failures-and-lost-ticks) by then.

| Offered jobs/s | A: finished/s | Desk VaR, p50 / p99 | B: finished/s | Desk VaR, p50 / p99 |
| --- | --- | --- | --- | --- |
| 59 | 59 | 80 / 565 | 58 | 142 / 658 |
| 116 | 115 | 138 / 970 | 111 | 568 / 12,636 |
| 162 | 161 | 265 / 2,921 | 102 | 8,165 / 48,395 |
| 237 | **202** | 1,041 / 14,885 | **144** | 6,531 / 30,244 |
| Stolen, %: mean; worst | 7-11; 15-22 | | 15-20; 38-57 | |

## Further faults

The "full2" run of 0.4.0, once per layout. Desk VaR p50 / p99 by the time of arrival, with the count. A p99 of under 100 jobs is the slowest.

| Phase | Packed B, with its slow machine | Spread |
| --- | --- | --- |
| Calm, 58 s | 114 / 861 (266) | 109 / 450 (287) |
| One machine loses 3% of its packets, 25 s | 88 / 856 (97) | 101 / 651 (96) |
| The first machine is cut off, 60 s | 78 / 572 (223) | 105 / 568 (188) |
| The 25 s after it returns | 69 / 364 (78) | 111 / 1,078 (69) |
| One machine is paused, 20 s | **88 / 9,571** (91) | 100 / 619 (58) |
| After it resumes | 84 / 1,564 (57) | 111 / 409 (47) |

In the packed pause, the slow machine finished last in 10 of the 14 traced jobs that took over 1.2 s. It was then the only holder left for some shards. A repeat of that pause gave 56 / 2,531, and pausing the slow machine itself 73 / 224.

## Failures and lost ticks

- **Puts.** 0.4.0 stored the 1,200 shards at the first attempt on all three clusters, in 44 s spread and 142 and 271 s packed. Spread, 0.3.0 failed once with "the catalog has no quorum or is overloaded".
- **Jobs.** 14 of 0.3.0's 9,044 jobs, all Monte Carlo, had no answer before the timeout; 12 were in the packed run, and 2 in warm-ups.
- **Ticks in a cut.** Both versions lose 450,000-462,000 packed and about 28,500 spread. That matches the traffic to and from the machine during the failure timeout of 3.5 s (459,000 and 27,800). On packed A and spread, no server timed out a peer outside a fault.
- **Ticks without an injected fault.** Packed B lost 283 and 1,765 of 24 million in the two rate steps, and one migration round raised node-down. Packed A lost none. No gap was unreported.
  All 202 `peer_timed_out` records of the steps are on one machine, and 201 on its executor node, which logged `node_stalled` of 1-3 s repeatedly. Its heartbeats were unconfirmed for 5-7 s, although its connections had input within 0.3 s.
  That machine became slow near the end of the run with seed 8: even without load the host took a quarter to a third of it, and its kernel time was three times a neighbor's. In the steps it was 2% idle, and its threads' run-queue wait was 12 times its cores, against 2-6 elsewhere.
  So a node that lacks CPU times out healthy peers and loses ticks, which it reports.
- **One listing of the datasets** failed with "the catalog is unreachable". It began about 2 s after the voters had restarted, when all 150 servers were restarted after SIGKILL and half had not joined yet. The next attempt, 5 s after the failure, succeeded. Why it got no answer before its timeout was not traced.
- **Two drivers' final `measure-servers` timed out** after the repeated pause. In that second, a node of the slow machine was reported down. The probable cause is in the benchmark: `map-in-processes` links its workers, so their node-down ends the request's process before it prints an answer. A new client got the statistics of all 150 nodes.

## What stands in the way

1. **The median is 74-121 ms, and executors spend 39-53% of their time waiting for the client and for dispatch**, against 1-2% in valuations. Half of them start after 21-36 ms, where a round trip takes 1.5. Packed, Alate's threads wait for a core four to six times as long as they run.
2. **The machines stall.** Spread, the bare echo's p99 of 78-111 ms equals the whole target. Jobs of up to 30 shards have a p99 of 309-378 in calm, and wider ones 640-863. During the cut, the jobs over 600 ms arrived 11-53 s after its start, so they did not wait for its detection.
3. **With one slow machine of eight, packed B finished 29-37% fewer jobs than A** at the two highest rates, and a second fault delayed jobs by seconds. Shards have only two holders. Without it, capacity is CPU: about 200 jobs/s on 32 cores, against a target of 1,000.

Not measured: a repeat of 0.3.0, jobs alone, the spread capacity, the burst at three times capacity, and runs of 10 minutes.
