# A test is not followed into a thunk in some branches (partly open)

- **Found by:** A model tester.
- **Symptom:** A thunk overwrites `cancelled` in a `case` clause, in the second clause of a `cond`, or under a test of a `let` variable.
- **Cause:** A store in one arm of an `if` counted for the other, and only a test that names the cell guards a thunk.
- **Fix:** The arms are separate.
- **Open:** `case` and variables, for which no attempt was coded. Every path of the case also sends a message before its thunk, which ends the check; the attempt that did not
  raised in correct programs. See `bug-guarded-thunk-rejects-store-after-own-tasks.md`.
- **Tests:** `procedure_value_reads_test.scm`, and the expected failure `lost_update_through_thunk_in_second_branch`.
