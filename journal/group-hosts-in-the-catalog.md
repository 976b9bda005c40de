# The hosts of process groups are in the catalog

This replaces the mechanisms of [process-groups.md](process-groups.md), [former-group-members.md](former-group-members.md)
and the `bug-*group*` entries.

## Problem

At 0.3.0 a lookup had to decide, from gossip, whether an unreachable node might have members. That took eleven rules (a registrar's
cache, presence tables, relays, versions, two kinds of quorum, a restart quorum) and an unsynced file of clients. Ten cases, five unit
tests and three simulator seeds still failed, several by omitting a member without an error: after a power loss, a restart of the
machines that had missed a join, a partition of over five minutes, or a new server in an even split. Each earlier fix had added a rule.
Together they imitated a consensus on one fact, the set of nodes with members, and the catalog already provides consensus.

## The rule

`group-members` lists every member, or raises if it cannot reach the catalog or a node with members. A server counts until it exits,
restarts or is decommissioned, and a client for five minutes without contact. `'reachable` omits the nodes that are down.

A model reviewer proposed this, with a Spin model of one migrating member: one request per host misses it, and "register with each
host, read the keys until no host is new, then collect" does not. The rest was decided while building it.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| A put that commits after its timeout | Proposed: a serial in each key, never reused. A late put then leaves a key that nobody deletes, and that fails lookups when its node is down. | One record per node, which each of its transactions compares and replaces. Puts and deletes are idempotent, so after an unknown outcome the node repeats them, and never lists its own keys. |
| Expiry of a client | By the channel's silence: one server's view, wrong in a partial partition, and a join could return just before the deletion. | The record is a lease without clocks. The deletion is conditional on a revision that was seen for 320 s, and each join on a client replaces that revision. Time without a quorum does not count. |
| A client that returns later | Proposed: its processes have left. A laptop would silently lose its subscriptions overnight, which 0.3.0 did not do. | It writes its keys again. |
| Registration of a lookup at a host | State per lookup needs cancellation, and expiry for a crashed caller. | The host returns its count of departures and keeps those of the last 30 s. An older count makes the lookup start again. |
| A member in transit | The Spin model moves it atomically; the real commit reaches the destination later. If the destination waits for undecided arrivals, a crash of the source fails lookups for the 10 minutes that the snapshot is kept, or forever for a daemon. If it lists them, it lists a process whose migration was aborted and that has left. | The source keeps its key until the arrival is confirmed, and the lookup carries the route to the destination, which commits it. A drain waits for that. After a crash of the source the process is not listed unless it starts, and its monitors have reported node-down. |
| "Has restarted" | Gossip's replaced names are lost in a restart of every server, and a name can be taken across a partition. Comparing join orders needs clocks. | A starting server deletes the records of its store that have its name or another run id, which covers a restart with fewer nodes. For a replaced disk, a node of the same name and machine must answer after the record was read. After a recovery, the cluster id differs. |
| Over 1,000 hosts | Pages have different revisions, so a member can move from a later page to an earlier one. Two equal scans do not exclude that. A version key per group would serialize all joins in the gateway's batcher. | List the nodes' records, which last as long as their nodes. It is slower and raises more often, but gives no other answer. |
| `'reachable` without a quorum | Proposed: the last known records. A new client has none, and would get the empty list for a healthy group. | Ask every live server and every client that this node has heard from. It needs no state. |
| A refused join | 0.3.0 left the process a member, with an unknown outcome. | It has no effect. The node is the authority, so a key that commits late adds no member. |
| The drained processes of `--load` | A record of their own would need its own expiry and restart rules. | They join an internal group, and the next start waits for its hosts. Every `--load` program therefore waits for the quorum, without blocking its node's start, since the machines of a cluster start in turn. |

A lookup starts with the hosts of the previous one, which saves the first of two reads. While it waits for a host it reads the keys
every 0.5 s; otherwise an isolated caller would wait 3.5 s for the host and then 4 s for the catalog.
A key is deleted 100 ms after its last use, so a member that moves back and forth costs no commit.

## Cost

`bench/catalog/groups.py`, three machines on one host with 32 cores and a load average of 40 or more, alternating with 0.3.0:

| | 0.3.0 | Now |
| --- | --- | --- |
| Lookup of 3 members, ms (3 runs) | 0.27, 0.12, 0.28 | 2.3, 3.7, 2.3 |
| First join of a group, ms | 0.24, 0.07, 0.15 | 1.8, 2.5, 1.6 |
| Migration of a member between two hosts, ms | 0.88, 0.23, 0.44 | 0.68, 0.63, 0.28 |
| Drain of 15,000 processes, each in a shared group and one of its own, s | 0.77, 0.63, 0.65 | 1.38, 1.23, 1.37 |

With 400 clients (one run of 0.3.0, two now), in cores used by the three etcd processes together:

| | 0.3.0 | Now |
| --- | --- | --- |
| No members | 0.044 | 0.044, 0.047 |
| Each is a member, and renews every 20 s | 0.044 | 0.049, 0.054 |
| Each looks a group up once a second | 0.044 | 0.46, 0.45 |
| All join at once, s | 0.05 | 0.15, 0.07 |
| Lookup of those 400 members, ms | 11 | 24, 38 |

So a lookup costs about 1 ms of etcd's CPU time and one synced log entry, because each read is ordered through the log. Concurrent lookups of
one group on one node share a read. Not tried: a final read that only the hosts answer, which would need a lease on the set of hosts.
A program that sends to a group in a loop should keep the list.

## Tests, and what went wrong

`GroupHistory` checks each simulated lookup against the true members, with no exemption. A refusal needs an outage of the catalog, or of
the named host while the model allows it a record. Removing the final read, the departure log or the forwarded routes each fails a scenario.

- The first 5,200 seeds had one violation, in the checker: it sampled the hosts every 100 ms and missed a reservation that had just begun. A further 4,000 had none.
- The simulated catalog commits a request of an isolated client up to 8 s late, so one renewal can postpone an expiry. The test's first bound was wrong.
- The endpoint probes a peer that has been silent for 10 minutes only about once a minute. That did not matter while hosts expired after five,
  so a lookup now probes each unreachable host itself.
- The first version kept the records of machines that were lost in a forced recovery. Reading the recovery procedure found that; no test had.
- A model tester found that 100,000 concurrent lookups of different groups raised on a healthy cluster, because their reads queued in the gateway
  for over 4 s. A node now has 16 reads in flight, and a failure also fails the waiting ones. The burst then takes 10-16 s; one unlimited run that passed took 5 s. Limiting whole lookups instead would let 16 that wait for a dead host delay all others.
- That queue was first-in, first-out. During one user's 200,000 lookups (53 s on a loaded machine), another user's lookup in a task no longer raised, but waited 52 s.
  The queue now serves accounts in round-robin order, and lookups are shared only within an account. The slowest of 96 such lookups, half of them in tasks, then took 0.07 s, and the burst 49 s (one run each).
- A model tester found that a client's first lookup after a sleep of 325 s omitted its own member: its read overtook the transactions that restore its keys.
  A lookup now counts its own node as a host if that has a reservation at the start. Adding the local members to the result instead would miss one that departs meanwhile,
  and waiting for a renewal would cost each lookup on such a client a commit. Other nodes still omit the member until the keys are back, 0.5 s in that run.
  The first test passed without the fix: with a second member on a server, the lookup reads twice, and the keys were back by then.
- The periodic sweep changes every simulated trace. Seeds 826318 and 828233, which show faults outside groups, replay their violations only at 320bb45a.
