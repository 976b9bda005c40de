# A thunk under a test raised after the branch's own tasks

- **Found by:** A model tester. It was a regression of 8c0a2424, and was never released.
- **Symptom:** `(when (= progress 0) (run-batch items (lambda () (set! progress 0))))` raised with no race, as the tasks of `run-batch` had counted progress.
  A callee's task was also checked against a `parameterize` binding that an inner one shadowed.
- **Cause:** `GuardedThunkSearch` listed the stores that it could see, which omits those of a callee's tasks, of servers, and of the test and the other arguments.
- **Fix:** It lists what is harmless instead: the test, the branch so far, the callee and its other arguments may only compute, print and sleep, and the thunk may also store.
  Only the innermost `parameterize` of a parameter counts, if it has one binding and the callee has none.
  The part that relied on top-level procedures was undone later; see `bug-redefined-callee-receives-wrapped-thunk.md`.
- **Cost:** A race is missed if the branch sends a message or starts a task before the thunk, because that process may write the cell on the branch's behalf. These are the
  paths `guarded-literal-in-task` and `guarded-setter-value` of `lost_update_through_untracked_paths`.
- **Tests:** `guarded_thunk_rejects_store_after_own_tasks`, `procedure_value_reads_test.scm`.
