# The per-machine router

## Problem

150 nodes on 8 machines exchange 600,000 small messages/s, so a pair of nodes exchanges about 27 a
second: too few to batch. A bare C++ probe made before this work (no TLS, no interpreter, no hop from node
to router) had a p99 round trip of about 8 s with a TCP connection per pair of nodes, and 8-14 ms with one
per pair of machines.

## Structure

- **The route is in the node id** (40 bits of router id). The alternative was to gossip a route per node.
  Clients are not gossiped and their pids travel inside messages, so that needed a lookup protocol above the
  transport, or 16 more bytes per frame. Among 4,000 live routers, two share an id with probability 7e-6.
- **No standby process.** The first plan was an active and a standby router that watch each other. A test or
  an operator that stops both defeats it. The nodes already see the socket close and the ring stall, so they
  start the new router, under a file lock. Under the full load a killed router was replaced in 21 ms and a
  stopped one in 502 ms; the worst round trip in that run was 660 ms, with no loss and no link fired.
- **A star on each machine.** Rings between every pair of nodes would save a hop, but 1,000 nodes would need a
  million. The round trip through the router is 5 µs when it and both nodes have a core to spin on.
- **epoll directly, not Asio.** Scheduler workers drive the loop, release the lock while they wait, and must
  arm the rings' notifications just before they block. Asio has no hook at that point.

## Measurements

`bench/network/tick_load.scm`: 150 nodes, 2 million processes, 600,000 messages/s (ticks plus echoes), TLS.
8 virtual machines of 4 cores, joined by user-space tunnels with a 2 ms round trip. The tunnels run on the same
cores and take about 13 points of "busy", which is given for the least and the most busy machine. Each row is
one run of 6-8 s unless it says otherwise, so differences under about 5 points or 3 ms of p99 are noise.

### Link and flush policy, with a one-phase batch

| Path from a node | Flush | p50 ms | p99 ms | Busy % |
| --- | --- | --- | --- | --- |
| Direct TLS, 150 separate `alate node`s | at once | failed | failed | |
| Rings | at once | 9.1 | 44.4 | 78-89 |
| Rings | 0.5 ms | 5.9 | 15.4 | 64-74 |
| Rings | 1 ms | 7.6 | 16.0 | 54-69 |
| Unix sockets | 1 ms | 7.5 | 15.7 | 51-73 |
| Rings | 2 ms | 10.3 | 16.6 | 45-65 |
| Rings | 4 ms | 16.6 | 24.3 | 38-57 |

Direct connections ended in a false node-down both at 100,000 and at 600,000 messages/s. (On one 32-core
machine the same 150 nodes do carry 20,000 messages/s.)

Wrong guesses: I expected the cost to follow the message rate, and rings to beat sockets clearly. At 0.5 ms, a third
of the rate still kept 52-67% busy. The cost was wake-ups: 76,000 context switches a second per machine at 2 ms,
most from each feeder's 2,000 timers a second, each with cold caches.

### Two phases, and timers that wait for the batch

With one pass per interval, a reply is written just after the router has read the rings, and waits a whole
interval. Now the router delivers, waits 40% of the interval and transmits. It also tells each node when the
next batch is due, and the node extends shorter waits to then. I made both changes in one step. The first adds
no packet and can only cut latency; the second can only add latency, and cut context switches to 36,000 a second.

| Flush | p50 ms | p99 ms | Busy % |
| --- | --- | --- | --- |
| 1 ms | 5.4 | 13.1 | 48-65 |
| 2 ms (3 runs) | 7.2-7.3 | 12.3-13.1 | 34-54 |
| 3 ms | 9.5 | 16.0 | 27-46 |

2 ms is the default: it is the shortest of these that keeps half of all cores free, and every hop of an
interactive job pays the interval too. The first 5-minute run gave p50 8.1 ms, p99 19.9 ms, a maximum of 91 ms,
and 49% busy on average (62% on the busiest machine).

### When to batch

A threshold on the frame rate was rejected without a trial: one pair in ping-pong exceeds any useful threshold,
and batching would slow it 400 times. `BatchPolicy` counts distinct pairs instead.

That alone batched too eagerly: 150 nodes reading one hot cell on an idle 32-core machine had a 7.5 ms round trip. I
first scaled the interval by the machine's CPU utilization (commit d1fc466). But a batch job keeps every core busy
without making frames expensive: on a saturated 32-core machine, 20,000 messages/s had a p50 of 4.4 ms batched and
1.1 ms unbatched (p99 11.6 and 9.0 ms), and 200,000/s had 6.0 and 2.8 ms (p99 13.1 and 17.7 ms). The interval now
follows the frame rate per core, which estimates the share of the machine that batching can save.

### Spinning

A round trip through two routers takes about 20 µs while all four processes spin, and about 350 µs while they block.
A 100 µs spin cannot outlast the slow case, so each backs off and the path stays slow. The p50 of four alternating runs
on the shared 32-core machine, in µs:

| Router's spin | p50 |
| --- | --- |
| 100 µs | 22, 354, 342, 23 |
| 100 µs with `sched_yield` | 353, 374, 327, 331 |
| 400 µs with `sched_yield` | 28, 29, 32, 112 |

I had guessed that the spinner blocked the thread that it woke; yielding did not help. The router now spins 25 µs per
core, at most 400 µs, without yielding (20, 116 and 164 µs in a later, busier run). It is still bimodal.

### What is left

At 3 million messages/s the router takes 12% of Alate's CPU time and the workers 84%, in a flat profile: context
switches 11%, `memmove` 9%, and the first touch of the target process 6%. One entry was a bug: the cache of pid
origins hashed the high bits of the node id, which the nodes of a machine share (2.2%).

Between two nodes, a message costs about 650 ns of CPU time against a target of 410. The kernel and AES take 14% and
the codec about a third; no other function passes 4%. A larger malloc thread cache changed nothing (1.22-1.28 against
1.25-1.32 million messages per CPU-second). I stopped a link-time optimization build after 8 minutes of linking.

## Current rules and thresholds

A client connects in advance to up to 256 machines, and uses a relay for a server that it cannot dial.
A relay that leaves a check unanswered for 0.6 s is replaced. Traffic between two servers is never relayed. A node that receives over 1,000 datagrams a second reads them every 4 ms.

When a node sees that its ring is not being read, it kills the router: within 0.5 s
if a signal stopped it, and after 1.5 s if it is blocked. A router that is only waiting for a core is left
alone. Neither fault loses a message or fires a monitor. On an idle machine, detection starts with the next
heartbeat or probe, up to 2 s later.
