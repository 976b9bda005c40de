# A checkpoint omitted a task that had not started

- **Found by:** a model tester.
- **Symptom:** After a drain, a job was `done`, but a task of a finished element had never run.
- **Cause:** The task had no process yet, and only the groups of the main process were checked.
- **Fix:** An unfinished nested task counts as activity. See [job-termination-detection.md](job-termination-detection.md).
- **Test:** `checkpoint_omits_unstarted_task`
