# Each hit of `memoize` copied a large argument

- **Found by:** An independent model tester.
- **Symptom:** A hit took 5 ms if the argument also held a procedure or a box.
- **Cause:** Such an argument was never moved to a segment, since that would share the box or mark variables as sent.
- **Fix:** Its large parts that reach neither are moved.
- **Cost:** A large part that itself reaches one, or points into a dataset, is still hashed at each hit.
- **Test:** `tests/cases/language/memoize_hit_copies_large_argument.scm`.
