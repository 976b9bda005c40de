# The cost of a message between nodes

Unless a line says otherwise, figures are single runs on 6 CPUs of a 32-core virtual machine whose other cores were
saturated. The same binary varied by up to 1.8x between minutes, so only figures in one row are comparable. The final,
alternating runs are in docs/performance.md.

## Problem

Between two nodes a message cost 650-770 ns of CPU time, against a target of 410, and four workers were slower than one.
In the fleet it cost over 20 µs, so 600,000 ticks/s took half of the 32 cores. These turned out to be different problems:
the first is instructions and locks, and the second is wake-ups and TLB misses.

## Between two nodes

The roofline for a message of about 28 bytes, from the peers' measurements of this hardware: 15 ns for AES-GCM at both ends
(3.65 GB/s) and 24 ns for the TCP stream at both ends (2.29 GB/s). That is about 40 ns before any encoding or Scheme code.

| Change | Benchmark | Million messages per CPU-second |
| --- | --- | --- |
| Messages stay encoded in the mailbox, a burst is one frame, and small trees have a one-pass codec | `throughput` | 1.37 to 3.78 |
| The same, 3 workers | | 0.67-0.79 to 1.4-2.3 |
| Frames are submitted to a queue that one thread transmits, and the node's lock spins for 30 µs | `throughput`, 3 workers | 2.0-2.3 to 3.5-3.7 (5.3-6.2 to 14.0-14.6 million/s) |
| A burst for each of 64 targets | `scatter` | 1.05-1.19 to 4.54 |
| The same, 3 workers | | 0.60-0.64 to 3.53 |
| Inline pid conversion, header cursors in registers, and unrelated scheduler changes | `many_pairs` | 1.02-1.08 to 0.92-1.31: within the noise |

The three parts of the first row were built together, because each needs the others' format. The profiles attribute about
250 ns to the codec (330 to 80), and the rest to routing, delivery and malloc per message. `many_pairs`, which has no bursts,
gained only 9% from that step. journal/codec.md rejected a one-pass encoder as worth 2%; that counted the first pass, but not
the general writer's and reader's set-up and their state in memory. The new codec declines anything unusual, so it repeats
no sending rule, and a test checks that its bytes equal the general codec's.

journal/channels.md found that spinning on the lock did not help. The lock's holder was itself waiting for the transport's
lock, which another worker held through encryption and `send`. The two changes of the third row were not measured apart.

A message now takes about 210 ns on an idle machine. Of the samples, 27% are the codec and 12% AES-GCM.

A cost: an encoded backlog is charged at its wire size and grows when it is examined. A flood then sometimes stopped the
receiver instead of the sender, until flow control began to throttle such a backlog earlier.

### Not built at first: an outbox across activations

journal/node-lock.md describes the one that was built later.

In `many_pairs` every process sends one message and blocks, so each takes the lock, and 3 workers are slower than one (1.4-1.7
against 1.6-2.4 million/s). 18% of the samples spin on the lock, and about 25% are cache misses on processes that the polling
worker woke and others stole; a cache line takes 267 ns between core complexes here. An outbox sharded by sender would remove
the first part only, and would need its own rules for loss marks, exits and arriving targets outside the simulated code.
Giving the lock its own cache line and removing redundant stores under it gave 1.51-2.13 million/s against 1.57-1.86 in four
alternating runs. That is within the noise, and was not kept.

## The fleet

The model is 2 routers of 19 nodes on 3 CPUs each, with 500,000 processes and the main job's one-way ticks at 150,000/s.

Wrong guess: acknowledgements and heartbeats on sparse channels. They did not appear in the profile. Three times the rate
took 2.25 cores against 1.8-2.1, so the cost is per wake-up: about 80 µs, of which two thirds are in user space. A C probe with 19
processes on 3 CPUs, each waking every 2 ms, gave the floor:

| After a wake-up | 4 KB pages | Huge pages |
| --- | --- | --- |
| Dependent load from 8 MB | 745 ns | 382 ns |
| Independent loads from 8 MB, each | 130 ns | 60 ns |
| The whole wake-up, with 16 independent loads from 64 KB | 33 µs | 33 µs |

