# Paths for heartbeats

## Problem

A heartbeat was an ordinary packet of a channel. It waited behind the channel's data, behind the other channels of its connection, and for TCP's
retransmission timer. So a client on 1 Mbit/s got node-down for a result of 1.4 MB, and separate nodes reported each other once packets were lost.

The timeout is 3.5 s from the sending of the last answered heartbeat, and the next leaves 0.75 s later. That leaves 2.75 s for a round trip. At 1 Mbit/s one
window of 1 MiB takes 8.4 s. TCP's timer starts at 200 ms and doubles, so four losses in a row suffice, or three of a SYN.

All figures are from `tests/faults/false_reports.py`, on a machine with a load of 30 to 100. Its kernel has no netem, so a TUN device drops the packets. The slow link
is the token bucket of the cases. It passes 256 KB at once, which defeats any estimate of the rate, and then queues 2.06 s and drops the rest.

## Design

1. An overdue heartbeat is repeated on a **priority lane**, which overtakes the queues of the router and of the ring, and as a **datagram**. The answer is the existing stall notice:
   it has no epoch and no offsets, and confirms nothing. A healthy channel sends neither, so idle traffic is unchanged.
2. Each connection has a **window** of what its peer's router has been measured to read in 0.4 s. That bounds the wait of the priority lane.
3. An answer by datagram counts only until the connection has delivered nothing for 4.25 s, or 20 s if datagrams are late or lost too.

The per-channel adaptive windows and the rule that progress postpones the timeout are deleted.

| Option | Verdict |
| --- | --- |
| Only UDP | Fails behind a firewall that follows the manual of 0.3.0, and through a TCP proxy. |
| A second TCP connection for heartbeats | Doubles the handshakes of 400 clients, and still has TCP's backoff. |
| A window from the kernel's `TCP_INFO` | Rejected on paper. A proxy or an SSH tunnel acknowledges at once, and so does the kernel of a slow reader. The peer's router acknowledges checkpoints instead. |
| Let small data follow the heartbeats over UDP | Rejected on paper. A link with blocked TCP would then half work for ever. |
| Datagrams always count for 20 s | A firewall that blocks only TCP would be reported after 20 s. |
| Datagrams count for 4.25 s only | Built first. With 16 machines behind the slow link, 14 of 16 tasks failed: one flow can starve for longer. |

A dead connection and one that is backing off look alike, so no single timeout gives both "within 5 s" and "no false report". The datagrams tell them apart: if they
are prompt, the link is not congested. While they arrive, the kernel's limit of 2.5 s on unacknowledged data is also raised to 15 s. A new connection only sent the same data again.

**The first window.** Starting at 16 KB and doubling would cost a first result of 4 MB eight round trips, and a client runs few jobs per connection. Where datagrams pass, heartbeats
do not depend on the window, so it starts at 128 KB and can grow 16-fold per round trip, until one acknowledgement is late. An idle connection keeps its window. Before,
a client paid four round trips for its first megabyte after every idle period.

## Slow link: what each step gained

| Step | 4 machines | 8 machines | 16 machines |
| --- | --- | --- | --- |
| Before | 3 or 4 of 4 tasks fail | | |
| Priority lane and window, with UDP blocked | No timeout | | Upload: none. Download: 10 of 16 tasks fail. |
| With datagrams that count for 4.25 s | No timeout | 5 of 8 downloads fail; 12 timeouts in an upload | 14 of 16 downloads fail; 70 timeouts in an upload |
| 20 s on a congested link, and the kernel's longer limit | | Timeouts in 6 of 18 downloads, and 1 of 8 uploads | Timeouts in 3 of 12 uploads, one after a backoff of 20 s |
| A tick 250 ms after an idle heartbeat; TCP backs off to at most 2.5 s | | Timeouts in 3 of 6 downloads, and 0 of 6 uploads | 0 of 6 uploads |
| Repeat after 250 ms, not 750, while 64 KB are unacknowledged | | 0 of 28 downloads | **2 of 4 downloads**, with 2 and 16 failed tasks |

The last three rows differ in TCP's minimum timer too (below), and the counts are small. The late failures had one cause: a datagram takes 2.06 s through the full queue, so one that leaves
in the first 1.4 s must escape its drops. The extra tick costs an idle node one wake-up per 750 ms.

**Limit.** 16 senders overflow that queue even with first windows of 16 KB. With UDP blocked, TCP then stalls for longer than the timeout. With UDP, the remaining failures were not traced; drops
of the first datagrams would explain them. A receiver that divides one window among its senders would remove the overflow, and was not built.

## Packet loss

At 3% neither the old nor the new code had a timeout among 8 nodes in 20 s; the reports need the 22,350 channels of 150 nodes. So the comparison used 20% among 16 nodes, for 30 s:
21 timeouts before, none after, and none with UDP blocked. **So TCP's options, not the datagrams, do most of the work against random loss.** That held with `TCP_THIN_LINEAR_TIMEOUTS`, and again with the timer of 20 ms in its place.
A dial also starts a second attempt after 250 ms, since the kernel repeats a SYN only after a second. That was not measured by itself.

| TCP's minimum timer (`TCP_RTO_MIN_US`, Linux 6.15) | p99 of a call at 3% loss, ms |
| --- | --- |
| 200 ms, the default | 219, 221 |
| 20 ms | 48, 48, 52 |
| 8 ms | 26, 27 |

20 ms was chosen. The machines of [job latency](job-latency.md) stop for 10 ms ten times a second, and 8 ms was not tried on them. With the short timer, linear timeouts would send
a delayed packet ten times, so only older kernels get them.

## Overload must not add packets

On 150 machines, crowded client machines stayed at 280,000 segments/s for 20 s after a server returned ([where the time goes](where-the-time-goes.md)). 100 clients that probe 150 silent
peers in every tick would send and receive about that many, and the repeated heartbeats would have tripled it. So above 32 unanswered peers they take turns, down to one in 750 ms.
In the simulator, a node that loses 150 peers now sends 2.0 times its healthy rate. **This was not tried on those machines**, and what starts that state is not known.

A wrong guess: the returning server's stale records make every client probe each server. In the simulator a client sends only about 50 more packets after a cut of 60 s. Asking
the suspect privately before flooding the suspicion changed nothing (86 packets against 85), and was removed.

## Joins

400 clients that listed 57 addresses opened 22,800 handshakes at once, and a router closes the oldest above 512: all 400 failed, or 153 on four cores. A client now tries three addresses,
from a random one on. An error starts the next, each retry adds one, and after 2.5 s without an answer the rounds double. All 400 then join in 2.9 s, or 5.8 s on four cores.
After the join it tries, one at a time, the addresses that no server advertises, because those may be its only way through a NAT. Raising the limit of 512 would only have moved the failure.
