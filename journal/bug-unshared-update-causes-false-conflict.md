# An atomic form on an unshared cell counted as a read

- **Found by:** An independent model tester.
- **Symptom:** A sequential program raised a lost-update error after `(set! x (+ x 1))`, or a read and `(set! x 0)`,
  before the first send.
- **Cause:** The unshared path of an atomic form set the cell's read flag, and a store of a literal did not clear it.
- **Fix:** That path loads the content without setting the flag, `box-update!` restores the flag, and a store of a
  literal clears it.
- **Cost:** In the interpreter, one call of a built-in in each of those forms. Native code inlines it.
- **Test:** The case `unshared_update_causes_false_conflict` in `tests/cases`.
