# A repeated put of an `equal?` cyclic value was refused

- **Found by:** An independent model tester.
- **Symptom:** A ring and its unrolling, or a table with cyclic keys in two orders, conflicted.
- **Cause:** The digest of a cyclic value is not canonical once minimization takes too long, or if keys are cyclic.
- **Fix:** After a conflict, a put of a cyclic value fetches the stored value and compares the two with `equal?`. Stored
  digests stay valid.
- **Cost:** A conflicting put of a cyclic value fetches the dataset.
- **Limits:** After a drop only the digest remains, so such a put is still refused.
- **Test:** `tests/cases/values/equal_cyclic_value_refused.scm`.
