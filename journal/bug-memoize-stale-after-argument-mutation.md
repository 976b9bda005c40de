# `memoize` returned the result for an argument's previous content

- **Found by:** A model tester.
- **Symptom:** After a store into a hash table or a long vector, a call with it returned the old result.
- **Cause:** The cache kept the arguments uncopied and hashed only part of them, so a modified key still found its
  entry.
- **Fix:** An entry holds a fingerprint of all the mutable state of its arguments, and a hit checks it. Copying would
  cost one copy of a large argument per entry. An argument of 64 KB or more is moved to a copy-on-write segment, where a
  write changes its address, so its fingerprint takes constant time.
- **Cost:** A hit hashes its private arguments in full. See also bug-memoize-repeats-call-after-cell-is-shared.md.
- **Test:** `tests/cases/language/memoize_stale_after_argument_mutation.scm`.
