# Sends and deliveries outside the node's lock

## Problem

In `many_pairs` each process sends one message and blocks. Every send took the node's lock, and the polling thread delivered every
message under it, so four workers did 1.8 million messages/s and one did 3.0. The target was three times one worker.

Figures are from one virtual machine of 8 CPUs that ran both nodes over TCP and nothing else. One worker varied between 2.6 and 3.9
million/s within half an hour, so each row has the figure for one worker from the same minute.

**Roofline.** Four independent pairs of one-worker nodes, which share nothing, did 10.3 and 9.8 million/s together, beside 3.9 and 2.8
for one pair. So this machine allows 2.6 to 3.4 times one worker.

## Options

| Option | Verdict |
| --- | --- |
| A channel or a lock per worker | Rejected on paper. A process that is stolen changes its channel, and bounces, receipts and settling all rely on one stream per pair of nodes. |
| A frame with many pairs | Not built. It would shorten the time under the lock, but every reader of retained frames would need it. |
| A cache of permitted targets per worker | Rejected on paper: one feeder has 250,000 targets. |
| Outboxes behind a shared gate, and inboxes by target | Chosen. The wire format does not change. |

journal/remote-messaging.md rejected an outbox because its rules would be outside the simulated code. They are now inside it: the
simulator's nodes have an outbox and inboxes, with delays of 30 ms in a quarter of the seeds. Three rules were needed, and each is a
safeguard with a scripted test: `InboxOrder`, `ArrivalDrain` and `ExitedSenderMark`. Everything else follows from one rule, that taking
the lock drains every outbox. A 16-bit ticket in the process keeps its messages in one outbox when it changes workers.

## What each step gained

| Change | One worker | Four workers | Kept |
| --- | --- | --- | --- |
| Before | 2.7 | 1.6 | |
| Outboxes and inboxes, by a hash of the pid | 3.0 | 4.7 | yes |
| `prefetchw` of buffers that another core has read, and no steals just after an inbox is delivered | 2.9 | 5.3 | yes |
| Inboxes by blocks of 64 serials (two workers: 3.3 to 5.0) | 3.0 | 5.4 (5.0-5.4) | yes |
| An idle worker spins for 300 µs under heavy traffic | 3.3 | 7.0 (6.6-7.2) | yes |
| A spinning thief does not read the victim's queue, and a thread keeps 32 more lists of free blocks | 3.5 | 8.3 (8.2-8.9) | yes |
| Blocks of 32, an empty poll skips the transport's lock, and the poller delivers its inbox after the poll | 3.2 | 7.1 (7.0-7.2) | no |
| On top of that, a service interval of 50, 200 or 400 µs instead of 100 | 3.1-3.5 | 7.1-7.7 | no |

Wrong guesses: that the lock was the whole problem, when a hash of the pid made neighbouring processes share cache lines between
workers; and that the remaining idle time was an imbalance between inboxes. Samples by thread showed all eight waiting for an even 20%.
What remains is, by the profile, the one TLS connection and the one poller: I estimate that the transport's lock is held for 60% of the
time and the node's for 40%. Separate locks for reading and writing a connection are the next step.

The cost: with four workers, `scatter` does 2.5 million messages per CPU-second instead of 3.5, at 15.3 million/s instead of 15.9. I did not
find out whether that is spinning or the later start of a burst.

## Ticks with one node per machine

Eight virtual machines of 4 CPUs each ran one `alate node`, with 250,000 processes and one feeder of 75,000 ticks/s. Their network is a
tunnel in user space, which takes about half a CPU. Runs lasted 14 to 30 s, and no tick was lost. The p99 was 3,357 ms before, under an earlier version of the load.

| Beside the ticks | p50, ms | p99, ms (target 20) |
| --- | --- | --- |
| Nothing | 1.5 | 4.6 |
| The jobs of 400 clients | 1.7 | 14.2 |
| The batch, with 20 clients | 2.7 | 28.2 |
| The full load, with 1 MB shards, on successive commits | 3.0-8.7 | 91, 1,697, 900, 71, and 609 and 374 with timing probes |
| The same with every thread at nice 19 | 3.3 | 171 |
| The same with an OS time slice of 300 µs | 4.9 | 455 |

**The target is missed under the full load.** I first blamed the tunnel's share of the CPU, and then the preemption of a lock's holder; the
last two rows helped with neither. The sockets' queues were nearly empty when sampled. The probes found 64 to 612 polls of 8 ms or more per machine in 27 s, but under 40 service
calls of that length. Most slow polls were slow in `Reactor::dispatch_events` and the flush after it, which run under the transport's lock, and few waited for the node's lock.
Their number rose with the time that the hypervisor stole, from 19 at 1% to 436 at 5%. One thread reads all connections, including those of 400
clients; reading the servers' connections first, or from several workers, has not been tried. The node collector also ran for 130 to 310 ms every 4 s.

With 19 nodes per machine behind a router, one run of the full load had a tick p99 of 51 ms. The machines spent 18-31% of their time in the kernel,
at 27,000-40,000 context switches/s, the tunnel included.

The 2 ms batch of a busy node has not been measured by itself. These feeders send in bursts, so it should matter little here.

## The capture of a remote spawn

A capture of 64 KB or more already moved into a segment at its second send. Below that, each spawn copied it.

| 500 spawns on 4 nodes, with a book of | Sent before | Sent after |
| --- | --- | --- |
| 100 records | 1,321 KB | 419 KB |
| 300 | 3,899 KB | 445 KB |
| 1,000 | 13,352 KB | 519 KB |
| 2,000 | 601 KB | 601 KB |

A move needs a major collection, so it waits until the copies amount to a sixteenth of the heap. The threshold grows fourfold after each move that
does not make the next spawn small, so a loop that gives each process its own slice makes few. The first attempt gained nothing below
32 KB, because a send copied such a small segment instead of referring to it.
