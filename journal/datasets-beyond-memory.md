# Datasets beyond memory

## Problem

Every dataset had to be in the memory of two holders, within 5/8 of `--max-memory`. Puts were refused at a third of the cluster's memory, with empty disks. If the data did not fit after a
restart, each task was sent back three times, and then loaded its dataset outside any quota, all at once. A model tester saw nodes above twice their limit
(`datasets/map_over_unloaded_datasets_exceeds_max_memory`), and `dataset-nodes` report readable datasets as lost.

## Decisions

A holder is now a role, and its memory a cache. Placement did not change, so an eviction writes nothing to the catalog and tells no other node. The rejected options were ruled out by reasoning, except where there are figures.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What is evicted? | LRU: one scan flushes it. Segmented LRU: beside a scan, a new hot set is evicted before its second use, and is never promoted. LRU-2: the second scan flushes a hot set that is idle. | The lowest use count, halved every 10 minutes and capped at 16. A holder has a slot for an absent dataset anyway, so the history is free. Its logarithm plus the time is a static key, so a use is one move in an ordered set. |
| What bounds the loads of a map? | The number of reads: if tasks are slower than the disk, the loaded values accumulate in them. The executor's admission: a task that waits for a load passes its credit on, as it must. | A window for each client and depth, from the start of a load to the end of its tasks. A level always gets one dataset, so nested maps cannot deadlock. |
| May a running task's value be evicted? | Yes: its client is then charged for it, and gets limit errors. | No. The lease is the `shared_ptr` that the range already had, so a hit takes no further lock or callback. |
| Evicted values | Count them as free: they stay until the node collector's next cycle. | Loads wait while they exceed 1/16 of the limit, and a cycle is requested at half of that. |
| The size to reserve | The file's: a vector of small integers takes about four times as much. | The put records the size in memory. A record of 0.3.0 has none, so its load is checked again after decoding. |
| A put that finds no room | Wait: two coordinators that stage on each other deadlock. | It is written to the disks without being cached. |
| Handover, rebalancing, `dataset-nodes` | Load, and evict for it: a drain would flush the other nodes. | Load into free memory only, and otherwise accept the role if a replica is reachable. |
| A full substitute | Pass the role on, as without disks: with every node full, that is a catalog write for each dataset and node. | It stays, and loads on demand. |

## Wrong guesses

- A cache that leaves a quarter of the memory free seemed to leave enough. A client's share was then 38 MB of 200, against 100 on an empty node, and a `parallel-map` that put 10 MB shards
  got a limit error because of data that could have been evicted. Shares now count up to another quarter as free. Counting the whole cache would let processes take half of the limit before any of it is collected.
- Skipping leased values in the order of eviction seemed harmless. But a scan leases all of its cached values when it arrives, so its first loads evicted the hot set: in the
  simulator, an idle one lost 1 of 8 shards to each scan. The cache now exceeds its half, up to 5/8, rather than evict a value with twice the uses of a leased one.
- With garbage up to an eighth of the limit, three nodes of 200 MiB peaked at 202 to 222 MiB in scans of 10 MB shards.
- Sequential puts of 8 MB run at 66 MB/s, which looked like a cost of eviction. The build before this change has the same rate with ample memory (40 puts: 4.9 s before, 5.4 s after, 5.1 s with a full cache). A third of the CPU time is SHA-256.

## Figures

One node with 2 threads and `--max-memory 256M`, and 2,560 MB of shards. Other work kept the load average between 50 and 95 on 32 cores, so these are lower bounds. The disk's rate is that of two
threads that read the replicas. The page cache was emptied before each pass, except in `bench/storage/beyond_memory.scm`.

| Shards | Disk, MB/s | Scan, MB/s | Peak, MiB |
| --- | --- | --- | --- |
| 8 MB | 1,404; 1,298; 1,582 | 673; 652; 676 | 199 |
| 2 MB | 1,096; 1,228; 1,036 | 332; 630; 485 | 186-189 |

| The benchmark, hot set of 48 MB | Alone, p50 / p99 ms | Beside a scan | Scan, MB/s |
| --- | --- | --- | --- |
| 8 MB shards, garbage up to 1/8 | 11.0 / 15.0 | 6.7 / 9.4 | 722-1,029 |
| 4 MB shards | 11.0 / 16.3 | 10.4 / 28.7 | 471-611 |

Three nodes of 200 MiB with 900 MB in shards of 10 MB peaked at 153-193 MiB in scans, and at up to 207 with `dataset-ref` on other nodes, whose cache is outside this one.
Ninety tasks that each built and put 10 MB there reached 292 MiB and a limit error: a task that waits for its put lets the next one start.

## What stands in the way

The scan reaches 30-50% of this disk, against a target of 70%. Each byte is hashed twice, for the file and for the chunks of its blob, and copied three times: from the page cache, into its segment, and into a chunk for the hash.
The record could carry the blob's chunk hashes, or they could be computed only when a peer asks for the value. The scan is also latency-bound on a small node, which has two loads of 8 MB in flight.

## Current rules and thresholds

- If all datasets of a node fit in 5/8 of `--max-memory`, it keeps them all. Otherwise it keeps up to half, and less as its processes grow. Their shares count up to a quarter of `--max-memory` in the cache as free.
- The value with the fewest recent uses is evicted first, but never one whose task is running. A use counts half after 10 minutes, and at most 16 count. So a scan does not flush a hot set.
- Values without a replica on the node's own disk stay, up to a quarter of the cache.
- A load reserves its memory first. One client's tasks have at most a quarter of the cache loaded for them at a time, or one dataset. The others wait, except nested ones.
  If the node's datasets do not all fit, cached ones count too. That limit rises while the tasks leave workers idle. A value for which the cache has no room is charged to its task.
