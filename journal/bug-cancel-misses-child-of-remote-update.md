# A cancellation missed a child of a remote box-update!

- **Found by:** an independent model tester.
- **Symptom:** a process that the update's procedure had spawned survived `task-cancel!`.
- **Cause:** the process that runs the procedure belonged to no task.
- **Fix:** the task encloses it, so the task's fence reaches it. See [bug-cancel-misses-nested-processes.md](bug-cancel-misses-nested-
  processes.md).
- **Cost:** None.
- **Test:** `tests/cases/tasks/cancel_misses_child_of_remote_update.scm`.
