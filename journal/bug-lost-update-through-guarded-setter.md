# A setter ignores the test around its call

- **Found by:** A tester, which is a model.
- **Symptom:** `(when (eq? state 'pending) (mark-filled!))` overwrote a newer content, although the same store raised inline.
- **Cause:** A call passed the reads of its arguments, but not those of its tests.
- **Fix:** A procedure's summary lists the cells that it overwrites. Callers pass the reads of enclosing and escaping tests like a further argument,
  and `%select-test-reads` uses them for a store that has no read of its own.
- **Cost:** A few instructions at the entry of each such procedure, and an allocation per guarded call if the cell is shared.
- **Tests:** `lost_update_through_guarded_literal_setter`, `lost_update_through_guarded_setter_after_second_read`, `dependent_stores_test.scm`.
