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
