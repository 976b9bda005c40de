# A repeated put of an `equal?` cyclic value was refused

- **Found by:** An independent model tester.
- **Symptom:** A ring and its unrolling, or a table with cyclic keys in two orders, conflicted.
- **Cause:** The digest of a cyclic value is not canonical once minimization takes too long, or if keys are cyclic.
- **Fix:** After a conflict, a put of a cyclic value fetches the stored value and compares the two with `equal?`. Stored
  digests stay valid.
  After a drop only the digest remains, so that now orders cyclic keys by their class in the minimal graph. A conflict is
  retried with the former digest.
- **Cost:** A conflicting put of a cyclic value fetches the dataset. A value with cyclic keys is hashed twice.
- **Long rings:** Minimization by hashing is quadratic for them and stops at a step limit. Partition refinement then completes it, and a conflict is
  retried with the former digest. See `equal_long_ring_refused_after_drop` and `equal_long_rings_have_one_digest`.
- **Still open:** The tombstone of a long ring that 0.2.0 stored unrolled has only the digest of that unrolling, which a put of another cannot compute.
  `upgrade_refuses_equal_ring_after_drop` is an expected failure. Cyclic keys that take thousands of steps to tell apart are not ordered either.
- **Test:** `tests/cases/values/equal_cyclic_value_refused.scm`, `equal_cyclic_value_refused_after_drop.scm`, and
  `tests/scheme/cluster/value_identity_test.scm`.
