# Reaching few executors

## Problem

Placement minimized each task's queue, so every holder of every shard got tasks. An executor costs a job 0.17 ms of CPU, 1.0 ms with a captured book, and 2.3 ms more with new code. On 150 machines a desk VaR took
510 ms of CPU, against 60-78 on three. But packing long tasks onto few executors is far worse than that: 100 tasks of a second on one node of four threads take 25 s.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Pack, and let the executor forward what has not started after 1 ms | Tasks that print or sleep first all start at once, and can then no longer move. Two per thread are also taken before any has run. |
| Pack, and abandon packed attempts after 8 ms of CPU per thread | Needs exceptions for tasks with output, for parents whose children run elsewhere, and for overload, where it would add work. |
| An estimate per account | A client runs a job every 20 s, of any shape, so the last one says little. |
| Fill threads always, and queue only by a measured time per code | A mistake costs at most 32 task times, and only among the holders of a dataset. |

Executors measure the time from a task's first instruction to its exit, by the hash of the procedure's own bytecode, and each report carries their estimate. Another executor then costs 2 ms in units of that time.
Among holders that are not yet used, the one that covers most of the range wins, and then one that depends on the account, so a client returns to warm executors. Tasks without a dataset only fill threads, and only above 16
executors: a wrong estimate would there be unbounded, and small clusters gain little.

## Results

32 nodes of one thread, 192 shards, a new captured book of 2,000 vectors, tasks of about 40 µs, and a load average of 90. Means of 20 jobs; three alternating runs.

| Shards, tasks | Executors before | After | Server ms before | With ranges | And this |
| --- | --- | --- | --- | --- | --- |
| 4, 100 | 6.8-7.2 | 5.1-5.3 | 16-21 | 14-16 | 13-15 |
| 4, 100 in nested maps | 7.2-7.5 | 3.9-4.5 | 18-22 | 16-18 | 14-15 |
| 20, 100 | 23 | 11-14 | 29-35 | 25-27 | 16-20 |
| 20, 500 | 22-23 | 18-20 | 53-59 | 50-56 | 44-46 |
| 20, 500 in nested maps | 22-23 | 17-18 | 62-70 | 56-64 | 43-48 |

The first version used only the entry's own measurements. In `bench/main_job` on 32 local nodes it gained nothing (1.80 against 1.82 million valuations per core-second, one run each, and 1.33 before ranges), probably because few entries had
run the code. Reports have carried the estimate since; that benchmark was not repeated.

## Code that becomes slow

I took a mistake of 32 task times as acceptable. A model tester showed that it is ordinary: an analyst tries a function with few paths, and then runs it with many. 24 tasks of 0.15 s ran on one of three holders in 2.1 s, against 0.9 s.
Hedges did not help, because tasks that share a core all end late, and stragglers are sought only after half of the results.

So the placing node now abandons the other holders' share of a packed range that is unfinished after 250 ms, as a draining relay does, unless jobs wait for admission. That took 1.3 s, in one run. It needs none of the exceptions above, because
it acts only on a route, which attempts with output or effects have left. Those stay where they are for that one map.

## Not solved

- If a task's process on another node obtains the claim before the caller has adopted the attempt, and the move falls between the two, the task fails with the outcome `unknown`. The drain of a relay has the same window. It was not observed.
- The time includes waits. A task that confirms a cached read waits for a round trip, so it looks slow and is spread as before. CPU time alone would make a parent with heavy children look fast.
- A job over hundreds of shards still reaches about half of their holders.
- A client still goes through its entry. Sending to the holders would save one hop, and upload the capture to each.
- Unstarted tasks leave a slow machine only as hedges of stragglers, after 30 ms and half of the results. Those hedges are now accepted by an executor that has only batch work; that was not measured.
