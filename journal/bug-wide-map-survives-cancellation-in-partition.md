# Tasks of a very wide map survive its cancellation on a server that was cut off

- **Found by:** a model tester. 0.2.0 has it too.
- **Symptom:** A server's map of 30,000 tasks with effects raises in a partition. Thousands of its tasks write a cell after the partition has ended.
- **Cause:** Each task with the claim gets a fence, and a node keeps only the latest 16,384, so the rest are not sent again. The executor
  does not ask the caller about a permitted task of a server's map.
- **Coded and undone:** In that branch, `TaskExecutor::review_attempt` sent `kJoin`, which the caller answers with a cancellation. The case
  passed in its one run. It was undone for two reasons, both from reading the code. It is partial: the map still evicts all earlier
  fences, and its processes on other unreachable nodes still depend on a fence. It also kills the lost attempts of `idempotent` maps, which now run on.
- **Not tried:** one fence for a map's range of serials. That removes the cause, but changes the wire encoding.
- **Test:** `tests/cases/tasks/wide_map_survives_cancellation_in_partition.py`, an expected failure.
- **Later:** [Scopes](scopes.md) fixed it.
