# `memoize` called its procedure again for an unmodified argument

- **Found by:** An independent model tester.
- **Symptom:** The result changed after a collection and a lookup in an `eq?` table, or after a box in the argument was
  sent.
- **Cause:** The fingerprint covered a table's index, which a lookup rebuilds, and told a shared box from an unshared
  one.
- **Fix:** It omits the indexes, and lists all node-bound values by identity.
- **Cost:** None.
- **Test:** `tests/cases/language/memoize_repeats_call_for_unmodified_argument.scm`.
