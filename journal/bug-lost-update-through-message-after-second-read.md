# Lost update through message after second read

- **Found by:** an independent model tester.
- **Symptom:** this does not hold: A message carries the read of a `let` variable, also if the sender reads the cell again before
  it sends. Both reads precede the other write. The control omits the second read.
- **Cause:** The message carries no read.
- **Fix:** none yet.
- **Test:** `tests/cases/cells/lost_update_through_message_after_second_read.scm`, an expected failure.
