# A pandas index is refused or dropped

- **Found by:** A model tester.
- **Symptom:** A `RangeIndex` that repeats a column raised, and an empty group-by lost its keys.
- **Cause:** The code called the index's own class, and read `name`, which a `MultiIndex` lacks.
- **Fix:** Each level is compared with its column. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/connectors/pandas_index_is_refused_or_dropped.py`.
