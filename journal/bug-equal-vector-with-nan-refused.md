# A repeated put of a float vector with a NaN was refused

- **Found by:** An independent model tester.
- **Symptom:** `dataset-put!` of an `equal?` vector raised that the name has a different value.
- **Cause:** The digest covered the bits of each NaN, which `equal?` and the stored format ignore.
- **Fix:** The digest uses one NaN. For stores of earlier releases, a conflict is retried with the digest of the raw
  bits, and then the stored value is fetched and compared with `equal?`.
- **Cost:** A conflicting put of a value with NaNs fetches the dataset.
- **Test:** `tests/cases/values/equal_vector_with_nan_refused.scm`.
