# Headroom: 1,000 nodes and ten times the fleet load

Real machines: `bench/main_job/run.py --headroom` against 25 nodes on each of 40 virtual machines of 8 cores, with 500
clients and one driver on each of 8 more of 4 cores. Such a cluster costs 6 core-hours a minute, so every row is one run,
and each of the four sets of machines was a different one. Times are p50 / p99 in ms.

| Run | Machines | Load | What-if | Desk | Monte Carlo | Tick |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | A | Jobs only, 1 MB shards, 15 s | 13 / 26 | 25 / 48 | 94 / 196 | |
| 2 | A | With 6 million ticks/s | 30 / 58 | 47 / 79 | 159 / 273 | 9.6 / 24 |
| 3 | A | Everything, 20 MB shards, 60 s | 41 / 99 | 74 / 243 | 312 / 5,324 | 26 / 28,750 |
| 4 | B | Everything, 1 MB shards, 25 s; with the fleet's fixes and urgent frames | 26 / 68 | 54 / 231 | 209 / 933 | 11 / 7,334 |
| 5 | B | The same with the fan-out rank | 22 / 53 | 45 / 98 | 159 / 486 | 11 / 27 |
| 6 | B | 20 MB shards: 15 s of calm | 24 / 60 | 49 / 105 | 171 / 380 | 12 / 31 |
| | | then a machine cut off and healed | 41 / 907 | 78 / 1,341 | 219 / 3,179 | 20 / 1,330 |
| 7 | C | With the locate back-off: 77 s of calm | 25 / 106 | 49 / 163 | 174 / 669 | 11 / 31 |
| | | A machine cut off and healed | 30 / 865 | 57 / 982 | 212 / 1,557 | 12 / 455 |
| 8 | D | With bounded membership traffic: 345 s of calm | 21 / 58 | 43 / 118 | 152 / 690 | 10 / 30 |
| | | A machine cut off and healed | 25 / 309 | 50 / 411 | 166 / 1,255 | 11 / 356 |

No run gave a wrong answer. One batch job failed in run 7. One more run was lost, because the partition began during its
setup. In run 7, the hypervisor took 0.5 to 1 core from three of the client machines, and the drivers' desk p99 over the
whole run ranged from 356 to 1,606.

## Wrong guesses

- I expected the packet rate to stop the first run: 39 connections per router, flushed every 2 ms, through a user-space
  tunnel. It was 64,000 segments/s in and 82,000 out per machine, and cost half a core each in the router and the tunnel.
- I expected a million channels with heartbeats to be expensive. They cost 0.25% of a core per node.
- Clients now have random heartbeat phases, so that 500 of them do not wake together. That has no measured gain.
- In `ticks.scm` all feeders visited the servers in one order, so at any instant most ticks went to one machine.
  `--headroom` shuffles them, which gives the diffuse traffic that the load is meant to have.

## Many batch jobs

Priority followed an account's use of one node and of one machine. Each of 20 batch jobs gets a quarter of a core per
machine, so each new slice looked lighter than a Monte Carlo job, or than the tick feed once that had a backlog. The feed
then never became idle again, and starved for the rest of the run.

One option was to return CPU time with each result and send the total with later tasks. It misses a job's first map, whose
tasks all leave before any result arrives. Instead a task carries the number of nodes of its map, and the executor assumes
that the others are as busy as itself. Run 5 against run 4 is that change, plus seven minutes of unrelated commits. It cost
2% of the valuations per core-second (11.1 to 10.9 million). Thousands of separate `async` calls still look narrow.

## The failure

The cut itself is covered by hedging. Three things were quadratic.

- **Killed clients.** Run 6 followed the lost run, whose 3,500 clients had been killed. They were still subscribed, so the
  first membership change made servers probe them, and each router asked the 39 others for each of them four times a second.
  The otherwise idle cluster then carried 35,000 segments/s per machine instead of 1,000. The cause is inferred from those
  rates and from a profile in which only routers ran. Searches now back off to one in 4 s and share packets, and a client that
  gets `SIGTERM` or `SIGHUP` announces its exit. No later run had killed clients, so the gain is not measured.
