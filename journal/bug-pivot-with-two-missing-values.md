# Pivot with two missing values

- **Found by:** an independent model tester.
- **Symptom:** `table-pivot` raised "duplicate column name" for a key with both "" and `#f`.
- **Cause:** They were grouped apart, but named alike.
- **Fix:** They are merged before the aggregation. The call keeps its place in `table-pivot`, so stored frames still fit.
- **Cost:** One more vector.
- **Tests:** tests/cases/tables/pivot_with_two_missing_values.scm, tests/scheme/data/tables_test.scm
