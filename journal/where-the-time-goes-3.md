# Where the time goes, third run

## The question

Since [the second run](where-the-time-goes-2.md), a job's fixed cost has fallen, and maps [avoid congested executors](congested-executors.md). What are the desk VaR's p99 in calm and in the failure minute, beside the old code on the same machines?
One host has no real round trips, separate kernels or stalls. The smallest clusters that can answer are the two layouts themselves.

## The answer

The runs were new, old, new, each on restarted servers with the same jobs. New is b2d92b7e with ef4bddf3 applied; old is 5fe297cc. The procedure is in [full-size-runbook.md](full-size-runbook.md).
Desk VaR under the full load, p50 / p90 / p99 in ms. The targets for p99 are 100 in calm and 200 in the failure minute, and **all four are missed**.

| | Packed: new 1 | Old | New 2 | Spread: new 1 | Old | New 2 |
| --- | --- | --- | --- | --- | --- | --- |
| Calm, 80 s with the load's burst | 97 / 237 / 493 | 94 / 245 / 645 | 88 / 192 / 305 | 143 / 345 / 881 | 185 / 496 / 1,128 | 114 / 289 / 1,064 |
| Of those, compact | 90 / 202 / 487 | 85 / 209 / 430 | 79 / 164 / 270 | 133 / 333 / 586 | 163 / 452 / 1,016 | 111 / 248 / 535 |
| One machine cut off, 60 s | 62 / 147 / 240 | 85 / 179 / 335 | 84 / 186 / 314 | 138 / 342 / 601 | 206 / 484 / 770 | 117 / 287 / 591 |
| 60 jobs/s, 35 s | | | | | 228 / 635 / 1,288 | 121 / 286 / 591 |
| 300 jobs/s, 20 s | | | | | 8,522 / 21,001 / 27,903 | **334 / 1,032 / 2,724** |
| Jobs/s that finished meanwhile | | | | | 205 | 299 |
| The hardware's limit, p50 / p99 | 1.8 / 6.3 | 1.7 / 6.2 | 1.6 / 6.0 | 1.7 / 5.7 | 1.6 / 5.7 | 1.6 / 5.7 |
| What-if, p50 / p99 | 44 / 267 | 39 / 164 | 39 / 157 | 67 / 280 | 85 / 479 | 56 / 215 |
| Monte Carlo, p50 / p99 | 194 / 836 | 167 / 726 | 138 / 1,112 | 279 / 1,186 | 273 / 919 | 190 / 770 |
| Tick, p50 / p99 | 11 / 122 | 9 / 79 | 10 / 100 | 7 / 189 | 6 / 180 | 6 / 279 |
| Batch, million valuations/s | 156 | 116 | 159 | 468 | 279 | 532 |
| CPU that the host took: mean; worst machine, % | 12; 42 | 6; 14 | 8; 23 | 17; 52 | 16; 50 | 14; 60 |

Spread, the median and the p90 fell by 23-42%, and 300 jobs/s no longer build a backlog. **Packed, no gain in calm is shown**: the host took more from both new runs, and the ticks' p99 follows it. None of 36,715 jobs failed or was wrong.
One `dataset-put!` of the new code's spread warm-up failed with "the catalog has no quorum or is unreachable", and its repetition succeeded. The old code's warm-up did not fail. The cause was not traced.

**Compare within this table only.** These machines were slower than the second run's: a valuation took 6.5 ns instead of 4, and the old code's medians were 94 and 185 instead of 62 and 110.
A p99 is the third or fourth slowest of 214-341 jobs. The limit is one round trip, the valuations at full speed on the cores that can hold the job's shards, and its results at 10 Gbit/s.

## Phases of a desk VaR

When half, 90% and the last of a job's executors had started their first block and finished their last one, p50 / p99 in ms. With 8 executors, 90% is the last.

