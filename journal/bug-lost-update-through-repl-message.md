# Lost update through repl message

- **Found by:** an independent model tester.
- **Symptom:** this does not hold: A message carries the read that its expression makes, also if the REPL compiled the sender
  before the first `set!` of the variable. The control defines the procedures in the other order.
- **Cause:** The sender was compiled before the first `set!`.
- **Fix:** none yet.
- **Test:** `tests/cases/cells/lost_update_through_repl_message.py`, an expected failure.
