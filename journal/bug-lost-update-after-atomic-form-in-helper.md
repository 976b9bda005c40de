# The result of an atomic form that a helper returned was no read

- **Found by:** A model tester.
- **Symptom:** After `(define (add-to-total! n) (box-add! total n))`, a store of its result through a setter overwrote an update with no error.
- **Cause:** The tail of a lambda is no use of a result, so the log had the result but no last read. A setter checked its argument's reads only against a last read.
- **Fix:** If the argument of a setter has a logged read or result and there is no last read, that becomes the last read. A direct store already counted it.
- **Cost:** As for a direct store, an atomic form whose result the callee discards now counts too.
- **Remains:** A task or message carries only last reads, and an unshared cell logs no result. Counting every tail as a use would close both, but would reject a computed store after a helper that only
  counts, so it needs a summary of the callees that return a result. That was not built, for lack of time: `lost_update_after_atomic_form_in_helper_through_task` is an expected failure.
- **Test:** The case `lost_update_after_atomic_form_in_helper`.
