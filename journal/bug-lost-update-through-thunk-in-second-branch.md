# A test is not followed into a thunk in some branches (partly open)

- **Found by:** A model tester.
- **Symptom:** A thunk overwrites `cancelled` in a `case` clause, in the second clause of a `cond`, or under a test of a `let` variable.
- **Cause:** A store in one arm of an `if` counted for the other, and only a test that names the cell guards a thunk.
- **Fix:** The arms are separate.
- **Open:** `case` and variables. Every path of the case also sends a message before its thunk, which ends the check; the attempt that did not
  raised in correct programs. See `bug-guarded-thunk-rejects-store-after-own-tasks.md`.
- **Failed attempt:** The initializer of a `let` variable in a test became a guard, and a call without arguments of a top-level procedure that names no store no longer
  ended the check. Every path but `case-clause` passed, and so did `guarded_thunk_rejects_store_after_own_tasks`. But
  `(when (eq? (unbox state) 'idle) (start!) (call-thunk finish!))` raised with no race if `start!` asks a server to write `state` and waits for its answer.
  That program has the same messages and stores as the case, so only its intent differs.
- **Tests:** `procedure_value_reads_test.scm`, and the expected failure `lost_update_through_thunk_in_second_branch`.
