# A cancellation reported "the task was killed"

- **Found by:** a model tester.
- **Symptom:** After `task-cancel!` or `job-cancel!`, spawned processes that were waiting for their own tasks raised that error before they were killed.
- **Cause:** A fence reaches nodes, and kills owners, one at a time. The result of a killed task could overtake the kill of its caller.
- **Fix:** The executor sends the fence ahead of such a result. A process that a fence covers kills itself instead of raising a task's error.
- **Cost:** One frame per task that a fence kills.
- **Test:** `tests/cases/tasks/cancel_reports_killed_nested_tasks.py`
