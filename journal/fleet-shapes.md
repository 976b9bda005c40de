# The fleet load with every shape of job

## Problem

`bench/main_job` had one shape of job, with a desk VaR p99 of 49-59 ms (fleet-load.md). Two independent versions of the same load
gave 1.6-2.4 s and 4.8-6.8 s. This entry covers the widened benchmark and what it found. The relays, the scheduling policy, the sums
and the loop compiler have their own entries.

Unless stated, runs use 150 nodes on 8 virtual machines of 4 cores, and 400 clients on a ninth. Each row is one run. A run of 20-30 s
has 70-135 desk VaRs, so its p99 is about its maximum. Times are p50 / p99 in ms.

## The benchmark's design

- Dimensions are drawn independently, so there are 864 interactive shapes besides the width. The report has a row per value of each dimension,
  because no run has enough jobs for a row per shape. `--json` has every job's shape.
- The shard count is log-uniform. A Monte Carlo job spans at most 50 shards, and a map by position has at most 50 blocks, which keeps the results under
  500,000 numbers. A batch spans at least 100 shards, and its book is always stored: 2 million positions do not come from a client.
- A block has at least 10 scenarios, because each block also prices the current market, which is not counted as valuations.
- A setting is read once per scenario, and is assigned only while its client has no running job. Otherwise the answer could not be checked.
- Shards share 42 price histories. With one per shard, NumPy would need an estimated 2 s per batch job, and several finish per second.
- **A mistake:** at first each request contained its own `lambda`. The same text on another line is other code, so every job was compiled on every
  executor: 15 ms of CPU for a what-if instead of 6.7, and 240 KB of machine code. The load has a redefinition before one job in five, so the revaluers are now
  a library. That changed the jobs alone from 22 / 46 to 17 / 41 (what-if) and from 50 / 251 to 39 / 224 (desk).
- **Another:** a microbenchmark of the pricer showed 1.8 ns per valuation, because its repeat loop had an unused, invariant result and was itself vectorized.

## The slowdowns of 3b9b738

Full load, 30 s, without sums.

| Shapes | What-if | Desk VaR | Tick p99 |
| --- | --- | --- | --- |
| Wide: one map over 30-1,000 shards, captured book, lists and hash tables | 54 / 662 | 311 / 1,619 | 163 |
| Nested: 4-30 shards, nested maps and `async`, a shared dataset, mixed instruments | 51 / 152 | 111 / 608 | 33 |
| All | 301 / 30,360 | 798 / 31,930 | 2,764 |

The wide slowdown is reproduced. The nested one is ten times the old figure, but not the 4.8-6.8 s of the other version, whose cause therefore
remains unknown. With all shapes the likely cause is the assigned setting, since each read was a round trip to the client.

## Builds, in order

| Commit | Change | Shards | Seconds | What-if | Desk VaR | Tick p99 / max |
| --- | --- | --- | --- | --- | --- | --- |
| 4366873 | Executors, the new policy, validated reads, the vectorizer | 20 MB | 30 | 46 / 234 | 123 / 451 | 36 / 2,507 |
| ca8502b | Relays | 1 MB | 20 | 73 / 2,894 | 297 / 3,216 | 1,539 / 6,652 |
| 5cdb4a9 | The benchmark's revaluers are a library | 20 MB | 20 | 45 / 545 | 108 / 519 | 28 / 1,266 |
| ad84e64 | Run without `CAP_SYS_NICE`, so without `SCHED_IDLE` | 20 MB | 60 | 34 / 103 | 80 / 259 | 24 / 433 |
| bccbbae | Executors never use `SCHED_IDLE` | 20 MB | 60 | 34 / 103 | 78 / 284 | 26 / 208 |

The stalls of seconds came with the batch jobs. At ca8502b, with 1 MB shards:

| Load | What-if | Desk VaR | Tick p99 / max | Cores busy |
| --- | --- | --- | --- | --- |
| Jobs alone | 22 / 46 | 50 / 251 | | 1.8 |
| With ticks | 25 / 74 | 62 / 251 | 15 / 198 | 6.9 |
| With ticks and the background loads | 29 / 92 | 69 / 305 | 17 / 105 | 8.1 |
| With batch jobs, constant inputs | 28 / 307 | 50 / 1,504 | | 21.9 |
| With those and ticks | 40 / 618 | 74 / 489 | 134 / 2,388 | 18.9 |

They ended when executors left the idle class, in which a worker could hold the node's lock (scheduling-policy.md).

## Where the remaining time goes

One warm client on the idle cluster, at 5cdb4a9, p50 of 25:

| Job | ms | Client CPU, ms |
| --- | --- | --- |
| An empty `async` | 3.5 | 0.5 |
| An empty `with-dataset`, which passes through an entry server | 6.6 | 0.7 |
| An empty map over 10 or 100 shards | 8.6-8.9 | 1.0-1.1 |
| A what-if over 10 shards: spawned processes; one map; a sum; `async` and nested maps | 7.7; 9.2; 10.3; 16.8 | 1.1-2.4 |
| A desk VaR over 20 shards: 20 tasks that spawn; a sum of 500 tasks | 8.6; 18.0 | 1.7; 3.1 |
| A desk VaR over 1,000 shards: f64vectors; hash tables | 48; 111 | 16; 68 |

