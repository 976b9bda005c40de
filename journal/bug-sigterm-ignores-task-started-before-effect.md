# SIGTERM ignored a task that had started before its job's first effect

- **Found by:** an independent model tester.
- **Symptom:** the node exited after 20 s with the job's pinned task, and the job failed.
- **Cause:** the node asked the task's owner, which does not learn of the job's later claim.
- **Fix:** see [bug-sigterm-on-all-nodes-kills-job-task.md](bug-sigterm-on-all-nodes-kills-job-task.md).
- **Cost:** None.
- **Test:** `tests/cases/tasks/sigterm_ignores_task_started_before_effect.py`.
