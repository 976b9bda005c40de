# A redefined callee received a wrapper in place of its argument

- **Found by:** A model tester. It was a regression of 8c0a2424, and was never released.
- **Symptom:** At the REPL, a redefined callee got a thunk that was not `eq?` to its argument and took no arguments. If it ran tasks first, the thunk's store raised with no race.
  So did the store of an awaited task, if the thunk, or a procedure that it or its branch called, was redefined to run tasks.
- **Cause:** `GuardedThunkSearch` wrapped and marked thunks by the summaries of top-level procedures, which a later input can redefine.
- **Fix:** The rule for arguments is undone, and no top-level procedure counts as free of stores and messages. Both were failed attempts at
  `bug-lost-update-through-untracked-paths.md`. A test is still followed into an awaited `lambda`, if it and its branch call only built-ins.
- **Cost:** `guarded-named-task`, `guarded-named-argument` and `guarded-lambda-argument` are paths of the expected failure `lost_update_through_untracked_paths`.
  They left `procedure_value_reads_test.scm`, as did a check that expected the overwrite of `guarded-setter-value` as the right result.
- **Tests:** `redefined_callee_receives_wrapped_thunk`, `redefined_callee_rejects_awaited_store`. Together they cover the tester's find
  `guarded_thunk_rejects_store_after_redefinition`, which has the same cause.
