# Processes survive the cancellation of a very wide map

- **Found by:** A model tester. 0.2.0 leaves all of them running.
- **Symptom:** Each of 100,000 tasks has a finished nested task that spawned a process. After a kill of the caller, up to 1,146 of those processes ran on, in 2 of 3 runs.
- **Cause:** From reading the code: only a fence reaches such a process, and 16,384 later fences evict it before the background pass has seen it.
- **Fix:** None was coded. It needs one fence for a range of tasks, like [the same limit in a partition](bug-wide-map-survives-cancellation-in-partition.md).
- **Test:** The expected failure `wide_map_leaves_processes_after_cancellation`.
- **Later:** [Scopes](scopes.md) fixed it.
