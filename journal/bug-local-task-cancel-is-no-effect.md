# task-cancel! did not count as an effect

- **Found by:** an independent model tester.
- **Symptom:** a map whose task had cancelled an outside task raised the outcome `not-applied`.
- **Cause:** `task-cancel!` did not ask for the claim.
- **Fix:** it does, unless the same attempt started the task on this node.
- **Cost:** a task that cancels another's task is no longer hedged or rerun, unless it is `idempotent`.
- **Test:** `tests/cases/tasks/local_task_cancel_is_no_effect.py`.
