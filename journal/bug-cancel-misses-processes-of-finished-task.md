# `task-cancel!` of a finished task left its processes running

- **Found by:** a model tester.
- **Symptom:** The manual says that it kills what the task has started.
- **Cause:** The scope closed with the task, so its holders forgot their members.
- **Fix:** The scope of an `async` that may have left processes stays open until its handle is collected. Processes that still wait for the permit are cancelled with their attempt.
- **Cost:** About 150 bytes per such handle. The first version kept far more: see [bug-finished-pinned-tasks-exceed-max-memory.md](bug-finished-pinned-tasks-exceed-max-memory.md).
- **Test:** `cancel_misses_processes_of_finished_task`
