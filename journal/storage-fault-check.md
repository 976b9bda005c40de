# Storage on real machines under faults

The `storage` workload of `tests/faults` ran from three clients, at about 43 operations a second: puts of 8 B, 8 KB and 320 KB, a quarter of
them dropped, and jobs whose result differs in every run. After the faults each client listed and read everything. The author of the
workload had written the stored format, but none of the protocols. Each machine had two cores and two nodes, and a disk that discards
unsynced writes at a power loss. This was not the fleet load.

| Run | Faults, in order | Confirmed puts, jobs, drops | Reads | Violations |
| --- | --- | --- | --- | --- |
| 1 | Eight machines start at once (1.9 s). Power loss on all, twice; the second restart is staggered over 7 s. One voter returns with a disk from two starts before, and another with an empty one. The leader and another voter are cut off for 5.5 minutes while the clients reach both sides. | 4,941, 4,299, 948 | 10,454 | 0 |
| 2 | Growth from one machine to five. A rolling restart with drains (the same build, since no earlier one has this wire version). The first machine and the leader are destroyed within about a second. | 10,895, 10,034, 2,689 | 23,266 | 0 |

Run 2 had no failed operation during the growth or the rolling restart, and two submissions with an unknown outcome at the destruction. On the
smaller side of the partition, a put, a submission and a listing each raised in 4 s.

Anomalies:

- **308 drops failed during the partition.** A client keeps one server as its catalog host, and those on the smaller side never left
  it. It now moves after 0.5 s without a quorum (`catalog_service_test.cpp`). The real run was not repeated with that fix.
- **Throughput halved during the partition, and one put took 6.1 s.** The failed drops took nearly 4 s each. Probably a put whose coordinator
  is on the smaller side also waits out that node's timeout before it tries another; this was not traced.
- `replica_damaged` was logged once, on the machine with the old disk, which lacked later files.

## Partitions among the servers

A later fleet run (fault-testing.md) broke guarantees 3 and 4 while clients reached servers that were split. The random scenarios had
missed both: they waive availability under overlapping faults, and time no operation. `partition_test.cpp` now checks them, with 100 seeds each.

| Cause | Fix |
| --- | --- |
| Any attempt numbered over 3, hedges included, fetched its dataset wherever it ran, and a failed fetch was the task's error. | The caller allows a fetch after three misplaced attempts, and a failed one returns the task to it. |
| That was the only suspected cause, and with its fix seed 1 still failed: the client believed one side's gossip that the holders were down. | If no replica seems reachable, it probes the named holders. |
| An entry on the smaller side could not look up a name that was put since. | After 200 ms the client looks it up, asking up to one server per machine. |
| Puts and submissions checked for a quorum once, at 0.5 s. The steps of other job operations had separate timeouts (5.75 s for a cancellation). | `QuorumMonitor`. A fixed deadline was rejected, because it would end long uploads. |
| An inline put returned when only its coordinator had the record. | It waits for the second holder, which costs a round trip. |

The first fix leaked the route of the returned attempt, in 6 of 1,500 random seeds. It was committed after only the fixed seeds had run.

In a fleet run with the first three fixes, about 55 of 230 jobs still failed in a split into four pairs (93-98 before). In all of them the
map's caller was a server, whose side probably had no copy. Serving those would take a relay through a client, which was not built.
A client whose two subscriptions are both on the smaller side also takes the whole majority for down.

Checked and left:

- With two machines an inline put is confirmed on the only voter's disk. So is the name of every file, and guarantee 1 promises no
  tolerance of a machine's loss below three machines.
- A cache serves a dropped dataset briefly. The value is still the name's only one, and a linearizable read would contradict guarantee 3.
- Commit markers are synced every 0.5 s. After a power loss on every machine, a younger dataset needs the quorum to be found.

## A client on the minority side

The test of a map whose entry is cut off had been narrowed to a split of 7 and 1, because a client subscribed to the minority took the
majority for down. It passes with 5 and 3 since clients probe suspects themselves. Two further tests, of 100 seeds each, found more:

| Cause | Fix |
| --- | --- |
| A client that joined through the minority accepted its down records. | `Membership::request_refutations`. Sending a server its record did not suffice, because one that has refuted before does not answer; a digest follows it. Treating all down records as suspicions was rejected: every new client would use dead servers for 1 s. |
| A coordinator's catalog failure named no node, so the caller never retried. By the code, that is also why a put raised `unknown` when a paused router was replaced. | The caller retries unless its own quorum probes are overdue. A drop is still not retried. |
| A coordinator in the minority blamed the second holder, so the caller excluded the majority node by node. | It names itself. |
| A late commit named two holders in the minority, which never got the record. A map over that dataset ran for over 20 s. | The retry names the holders that have loaded it. A put that is not retried can still leave such a record. |

## Rerun with gRPC

The same workload, on machines of one core and two nodes. No list of faults was given to the checker, so its check for unexplained
failures reported all 288 of run 3, and they were compared with the fault times instead.

| Run | Faults, in order | Confirmed puts, jobs, drops | Reads | Lost or wrong values |
| --- | --- | --- | --- | --- |
| 3 | Eight machines start at once. The leader, another voter and a third machine are cut off for 5.2 minutes. Power loss on all. Two voters lose power and return, one with the disk of its previous start and one with an empty one. | 18,699, 18,337, 4,733 | 41,569 | 0 |
| 4 | Growth from one machine to five. A rolling upgrade with drains from 3714486, whose clients stay connected. The first machine and the leader are destroyed within about a second. | 20,505, 19,968, 5,235 | 42,713 | 0 |

No operation of run 4 raised an error; the slowest took 5.9 s, at the destruction. In run 3, 17 raised during the power loss, within 4.4 s.

Anomalies:

- **269 puts and 2 drops failed during the partition**, although the clients reached the majority, and some puts took 13.6 s to do so. Run 3
  preceded the fixes of the previous section. 56 submissions took 5-11 s and succeeded.
- Two clients of run 4 were killed by the 232 s limit of the final round while still reading, so part of their values was listed but not read.
- `etcd_failed` was logged as the partition healed, by the two voters that the majority had replaced. The one whose log was read retired and became a spare.
- `replica_damaged` was logged once on the machine with the old disk, and once on each of two others. One of those came 55 ms after
  its put had returned, during the first sweep after the restart. A sweep that lists a partial file and compares it after the commit reports
  it as missing, which costs a needless copy. That was read from the code, and neither reproduced nor fixed. No file was under-replicated at the end.

With the fixes, a 45 s partition of the same shape failed none of 512 puts, 483 submissions and 148 drops. But 20 puts took 5-26 s, and one
job result 24 s. Probably each retry that draws another node of the minority waits out its own timeout; this was not traced.
