# Tasks waited for each other after a memoized call raised

- **Found by:** An independent model tester.
- **Symptom:** A map of 0.2 s did not finish.
- **Cause:** A call that raised stayed registered as being computed, so two tasks each waited for the result of the other.
- **Fix:** Tasks share no results: see [memo_shares_task_local_state](bug-memo-shares-task-local-state.md), also for the cost.
- **Test:** The case `memo_deadlock_after_error` in `tests/cases`.
