# The catalog and its gateway

## Problem

Registrars, keepers and arbiters were a consensus with no disk. A restart lost everything, a partition gave one job two
results, and a write-once name was bound twice. The replacement needs 15 ms per put, 5,000 puts a second and a million names.

## Why etcd

Debian 12's libraft 0.15 lacks a commit-safety fix, and 0.22.1 showed five defects, one of which committed without a quorum.
NuRaft, braft and FoundationDB are not packaged. etcd 3.4 is, and has a published Jepsen analysis. The price is a second
executable, and consensus that the simulator models instead of running. Its HTTP/JSON gateway was used at first, to avoid linking gRPC.

## Who talks to etcd

| Option | Result |
| --- | --- |
| Each node | Not built. etcd created 290 keys/s serially, 1,300 on 32 connections and 9,000-19,000 in batches of 125. With 150 nodes, batches would hold one request. |
| One node per machine, over its channels | Not built, although it needs the least code. Pausing that node would stop a one-machine cluster's catalog. |
| **A thread beside the router** | Chosen. Nodes already replace a stalled router, and killing or pausing it takes its etcd out too. |

With `--nodes N` the catalog is in the client. The servers die with it anyway, and any of them may then fail.

## Retries

A put that timed out committed later, so a retry can conflict with itself. The first plan was a request id in every record.
That fails on paper: the retry creates an upload record, the commit deletes it, and the first attempt then creates it again,
after which the collector would delete committed files. Each batch now compares and sets one key per lane, which holds the
request id. If only the response was lost, the outcomes are recomputed at the preceding revision. Without that comparison,
the paused-leader test failed 4 of 4 runs.

## Listing

With a million keys, a range with limit 1,000 took 261-561 ms, and one over 1,111 keys 11-13 ms: etcd counts every key up
to the end. A thousand such pages would take five minutes. Pages are now assembled from subranges of about the previous page's
width: 65 s, and 34 s once only the first subrange was linearizable (one run each, and the load differed, so the gain is not
established). The first page still visits the whole prefix. No way was found to learn the first key without that, so the target
of at most 100 ms of delay to other requests is missed during a listing: the worst write took 339 and 655 ms.

A 2 s timeout per attempt made one listing fail on a starved host, because each retry repeated the walk. Ranges now get 4 s.

## Figures

`catalog_benchmark`: eight supervisors and five voters on one 32-core host **with a load average of 50-110**. They are lower
bounds; the rows are separate runs.

| Storage | 1 writer, p50 | 64 writers | 256 writers | 1,024 writers |
| --- | --- | --- | --- | --- |
| One shared disk | 4.5 ms | 2,054/s, p50 29 ms | 5,986/s, 40 ms | 16,217/s, 58 ms |
| tmpfs | 3.4 ms | 10,698/s, 5.5 ms | 19,628/s, 12 ms | 27,728/s, 33 ms |
| tmpfs, at lower priority, 4 runs | 4.5-7.8 ms | 1,318-3,751/s | 2,346-7,895/s | 3,661-13,020/s |

With the leader paused, the slowest write took 2.2-2.3 s and none failed, with 0.15-0.2 or 1 million keys. A `dataset-put!`
of a small value on five machines took 8.6 and 9.7 ms on average.

## CPU per transaction

90,000 puts and drops on four local machines cost 2 ms of CPU per pair, half of it in the three etcd members. Samples in etcd, one run each:

| Change | Samples | Kept |
| --- | --- | --- |
| None | 28,557 | |
| `GOGC=300` | 24,429 | No: it would about double etcd's memory, which is 1 GB for a million tombstones. |
| No failure branch in each nested transaction; a failed one reads its keys afterwards | 23,674 | Yes |

## On eight real machines

150 nodes, 4 cores per machine, 2.6 ms per round trip, three runs per row. Each row includes those above it. They were not interleaved.

| Change | Inline put, p50 | Puts/s | Submission, p50 |
| --- | --- | --- | --- |
| None | 18.0-20.2 ms | 4,339-4,496 | 11.1-12.3 ms (two runs) |
| Watches deliver every 50 ms, and the reply does not wait for the holders' last round trip | 16.9-19.1 ms | 4,583-5,087 | 12.4-13.1 ms |
| Inline content is not staged on the second holder (with a million names present) | 11.4-16.7 ms | 4,185-4,507 | |

The guess that waking 19 nodes per commit was the main cost was wrong: round trips were. The gain of the delayed watches by itself is
not established.

Listings now read between sampled keys, a one-level skip list that each transaction maintains. It replaces the guesses from the previous
page's width, and bounds the first page too. Other puts during a listing of a million names had a p99 of 52 ms against 40 ms. The slowest
still took 371 ms, and its cause was not found.

Publishing 20 MB shards leaves the machines 43% idle, and the top symbol is the kernel's zeroing of new pages. Evicting each replica from
the page cache gained nothing (16.2 s against 14.9 s for 2.6 GB, one run each), and was reverted.

