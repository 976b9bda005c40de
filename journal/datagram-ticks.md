# Ticks between separate nodes

## Problem and roofline

In the spread layout a pair of nodes exchanges 27 ticks a second, so each tick was one TLS record, one `send`, one wake-up and one `recv`. Among 30 processes at 120,000 messages/s,
a C++ mesh without encryption takes 14.8 µs per message over TCP, and 5.4 over UDP with `sendmmsg` and a timer for reading. Alate took 38.7.

## Design

The channels already have offsets and acknowledgements, so datagrams need no second reliable protocol. **A datagram has every unacknowledged byte of its lane, and the next packet on the
connection repeats them.** No packet can then follow a gap, so there is no buffer for reordering, and the next tick repairs a loss. If the bytes exceed 1,100, the connection takes them, which also
bounds what a channel sends without congestion control.

Only plain messages that are not urgent qualify, from a node without a router, while it sends over 500 a second to at least 16 peers, and to a peer that has answered a datagram in the last 5 s.
Tasks and calls stay on the connection and wake the receiver at once. A receiver of over 1,000 datagrams a second reads them every 4 ms.

| Option | Verdict |
| --- | --- |
| All small packets as datagrams | Rejected on paper. Acknowledgements wait 250-500 ms, so a lost last packet is repaired after up to 750 ms, against 25 with TCP. |
| Sequence numbers and timers between routers | A second protocol, outside the simulator, with an acknowledgement per tick. |
| Any node with 16 peers, at any rate | Built first. At 133 ticks/s per node, 2.7 packets per tick were sent, with the probes of the path. |

## Results

CPU time of all nodes per tick, on 8 cores of a machine with a load of 30 to 110. The median latency rises from 1 to 2.5 ms. The rows with 150 nodes are single runs.

| Nodes, ticks/s | Before | After |
| --- | --- | --- |
| 30, 120,000; three alternating runs | 38.7, 36.7 and 36.3 µs; p99 8.7, 12.3 and 11.7 ms | 17.3, 17.4 and 19.5 µs; p99 5.9, 5.1 and 4.9 ms |
| 150, 150,000 | 51.0 µs, p99 79 ms | 46.0 µs, p99 65 ms |
| 150, 250,000 | | 29.7 µs, of which the workers take 17; p99 163 ms |

With 150 nodes the 8 cores were saturated, so those latencies say nothing. 2.7 cores went to the catalog's supervisors, which have nothing to do with ticks; with 30 nodes they take a fifth.
Datagrams and the timer were not measured separately. **The target of 20 ms on 150 real machines was not measured.**

## What is left

Of the samples with 30 nodes, `sendmmsg` has 21% (on loopback it includes the receiver's half), `recvmmsg` 6%, and encryption 14%. Most of the last is OpenSSL 3's lookup of parameters by name and
cache misses on 2 contexts per peer, not AES. Avoiding it needs our own GCM code, for about 2 µs. No other function exceeds 3%.

Each received message tested its target against a tree of pid leases, which took 5% of Alate's time on a loaded executor. A hash table of bit masks (`SerialSet`) took it out of the profile.
