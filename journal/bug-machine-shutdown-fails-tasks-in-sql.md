# A shutdown failed the tasks that were in SQL or a native call

- **Found by:** a model tester.
- **Symptom:** A map failed although the drain waited for its tasks.
- **Cause:** A shutdown sends SIGTERM to every process, and a helper died of it.
- **Fix:** A helper ignores SIGTERM. It still ends with its node.
- **Test:** `machine_shutdown_fails_tasks_in_sql`