## From JSON to gRPC

900,000 puts and drops timed out on 8 cores. The tuning above had treated JSON as a given. A gRPC call is one HTTP/2 request, so
nghttp2 and a reader and writer for two Protocol Buffers wire types suffice; the gRPC library and generated code were not tried.
90,000 pairs on an idle machine of 8 cores, one run each:

| | Elapsed | CPU of etcd | Of the routers and supervisors |
| --- | --- | --- | --- |
| JSON | 23.5 s | 88 s | 27 s |
| gRPC | 11.5 s | 32 s | 13 s |

900,000 pairs and the loss of a machine after them now take 176 s there.

**The rewrite exposed a wrong answer.** The outcomes of a batch were indexed after "the fence's one write". One key in 512 has a second
write, its sample, so on one store in 256 each transaction of a lane got its predecessor's outcome. No test had drawn such a store id.

On the eight real machines, with the wait for the second holder restored. Each row includes those above it.

| Change | Inline put, p50 | Puts/s | 8 KB put, p50 | Puts/s |
| --- | --- | --- | --- | --- |
| JSON, one run | 17.1 ms | 4,207 | 39.7 ms | 1,217 |
| gRPC, one run | 16.7 ms | 5,173 | 39.8 ms | 1,232 |
| The upload record overlaps the staging, and small content is pushed; three runs | 15.7-17.9 ms | 5,857-5,939 | 28.2-35.0 ms | 1,419-1,715 |

A single put is round trips: one from the client, two for a commit through a follower or three from a machine that has no voter, and one to the
second holder. Sending writes straight to the leader, and having the second holder answer the client, would save up to 1.5; neither was built.
Inlining 8 KB was rejected by estimate: a user's share of the catalog would hold only 60,000 such values.

With gRPC, listing a million names took 13-17 s, and the slowest other put of each of three listings 236-387 ms. Most slow puts fell in the last
3 s, in which the listing node converts the names; a profile showed `malloc_consolidate`, page faults and the node collector there. With the names in one
buffer and read through one port, the slowest took 130-280 ms, and the p99 fell from 56-109 ms to 39-42. Those listings took 25 s, on a newly
formed cluster; the listing machine may have had no voter, which was not checked. The remaining delays are unexplained.

## Publishing the fleet's shards

On new virtual machines 1,200 shards took 112 s. The machines were 10-17% idle and the disks wrote only 30-70 MB/s, so CPU is the limit.
The profile is flat: page faults 17%, the network tunnel 9%, SHA-256 6%. Later, on the same machines, one run each, with desk jobs at half
the usual rate on the first 150 shards:

| | 150 shards, then 1,050 | Desk p50 / p90 / p99 before (44 jobs) | Meanwhile (149 jobs) |
| --- | --- | --- | --- |
| As committed | 15 + 84 s | 32 / 63 / 93 ms | 124 / 262 / 719 ms |
| A coordinator writes four values over 1 MB at a time, and a node's transfer window is 64 chunks instead of 256 | 13 + 81 s | 32 / 58 / 150 ms | 93 / 199 / 279 ms |

That gain in p99 did not reproduce. On other machines, in this order, with 112 desk jobs during the first 60 s of each publication:

| | 150 shards, then 1,050 | Desk p50 / p99 before (jobs) | Meanwhile |
| --- | --- | --- | --- |
| No limits | 19 + 96 s | 47 / 134 ms (75) | 134 / 347 ms |
| Both limits, and niceness 10 for hashing and writing large replicas | 18 + 109 s | 57 / 289 ms (26) | 117 / 292 ms |
| No limits | 13 + 96 s | 49 / 215 ms (26) | 135 / 293 ms |
| **Both limits** (kept) | 13 + 92 s | 35 / 65 ms (9) | 112 / 332 ms |

The limits lower p50 by about 15%, and do nothing for p99; the builds also differ in unrelated commits. The niceness was removed, because
that run was slower and gained nothing. It could cover little: background threads take 13% of a machine, workers 30%, the router 12% and the
network tunnel 10%. Both targets are still missed. Not tried: a lower priority for a put's freezing and digest on its worker, and for bulk TLS.

## A flood of puts

`PutLimiter` keeps a caller's backlog out of the FIFO queues. Fairness by process was rejected, because one process among 3,000 then still waits
for 3,000 puts; so were users alone, because a client has one. The queue is a prefix tree of user and name, descended at random.

While 3,000 processes put 8 KB each, three other puts of each size took, in one run each:

| | Inline | 8 KB | The flood of 12,000 | `puts.scm`: inline p50, puts/s, 12 shards of 40 MB |
| --- | --- | --- | --- | --- |
| Before | 69-107 ms | 192-377 ms | 8.7 s | 18.5 ms, 4,633, 130 MB/s |
| After, with the niceness above | 37-44 ms | 76-105 ms | 8.0 s | 20.7 ms, 4,846, 100 MB/s |

The delay of 3 s that prompted this did not reproduce with that flood.