| Since arrival | Packed: old | New 2 | Spread: old | New 2 |
| --- | --- | --- | --- | --- |
| Launched | 4.1 / 29 | 4.1 / 56 | 4.7 / 32 | 4.5 / 20 |
| Started: half | 21 / 118 | 23 / 142 | 39 / 290 | 31 / 152 |
| Started: 90% | 27 / 174 | 33 / 156 | 65 / 486 | 49 / 322 |
| Started: last | 27 / 174 | 33 / 156 | 95 / 669 | 66 / 537 |
| Finished: half | 45 / 425 | 43 / 203 | 66 / 404 | 48 / 227 |
| Finished: 90% | 72 / 611 | 64 / 302 | 118 / 500 | 74 / 409 |
| Finished: last | 72 / 611 | 64 / 302 | 159 / 867 | 96 / 543 |
| Reduced | 92 / 641 | 87 / 304 | 195 / 973 | 113 / 1,105 |

## Computing, sending, disk and waiting

| Until 90% had finished, % | Packed: old | New 2 | Spread: old | New 2 |
| --- | --- | --- | --- | --- |
| An executor waits for the client | 5 | 9 | 4 | 6 |
| Waits for dispatch | 21 | 32 | 36 | 42 |
| Valuations at full speed | 1 | 2 | 1 | 1 |
| The rest of the job's blocks, and between them | 39 | 33 | 26 | 24 |
| Waits for the others | 34 | 25 | 34 | 28 |
| The mean machine: user; kernel and interrupts | 42; 26 | 44; 27 | 18; 32 | 21; 32 |
| Disk wait; idle | 0.1; 25 | 0.1; 21 | 0.1; 34 | 0.1; 33 |
| The last executor was last for a late start; more work; slower work | 13; 9; 78 | 27; 9; 65 | 39; 3; 57 | 42; 6; 52 |

In 10 s of `perf` during "new 1", Scheme code had 20% of a packed machine, the rest of Alate 23%, the kernel for Alate 18%, and sending (the tunnel and other processes) 11%. Spread, they had 11%, 8%, 10% and 26%.
Packed, three machines were last in 56% of the jobs. Spread, none was in over 5%.

## What stands in the way

1. **The median alone exceeds or nearly equals the target, and a job's start is half of it.** Half of the executors start after 23-31 ms, where a round trip takes 1.3. They spend 41-48% of their time waiting for the client and for dispatch, and 1-2% in valuations.
   A job passes the client, its entry and a relay, and its captured values and code are encoded, sent and decoded at each. No change in this run removed a hop.
2. **The machines stall, and a hedge costs as much as the typical stall.** A spread machine's timers are over 12 ms late 1.5 times a second, and the plain ticks' p99 is 180-280 ms. Avoidance removes the predictable two thirds of long stalls. A hedge takes four hops and a cold executor,
   and there is none for a stalled client, or when both holders are slow. Jobs of up to 30 shards took 104 / 197 / 370 in "new 2", and wider ones 158 / 512 / 1,124. The next steps are hedges that the entry starts itself, and a third holder. Priorities inside a machine [gain nothing](executor-priorities.md).
3. **Packed capacity is CPU.** A burst finishes 240-260 jobs/s on 32 cores, of which ticks take about 40%. New small jobs now [recover](overload.md) within 5 s of it. The target of 1,000 needs a job to cost under 20 ms.

Not measured: a third repeat, the loss of the first voter, a pause, packet loss, jobs alone, and the spread capacity above 300 jobs/s.

## On one machine

`bench/main_job/run.py --fleet --shard-mb 2 --duration 30` on 32 cores, alternating, with one driver. Desk VaR p50 / p99 in ms, and in parentheses the seconds for which the machine's cores waited for its host:

| Comparison | New | Old |
| --- | --- | --- |
| With 5fe297cc | 38 / 152 (71), 31 / 103 (3), 32 / 142 (35) | 39 / 137 (31), 32 / 101 (6), 34 / 102 (11) |
| With 0.3.0 | 29 / 139 (2), 30 / 99 (2), 28 / 99 (1) | 57 / 4,862 (2), 71 / 4,779 (1), 67 / 5,100 (8) |

**No gain over 5fe297cc is shown here**, although a job's server CPU fell by 40% in [a serial test](fixed-cost.md): both versions follow the host's waits. A p99 is the second slowest of 168 jobs, so two runs at 99 do not show that the target is met.
