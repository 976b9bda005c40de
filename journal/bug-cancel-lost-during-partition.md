# A cancellation was lost in a partition

- **Found by:** an independent model tester.
- **Symptom:** a job's task and process on a machine that was cut off during `job-cancel!` ran on after it healed.
- **Cause:** the cancellation was sent once, and the executor forgot a permitted attempt at the end of the epoch.
- **Fix:** fences are sent again to a server that returns. Cancelling a task that has already failed with its node fences it too. See [bug-
  cancel-misses-nested-processes.md](bug-cancel-misses-nested-processes.md).
- **Cost:** None.
- **Test:** `tests/cases/tasks/cancel_lost_during_partition.py`.
