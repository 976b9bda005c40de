# A store was repeated after its first attempt had mutated data

- **Found by:** An independent model tester.
- **Symptom:** 100 tasks ran `(set! total (drain-queue! total queue))`, and the total was 10 in place of 1,000.
- **Cause:** The repetition ran on a read-only copy that was made after the first attempt. It found an empty queue, mutated
  nothing and stored the old total.
- **Fix:** On a shared cell, the first attempt takes a digest of the mutable data that the repetition would use, before each call
  that could mutate it. The store is repeated only if the digests still match. For over 128 KB, or a cell that was not shared yet,
  it is repeated only if its code has no mutator.
- **Cost:** Such a store traverses up to 128 KB of its operands.
- **Test:** The case `repeated_update_after_mutation` in `tests/cases`.
