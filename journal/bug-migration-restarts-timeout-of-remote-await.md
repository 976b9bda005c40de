# A migration restarted the timeout of a remote `await`

- **Found by:** a model tester.
- **Symptom:** The timeout never expired in a process that kept migrating.
- **Cause:** A migration repeats the request to the task's home, which carried the whole timeout.
- **Fix:** Each request carries the time until a deadline, which moves with the process.
- **Cost:** None.
- **Test:** `tests/cases/migration/migration_restarts_timeout_of_remote_await.scm`
