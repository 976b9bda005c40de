# What the stricter fault checks showed

Found by models, the developers who narrowed the exemptions of `tests/faults` and of the simulator.

| How it showed | Cause |
| --- | --- |
| A process of a job kept running after `job-cancel!`. | See [the fence of a job](bug-job-cancel-unfenced-after-runner-crash.md). |
| A cell operation or a watch waited for an unreachable node for 5 s. | See [the one-way partition](bug-one-way-partition-restarts-timeout.md). |
| The same, after two overlapping partitions. | The check: the end of either partition unblocks a link. It now measures the actual block. |
| A job operation failed with a quorum. | The harness: a client that was paused 5 s after a restart never contacted the servers again. It now does so every 3 s, as a real one does. Also, servers that had not yet joined counted as available. |
| A client's map or drop failed in a split. | See [the entry's lookup](bug-map-fails-with-lookup-of-entry.md) and [the former host](bug-write-fails-at-former-catalog-host.md). |
| A dataset keeps one holder in memory instead of two, until the servers next change. Its files are intact. | See [the late substitute](bug-late-substitute-keeps-one-holder.md). |
| A client keeps the snapshot of a move from a client that has crashed. | By design, in one seed: the source may have committed, so the snapshot stays for as long as the process's own client runs. |

After these fixes, 7 of about 96,000 seeds failed. See [their causes](bug-seven-simulator-seeds.md).
