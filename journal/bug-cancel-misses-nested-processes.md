# A cancellation missed the processes of finished nested tasks

- **Found by:** an independent model tester.
- **Symptom:** a worker that was spawned inside `with-dataset` kept writing after `task-cancel!` or `job-cancel!`.
- **Cause:** a cancellation was one message to the nodes known at that time, and a finished nested task was forgotten once it was permitted.
- **Fix:** an owner lists its enclosing tasks, and a cancellation is a fence (`FenceService`) that every node keeps and applies to present
  and later processes. It is sent again to a node that returns.
- **Cost:** cancelling a task that has had an effect sends a frame to every server, batched for 10 ms. An owner grows by 16 bytes per level
  of nesting. It lists at most 32 levels, so a process left by a finished task more than 16 levels below a cancelled task that is itself
  more than 16 levels deep is not reached. `cancel_misses_deeply_nested_process` is an expected failure; no fix was attempted.
- **Test:** `tests/cases/tasks/cancel_misses_nested_processes.py`, `FenceServiceTest`.
