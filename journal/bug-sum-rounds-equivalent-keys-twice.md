# A sum rounded the values of equivalent keys twice

- **Found by:** an independent model tester.
- **Symptom:** 1e16 + 1 - 1e16 under "acme" and "ACME" gave 0.0.
- **Cause:** Scheme added the sums of equivalent keys after C++ had rounded them.
- **Fix:** the values of a table with a custom equivalence stay unrounded until its keys have been grouped.
- **Cost:** one more encoding per key of such a table, at the caller.
- **Test:** `tests/cases/tasks/sum_rounds_equivalent_keys_twice.py`.
