# A task that had put a dataset was reported as not applied

- **Found by:** an independent model tester.
- **Symptom:** a task's child put a dataset while the client was cut off, and `await` raised `not-applied`.
- **Cause:** the executor took a missing reply to its request for an exclusive run as a grant.
- **Fix:** before a put it repeats the request until the caller answers or is abandoned.
- **Cost:** the first put of a task without the claim waits while its caller is unreachable.
- **Test:** `tests/cases/tasks/not_applied_task_puts_dataset.py`.
