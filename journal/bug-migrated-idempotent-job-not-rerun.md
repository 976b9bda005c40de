# An idempotent task was not rerun after it had migrated

- **Found by:** an independent model tester.
- **Symptom:** when the node to which it had migrated crashed, the task or job raised node-down.
- **Cause:** the first node turned the loss into an ordinary raised result.
- **Fix:** that result has its own kind, for which the caller reruns an `idempotent` task. A job starts again as for the loss of any of its
  processes.
- **Cost:** None.
- **Test:** `tests/cases/tasks/migrated_idempotent_job_not_rerun.py`.