So the levers are fewer wake-ups and overlapped misses. From the third row on, the two variants ran at once, one behind each
router, and then swapped sides.

| Change | CPU time per message | Kept |
| --- | --- | --- |
| Batch interval of 5 ms for all frames | 16.7 to 9.8 µs with the routers, but an empty task 3.0 to 4.9 ms | no |
| 4 ms, and urgent frames pass at once | Node wake-ups 18,900 to 9,700/s; an empty task 2.3 to 0.6 ms; tick p99 5.1 to 9.6 ms | yes |
| Prefetch the channels, processes and frames of 32 packets, under one lock | Nodes 8.4 to 7.5 µs, and 8.4 to 6.5 | yes |
| Size the origin cache to its content, with unrelated scheduler changes | 9.2 to 8.8 µs | yes |
| A filter before the process table for remote pids; prefetch the next message block and the channel's buffer; no walk to validate an acknowledgement of all but the last frame | 8.0 to 7.2 µs, and 7.1 to 6.1 | yes |
| Link the 315 sampled functions contiguously (175 KB) | 6.9 to 7.1 µs, and 6.6 to 6.4 | no |
| `MADV_COLLAPSE` of the nodes' larger mappings | 7.4 to 6.8 µs, and 3.9 to 5.1; only 12-13 huge pages were formed | no |
| No address randomization | 8.9 to 7.5 µs, and 8.5 to 7.8 | no |

I had expected the code layout to matter, because the profile is flat. The gain without randomization probably comes from nodes
sharing the branch predictor's entries. It was not worth the loss of hardening; forking the nodes from one image would get it too.

Urgency is decided per service by rate, not by a fixed list. A hot cell has one request in flight per node, so if cell operations
were always urgent they would speed up until they used every core. A plain token bucket would still give such traffic its full
allowance, so refused packets are charged too.

### On 8 real machines

150 nodes at 600,000 messages/s, in percent of the cores busy; old and new builds alternated.

| Load | Before this work | With the changes above | Also counting outgoing frames |
| --- | --- | --- | --- |
| Random targets with echoes | 50, 53, 52 | 36, 36, 40 | 37 |
| The main job's one-way ticks | 49, 58, 59, and later 61, 61, 60 | 38, 56, 56 | 26, 30, 30, 30 |

A first single run of the one-way ticks had shown 52 against 32. The repeats showed that batching was often
off. Once the code is cached, the feeders start together and visit the servers in the same order, so a machine receives everything
in about 5 of every 37 ms, and `BatchPolicy` counted only received frames. The local model has two machines and cannot show that.

The longer interval costs the echoed ticks 11.4-12.1 ms at p50 instead of 7.8-8.4. The ceiling moved little: with echoes,
3 million/s had a p99 of 460 ms before and 52-66 ms after, and 4 million/s saturates the busiest machine in both.

## Long holds of the node's lock

| Scenario | Longest round trip of another client |
| --- | --- |
| `bench/network/lock_stalls.scm`, 2 million remote links | 940 ms, while the watch table rehashed; 9 ms with 128 shards |
| A node is killed while another has a million monitors on it | Over 3.5 s, so the survivor was reported down; 1.5 s after the fix |

In the second, the withdrawal of every monitor was retried at once, each with a hold and a directory lookup. While the node is
down they are now retried 1,024 at a time. The remaining 1.5 s delivers the million `down` messages. Slicing that would let a signal of
the next epoch precede the failure of a watch, which the guarantees forbid.

## Current rules and thresholds

1. The sending worker encodes the value, and appends it to its **outbox** without the node's lock. An unusual signal or target takes the lock, which first drains every outbox.
2. Every 100 µs, and before it idles, a worker drains its outbox into the channels. In a loop of `async`, the interval is 500 µs. One thread at a time encrypts and writes for all workers.
3. The polling thread sorts plain messages into one **inbox** per worker, and copies them into mailboxes outside the lock. Any other frame waits for the messages before it.
4. `recv` decodes straight into the receiver's heap, unless the message refers to code, segments or cells.

`node/outboxes.cpp` has the conditions of each step. When a node fails, each other node reports its links and monitors in steps of a few milliseconds, at about 0.5 µs each.
