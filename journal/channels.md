# Channels and membership

Unless a line says otherwise, figures are from a 32-core virtual machine that was shared with other builds
(load average 30-45), so they are pessimistic and differences under 10% are noise.

## The problem

At the fleet load 150 nodes form 22,350 ordered pairs, and each carries about 27 messages/s. Anything that a channel costs
per message or per second (an acknowledgement, a heartbeat, a timer) is then as large as the traffic itself. And 400 clients
each touch a few dozen servers per job after seconds of silence, so a handshake would add a round trip to most jobs.

## Epochs are counters, not nonces

The starting design derived an epoch id from a nonce of each side, and closed idle channels by a handshake. Both cost a round
trip. Incarnation ids are already random, so a counter per pair is enough: it starts at 0, either side increments it, and the
higher value wins. The first frame then needs no handshake.

The price is that the counter can never be forgotten, or a delayed packet could be applied twice. So an idle channel is not
closed but shrinks to 40 bytes, and an exited peer to its 8-byte id. Those ids are never freed.

A side that ends an epoch probes the peer until it answers. Without that, an idle peer's first message after a healed partition
would use the old epoch and be reported lost.

## A lane is a byte stream

Options: a queue of frame objects with sequence numbers, or one buffer with byte offsets. With offsets a send is an append, a
packet is a slice, and large frames need no separate fragmentation. The router keeps no record per message either: after a
bounce or an epoch's end it parses the retained bytes. Only the second was built.

## Heartbeats

Every packet is a heartbeat, an echo and an acknowledgement, and a pure acknowledgement waits 250-500 ms. A test sends 100
frames each way over 10 s and counts exactly 100 packets each way. The planned vector of heartbeats per machine was not built.
Ticks fall on multiples of 250 ms of the machine's clock instead, so the router finds its nodes' heartbeats together.

A wrong guess: that without the echo rule a one-way partition takes twice as long to report. Here the deaf side times out and
its new epoch number reaches the other side at once, so 1,500 random seeds found no difference. The rule matters when delay grows
without bound, and that is its test.

A node that was stalled allows its peers one more second, once. Otherwise it would end every epoch on resuming.

## Idle cost

| Change | Percent of a core, two nodes over TCP, three runs |
| --- | --- |
| Tick every 250 ms | 0.126-0.144 |
| Tick every 750 ms while channels carry only heartbeats; anti-entropy backs off | 0.113-0.132 |

Less than expected: a wake-up costs about 100 µs on this machine, and 7 of the remaining 13 per second were the watchdog's and
the node collector's.

## Membership

Two hash rings give each server at most four neighbors. Clients are not gossiped, because 4,000 of them come and go. A client
first subscribed to one server; it now uses two, so that its list does not lag by a timeout when one dies silently.

A report that a live member is down is treated as a suspicion. Otherwise a node that returns from a partition would spread its
belief that everyone else is down.

1,000 real nodes on the one machine: joined in 6.4 s with 52 CPU-seconds and 254 MB of gossip; idle at 0.057% of a core,
11 packets/s and 9.9 MB each; no timeout. A paused node left `(nodes)` after 4.6 s and was back 0.07 s after it resumed.

## The message path

`bench/network/run_node_pair.py --paths tcp --benchmarks throughput`, in million messages per CPU-second over both nodes. The
first profile was flat: about a third in the codec, a fifth in routing and channels, no function above 9%.

| Change, by itself | Result | Kept |
| --- | --- | --- |
| A raw buffer instead of three string appends, with `std::ranges::copy` | 6.0% of the profile before and after: the copy was not a `memcpy` | no |
| The same with `memcpy` | 6.0% to 4.0% | yes |
| Link-time optimization | The link had not finished after 10 minutes | no |
| Spin before sleeping on the node's lock, 4 workers | 0.58-0.62 to 0.45-0.59 | no |
| Buffer consecutive messages to one target on the worker, 1 worker | 1.21-1.30 to 1.39-1.48 | yes |
| The same, 4 workers | 0.41-0.88 to 0.65-0.93 | yes |
| Move a lane's queues out of line (100 nodes of `tick_load.scm` on 6 cores) | Channel code from 7.1-7.3% of the profile to 6.8-7.0% | yes |

One recursive lock guards all protocols of a node. With four workers a quarter of the samples were in its system calls. It was
kept because the fleet runs five nodes per core, where there is no contention, and because every service stays single-threaded
and simulable. A node with many workers does not send faster than one with a single worker.

On idle virtual machines, three runs: 1.97 (1.89-2.63) with one worker per node, against a target of 2.4, and 0.77 (0.77-0.81)
with four. An idle node there uses 0.071-0.076% of a core.
