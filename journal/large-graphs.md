# Sending a large mutable graph many times

Timings are from a shared 32-core virtual machine at a load of 20 to 40, with `bench/sending/large_graph.scm`.

## What to move, and when

The plan was to mark sent objects and move those that are sent again. Pairs have no header to mark, the graph would cross the network twice, and a
small scratch vector that every closure captures would move with it, so that each worker's write copied 50 MB.

Instead a graph of 1 MB moves at its first send, and the parts are chosen by structure: the search descends through closures, environments and 24 small
containers, and moves only what is large below them. The cost is a wasted move for a value that is sent once, so a process backs off when its moves are
not reused: fewer than 15 of 100 distinct vectors move.

No segment points into a copy-on-write one, because a write redirects only the writer's heap. Such a segment is first copied back and merged.

## Transfer

Blobs up to 192 KB are pushed ahead of the frame. Larger ones are an image of the segment, in 64 KB chunks that are computed from the segment and received
at their final address, so neither side holds a second copy. The sender assigns each recipient a parent in a tree of fan-out 3. A node with an incomplete body serves
only later members of the same tree; otherwise two senders' trees can wait for each other.

The sender releases pins: when its own copy is freed, or after 120 idle seconds. Two nodes that send each other the same blob would pin it for
that long, so the limit is 3 s for a blob that a peer has pinned here.

## First send of 50 MB to 20 processes

| Change | Time |
| --- | --- |
| First version: copy to scratch, then to the segment | 818-1,042 ms |
| Copy at the final address, prefetch while forwarding | 608-958 ms |
| Hash on four threads, a smaller window (and a less loaded machine) | 314-590 ms |
| Prefault on a second thread, alternating with the previous build: 339-498 ms | 286-413 ms |
| Without huge pages, alternating with 362-484 ms (rejected) | 505-614 ms |
| Erlang/OTP 29, its 50 MB list of tuples, alternating with the third row | 1,110-1,212 ms |

The guess was that the random edges dominate. Sequential edges were no faster (472-705 against 470-590 ms). The largest item in the profile is the kernel
zeroing fresh pages, 220-310 ms in this virtual machine. Then come the copy (120 ms), SHA-256 on both sides (80 ms) and validation (45 ms).

A later timeline of the send showed serial passes on both sides. These are medians of 9 or 11 alternating runs, with ranges, at a load of 16 to 126.

| Change | Measured | Before, ms | After, ms |
| --- | --- | --- | --- |
| Find objects as chunks arrive, relocate on four threads, overlap two pairs of the sender's passes | Whole send | 387 (296-519) | 354 (284-718) |
| Prefetch only pointers | Local send | 155 (112-213); again 124 (93-191) | 130 (82-163); again 124 (110-211) |
| Copy small vectors and records in the scan loop | Local send | 124 (110-211) | 105 (63-183) |
| All three | Whole send | 306 (239-429) | 263 (187-403) |

Each gain alone is within the noise. Hashing still precedes the transfer, because the blob's name covers the hash of every chunk.

## Failures

- A graph with a closure over top-level variables was never moved, since `define` must patch the environment: 20 sends took 4.1 s and 197 MB per node. Environments
  now move too, and `define` copies the segment back: 0.7 s and 33 MB.
- 20,000 `async` calls made 20,000 small blobs wait for one segment, and each frame scanned them all. That took 17 s of CPU and caused a false node-down.
- Relaying nodes grew by 44 MB: a 4 MB window, in send buffers that compacted at five times their content.
- An odd word limit let the pair loop step past it, so a long list was often encoded inline at its first send. Only a profile showed it.
- A moved graph that became a cell's content stayed writable, which would have lost the write.

## Literals inside a moved graph

A moved graph kept its pointers to literals, while the small part of the same message copied them. The receiver's literals were read-only, and
`(eq? (vector-ref column 0) missing)` was true for a short column and false for a long one.

| Option | Problem |
| --- | --- |
| Copy the literals when the graph moves | The sender's own `eq?` tests change. |
| Do not move such a graph | One `"USD"` makes every send a full copy. |
| Copy at the receiver's first write | `eq?` is still wrong. |
| Send a cached second segment with the copies appended (chosen) | One more copy on the sender's node. |

Two such segments in one message may have copies of the same literal. The smaller is then copied into the message, and the two are merged once
those copies have cost as much as a merge.

A cell's content was kept read-only when it was sent with its cell, so that a cycle through the cell kept its shape. A node cannot see the content
of a proxy, so the rule applied to any proxy and depended on the sender's node. A send now stops at a cell, and copies the content like any value.

## Current rules and thresholds

A spawned thunk shares a dataset so that a task can fan out into processes without copying it.

Only later messages to the same process wait for a segment's first transfer to a node. A task's first store of a receipt in a cell copies all the receipts that it has captured. A node that gets the rest of a content or dataset while it holds a captured part of it copies that rest, and again if no process has kept the copy.
