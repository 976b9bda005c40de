# A `parameterize` rejects the store of a callee's second task

- **Found by:** A model tester of the rule that follows a `parameterize` into the task of a callee. That rule caused it.
- **Symptom:** In `(parameterize ((baseline (unbox limit))) (run! 2) (run! 3))`, the store of the second awaited task raises, although only the first has written the cell.
- **Cause:** Both stores depend on the binding's one read. The same tasks raise if they are written inline.
- **Fix:** None was attempted. The rule stays, because without it such a store silently loses another process's update.
- **Cost:** None.
- **Test:** `tests/cases/cells/parameterize_rejects_second_task_of_callee`, an expected failure.
