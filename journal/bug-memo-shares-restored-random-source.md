# Tasks shared a memoized random draw

- **Found by:** An independent model tester.
- **Symptom:** A memoized call that drew from the default source and restored its state gave several tasks the same number.
- **Cause:** The fingerprint compared the generator's state before and after the call, so it missed the draw.
- **Fix:** Tasks share no results: see [memo_shares_task_local_state](bug-memo-shares-task-local-state.md), also for the cost.
- **Test:** The case `memo_shares_restored_random_source` in `tests/cases`.
