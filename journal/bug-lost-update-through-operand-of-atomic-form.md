# An operand of an atomic form loses an update

- **Found by:** A tester, which is a model.
- **Symptom:** Concurrent `(set! x (+ x (* x rate)))` gave a result that no order of the stores gives.
- **Cause:** The form counted as an atomic `+`, so the read in the other operand was never checked.
- **Fix:** `exclude_dependent_updates` makes it a checked store. A direct read is repeated at the home; one in a variable or a callee raises after a conflict.
- **Cost:** Two or three round trips instead of one. An operand that uses a stale read on purpose can raise.
- **Failed attempt:** Counting every named read made a recursive counter raise, and would do so for a memo table or the bound of a search.
  So a callee that also updates the cell, a call with arguments under `min` or `max`, and the subtraction of an earlier content stay atomic.
- **Tests:** `lost_update_through_operand_of_atomic_form`, `tests/scheme/cluster/dependent_stores_test.scm`.
