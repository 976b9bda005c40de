# What the stricter fault checks showed

Found by models, the developers who narrowed the exemptions of `tests/faults` and of the simulator.

| How it showed | Cause |
| --- | --- |
| A process of a job kept running after `job-cancel!`. | See [the fence of a job](bug-job-cancel-unfenced-after-runner-crash.md). |
| A cell operation or a watch waited for an unreachable node for 5 s. | See [the one-way partition](bug-one-way-partition-restarts-timeout.md). |
| The same, after two overlapping partitions. | The check: the end of either partition unblocks a link. It now measures the actual block. |
| A job operation failed with a quorum. | The harness: a client that was paused 5 s after a restart never contacted the servers again. It now does so every 3 s, as a real one does. Also, servers that had not yet joined counted as available. |
| A client's `dataset-map` raises "cannot look up dataset: the catalog has no quorum" after 66 ms, in a split in which the client reaches every server. | Open. An expected failure of `test_fault_runs.py`, in some runs with `split-servers`. |
