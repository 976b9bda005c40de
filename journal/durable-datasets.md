# Durable datasets

## Problem

Names were kept by three registrars and values by two holders, all in memory. A restart lost everything. After growth from one machine,
that machine's failure lost 20 of 20 datasets. A partition of over 5 minutes bound a name twice. 900,000 dropped names brought the cluster
down, because every membership change announced each of them again. The registrars were deleted, not patched.

## Decisions

The rejected options below were ruled out by estimate. Only the chosen ones were built and measured.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where are the holders recorded? | Node ids in the catalog: a machine's failure rewrites a quarter of all records, a million names take minutes at 10,000 writes/s, and no holder is replaced without a quorum. A pure hash of the name: 600 copies on 150 nodes are Poisson distributed, and a map waits for the fullest node. | Preferred node *names*, chosen round-robin at the put. Substitutes are a function of the record and the membership. |
| Who follows all records? | Every node: about 300 B x 1,000,000 x 19 nodes is 5.7 GB per machine, and 150 listings at a restart. | One leader per store. Other servers keep a bounded, watch-fed cache. |
| Small values | A file each: two transactions and six syncs. | Inline in the record up to 2 KiB. It halves the latency and gives six times the rate (below). |
| Who sends the bytes? | The client, to two holders and three disks: five uploads over the slowest link. | The client sends once, to a holder that coordinates. |
| How do replicas travel? | As one message: 150 shards of 160 MB, three times each, buffer 9 GB per machine. | The target pulls four chunks of 256 KiB at a time and starts writeback per chunk, so etcd's syncs do not queue behind gigabytes. |
| Commit markers | A file per name: a sync per put. Hashed buckets: rewrites 200 MB per flush at a million names. | A log of immutable segments, compacted by an incremental scan. |
| Putting an `equal?` value | Fetch and compare: impossible after a drop. | A digest of the unfolding, with hash tables sorted and cyclic graphs minimized by colour refinement. |

## Wrong guesses

- The first design gave all replicas of a file one name. The collector could then delete a surplus replica just as a repair
  recorded it again. Now each repair has its own upload id, so an id that is garbage once is garbage for good.
- The first draft equated a disk with a machine label. Several `alate node` processes share a label but not a directory, so replicas
  name store ids, and the label is only the failure domain.
- Markers were fed only by the watch. A file that committed just before the quorum was lost had none, although its caller had seen it.
  Writers now announce commits to the leaders.
- A leader that could not reach the catalog served its old markers even while others knew of a drop. Any leader that has caught up
  now vetoes such a marker.
- A report of a damaged replica was discarded if it reached a new leader before its index had the record, so the repair waited for the scrubber.
- A client decoded inline content from its cached record, and so read a dropped dataset that it had never fetched. It now asks the holders first.
- `Placement::get_version` was a hash of the servers. One simulator seed in 14,000 showed a node that resumed from a stall, briefly took
  itself for a substitute, loaded a dataset, and never released it: its next tick saw the same hash. The version is now a counter.

## Figures

`bench/storage/puts.scm`, three simulated machines of two nodes on one host with one disk, real etcd. One run, while other work kept the
load average near 55 on 32 cores, so these are lower bounds. Real machines and the 24 GB fleet were not measured.

| Value | p50 | p99 | Concurrent |
| --- | --- | --- | --- |
| Inline | 6.9 ms | 22 ms | 9,977 puts/s |
| 8 KB file | 13.5 ms | 32 ms | 1,576 puts/s |
| 40 MB shards | | | 201 MB/s, which is 603 MB/s to the disk |

With 18 clients that put and drop on four machines, six runs gave 2,500 to 4,000 pairs/s at a load average of 63 to 88. Per pair,
the three etcd members used about 0.95 ms of CPU, the routers 0.45 ms and the nodes 0.3 ms. etcd is the bottleneck, not the dataset protocol.
`GOGC=400` saved about 7% of its CPU in two runs, and was not adopted. 900,000 pairs and the loss of a machine after them took 270 s.

## Current rules and thresholds

A dataset's *holders* run its tasks, and keep it in memory if it fits. An unavailable holder is replaced by a node on another machine than the remaining holder's, preferably one with a replica. A node that
reaches no more than half of the servers loads such a dataset only when a task needs it. After a restart, holders load in the background, and what a task needs goes first.

Concurrent puts take turns by user and by the prefixes of their names.

| Event | Response |
| --- | --- |
| A holder fails or is drained | Another node loads the dataset, from its own disk if that has a replica. Among four executors or more, tasks prefer the other holders while that node is loading or full. When the holder returns, it takes the dataset back. |
| A holder's machine stalls often, or its tasks wait for workers | Among four executors or more, tasks prefer the other holders. |
| Tasks keep a holder overloaded for 1.5 to 2.5 s | A node with spare time becomes a holder of its most used dataset too, up to 16 in all, until it has not used the dataset for 60 s. Such copies take at most a quarter of its free storage. Not with `node-list`. |
| Every holder and replica is lost or unreachable | Use raises an error that says so. It satisfies both `dataset-error?` and `node-down-error?`. |
| A holder's memory is full | It evicts the least used values, and loads them from disk for their tasks. |
| Without disks, a user's storage on a node is full | It refuses the new one. Unless a retry finds another holder, `dataset-put!` raises a limit error. |
| A cached copy is unused for 60 s, or a node caches over 1 GiB or half of its free storage | The least recently used copy is evicted. |

The first holder coordinates a put. A put commits over a tombstone only after its caller has confirmed that it still waits. A task on whose holders two nodes disagree goes back to its caller, and after three attempts fetches the dataset.
