# `table-pivot` merged the label "missing" with missing values

- **Found by:** An independent model tester.
- **Symptom:** Their cells were aggregated together.
- **Cause:** The fix of bug-pivot-with-two-missing-values.md merged everything that names the column `missing`.
- **Fix:** If that label occurs, the column of missing values is `(missing)`.
- **Cost:** One more pass over the labels.
- **Test:** `tests/scheme/data/tables_test.scm`.