- **The return of a machine** saturated its router for 8 s, and its nodes and three or four healthy ones were reported down. My
  first guess was dataset copies from nodes that regain a majority before they reach the other holder. That does happen in the
  simulator, and repair now waits 3 s after a node returns, but run 7 was no better. The larger cause was that each of 25 nodes
  exchanged digests of 1,000 records with each of 975 peers. Exchanges now wait for each other, and are skipped once the table is
  repaired. One returning node of 200 simulated ones sends 116 KB instead of 509.
- **Each suspicion woke every client.** The healthy nodes that were reported down were on the machines that the clients had
  connected to, where one node has 500 subscribers. Subscribers now get at most one update per 0.4 ms times the number of servers.

With the last two changes, run 8 reported no healthy node as down. The 10 s after the heal are still the worst of the failure:
the desk p99 in them was 950 over the six drivers that had finished checking. That cause is not established.

## 1,000 nodes on one machine

`bench/main_job/many_nodes.py` on 22 cores that builds and tests kept at a load of 40 to 70, so times vary severalfold.

| Problem | Change | Result |
| --- | --- | --- |
| Every join and every client's exit was flooded in its own frame | Changes that follow a flood wait up to 30 ms | Start: 6.7 s and 52 CPU-seconds to 2.4 s and 29, in one alternating pair that includes the next row. Later starts took up to 19 s. |
| Selecting registrars compared 1,000 machine names per key, and any client's exit repaired every key. A false node-down repaired every key too, which caused more of them. | Candidates are computed once per change, and clients cause no repair | Publishing 12,000 datasets failed with a node-down, and now takes 4 s |
| A 50 MB broadcast made 800 threads runnable, and nodes timed out after 7 to 12 s | No huge pages, since page clearing was 55% of the profile | Still failed; not kept |
| | No prefault thread without an idle core | Still failed; kept |
| | At most 32 downloads of a blob per machine | Passes |

Delaying suspicions like other changes was a mistake: 9 hops each way at 30 ms use most of the second that a refutation has.
They now pass at once, and the timeout is 1.5 s at 1,000 nodes.

A node that relays a graph to three others holds up to 33 MB of buffers, with a 10 MB graph as with a 50 MB one. The limit in
`large_graph.scm` was set on 4 nodes, where none relays to three, so this benchmark allows 40 MB instead of 20.

## 150 separate nodes

`tick_load.scm` for 6 s on 150 `alate node`s, on 8 machines of 4 cores. The false node-down at 100,000 messages/s no longer occurs.
The heartbeat phase is not what fixed it, because two runs without the phase passed too. The message path had become cheaper.

| Messages/s | Round trip | Cores busy |
| --- | --- | --- |
| 20,000 | 3.0 / 12 | 48% |
| 100,000 | 4.6 / 30 | 73% |
| 200,000 | 14 / 116 | 84% |
| 600,000 | Node-down | up to 99% |

Without a router nearly every message is a packet, and a machine managed about 80,000 a second each way. At 600,000 messages/s the
network device of seven machines dropped 5,000 to 22,000 packets each, and TCP connections made no progress for 2.5 s. The peers really
were unreachable. Delaying flushes in a separate node could turn that into latency, but at 27 messages/s per pair it would take
about 100 ms to share a packet. It was not built.

## Left as it is

- A client's exit sends a frame to every server. 4,000 exits take about 3 s on 40 machines.
- Above 256 servers a client does not prefetch dataset locations, so most jobs pay a second round trip. A catalog of 12,000
  datasets would add megabytes to each of 4,000 clients, and their first jobs would still set the p99.
- A router keeps up to 2 MB of queue per node after a large broadcast.
- A killed client is probed for a day, once a minute after the first ten.
