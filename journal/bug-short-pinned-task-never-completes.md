# A short pinned task never completed

- **Found by:** a model tester.
- **Symptom:** With no fault, about 1 in 50,000 calls of `(async node thunk)` on a busy machine never returned a result.
- **Cause:** A worker could finish the task between the arrival of its range and its tracking. The result then went to the relays, which drop reports of a direct attempt.
- **Fix:** A pinned task's result always goes straight to its caller.
- **Test:** `short_pinned_task_never_completes`
