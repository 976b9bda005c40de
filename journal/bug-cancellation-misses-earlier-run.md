# The tasks of an earlier run survived job-cancel!

- **Found by:** an independent model tester.
- **Symptom:** after a job's node crashed and the job was rerun and cancelled, tasks of the first run kept running.
- **Cause:** the cancellation went only through the present run.
- **Fix:** a cancelled or lost job is fenced by name, which covers all runs. See [bug-cancel-misses-nested-processes.md](bug-cancel-misses-
  nested-processes.md).
- **Cost:** the processes of a job that is `failed` because it lost its node are now killed.
- **Test:** `tests/cases/tasks/cancellation_misses_earlier_run.py`.
