# A stored record of a macro's type differs from a new one after the upgrade

- **Found by:** an independent model tester.
- **Symptom:** A record from 0.2.0 whose type a macro names is not `equal?` to a new one, so a stored hash table misses its keys.
- **Cause:** The fix in `bug-macro-record-types-merged.md`. Predicates and accessors accept the former type; equality, hashing
  and digests do not.
- **Fix:** None, and none was tried for lack of time.
- **Test:** None. The tester's case needs the executable of 0.2.0.