- **Hops.** The entry server doubles the round trip. With 3 ms tunnels that alone is half of the compact what-if's target.
- **Tasks.** 500 tasks cost 9 ms more than 20, which is more than all of a desk VaR's valuations would on one core.
- **Large results.** 500,000 hash-table entries cost the client 75 ms of one thread on the development machine: 16% clearing new pages, 16% copying survivors, 12% decoding.
  A first touch of memory costs 0.7-1.4 ms per MB here, so such jobs took about twice as long with 400 cold clients as with 8 warm ones. Decoding all results in one
  call would save an estimated quarter of the touched memory; it was not built. `M_TOP_PAD` and a single malloc arena removed under 10% of a first job's 730 page faults.
- **Load.** Ticks and batch jobs together double the p50, and each alone adds 15-30%. One node per machine is no faster, so the 18 other nodes of a machine are not the cause.
  Removing the large graph changed nothing (desk 93 / 264). job-latency.md has the cause: the executor's threads wait in the OS's run queue about as long as they run.
- **Valuations.** On these machines, in ns per valuation for positions x scenarios: 7.4 at 100 x 500, 8.9 at 4 x 500, 16 at 1 x 500, 17 at 2,000 x 10.
  Mixed instruments took 88 at 2,000 x 10, until outer loops were vectorized from seven iterations on (then 27 on the development machine). Batches that are split by scenario are still the slowest, and
  since two always run, slow shapes take most of the batch time. The ticks use a quarter of the nodes' CPU.

## Overload

At ten times the arrival rates, for 15 s:

| Build | What-if | Desk VaR | Tick p99 | Jobs completed per second |
| --- | --- | --- | --- | --- |
| bccbbae | 8,348 / 17,682 | 11,923 / 20,950 | 18,532 | |
| a818f3c with a trial patch: 16 retries instead of 64, and every 50 ms | 2,750 / 10,417 | 6,000 / 15,777 | 10,836 | 97-131 |
| fbb8009: retries only when a window opens, and several scheduler changes | 104 / 2,699 | 633 / 6,202 | 23 | 168-192 |

With the first build at 60 times the rates, the machines were 35% idle, with each executor at 140% CPU. The flat profile showed only tree lookups, and I first blamed the containers. Call stacks showed that
a quarter of the executor's time was the pacer, retrying attempts whose windows were still full. That work grew with the backlog. Afterwards the profile is flat, and
the executor's lock still bounds the rate.

Later builds were worse again on the same machines, and I did not establish whether that is a regression or the hosts' speed:

| Commit | Multiple | Seconds | Desk VaR | Jobs completed per second |
| --- | --- | --- | --- | --- |
| fbb8009 | 5 | 15 | 128 / 738 | 94-97 |
| 379b0b0 | 5 | 30 | 710 / 13,862 | 60-111 |
| 379b0b0 | 10 | 30 | 28,097 / 45,773 | 24-42 |
| 046c9f2, with the seed of the table above | 10 | 15 | 6,077 / 17,397 | 104-152 |

A burst of 10 s at 30 times the rates took 40 and 55 s to drain on two sets of machines, with as few as 46-48 completions per second. Part of that dip is the policy: jobs with similar service take turns,
so most finish together at the end. In the second run, 46% of the executors' samples were protocol work, of which 7 points scanned routes for silence. The servers were 18-30% idle, and the clients' machine
had 285 runnable threads and 50% system time. Not tried: admitting a bounded number of jobs per executor, oldest first; probing less often under load; and carrying a range of tasks as one attempt.

## A sum that never finished

In the headroom run (c84c407), one `dataset-sum` of 20,000 tasks never finished, with no fault. Twelve clients that only repeated such sums had 2 hangs in about 3,200.

Above 16 executors there is a second level of relays. A client changes its entry when that is briefly silent, so one sum's attempts could reach a second relay from two entries. The executor saw
one upstream node and merged them all. The second relay sent the partial sum to one entry, and forgot the attempts of both. If that entry was down, or had cancelled its own attempts, it dropped the sum, and the
other entry waited for ever. The simulator's sum tests had at most 8 servers.

| Option | Assessment |
| --- | --- |
| Rerun the tasks of a mixed sum | Loses work after every change of entry |
| Send the sum along each path | The second copy spoils whatever it is merged with |
| A batch names its first hop, and a flow is keyed by it | Built: 8 bytes per frame, and paths never mix |

My first test paused the entry for 15-60 ms and passed without the fix. With 8,000 tasks and a pause of 1.5 s, 4 of 12 seeds hang without it. With the fix, the 40 machines completed 2,638 sums without a hang, which
is too few to prove anything by itself.

## Final runs

| Figures in docs/performance.md | Commit |
| --- | --- |
| Calm, 120 s: desk 95 / 375 and 103 / 564, on servers that had been through an overload. One user, the simplest shape, the slow link, the restart | 379b0b0 |
| Calm, 60 s with a burst of 3 s, after a restart: desk 71 / 243 | 046c9f2 |
| Faults | 9606265 |
| One node per machine; headroom | c84c407 |
| Storing the shards; jobs meanwhile | 4366873; 5cdb4a9 |

3b9b738 stored the shards in 64 s, without disks. One node per machine took about 330 s in two attempts, since the benchmark has one writer per node, and its default `--max-memory` refused a put after
about 1,050 shards. On 150 machines of one core, the tunnel of the one machine that I examined had used nearly as much CPU time as its node. There nearly every tick is a packet, which is the likely cause of that collapse.
