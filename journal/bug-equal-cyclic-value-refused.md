# A repeated put of an `equal?` cyclic value was refused

- **Found by:** An independent model tester.
- **Symptom:** A ring and its unrolling, or a table with cyclic keys in two orders, conflicted.
- **Cause:** The digest of a cyclic value is not canonical once minimization takes too long, or if keys are cyclic.
- **Fix:** After a conflict, a put of a cyclic value fetches the stored value and compares the two with `equal?`. Stored
  digests stay valid.
  After a drop only the digest remains, so that now orders cyclic keys by their class in the minimal graph. A conflict is
  retried with the former digest.
- **Cost:** A conflicting put of a cyclic value fetches the dataset. A value with cyclic keys is hashed twice.
- **Still open:** `equal_long_ring_refused_after_drop`. Minimization is quadratic for such a ring and stops at a step limit.
  A faster algorithm has not been tried. The put raises, and changes nothing.
- **Test:** `tests/cases/values/equal_cyclic_value_refused.scm`, `equal_cyclic_value_refused_after_drop.scm`, and
  `tests/scheme/cluster/value_identity_test.scm`.
