# The Parquet file of an empty day breaks other readers

- **Found by:** A model tester.
- **Symptom:** pandas refused a directory with such a file.
- **Cause:** An empty column has the type null, and integers and booleans could not be declared.
- **Fix:** `column-types` has `integer` and `boolean`. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/tables/parquet_of_empty_day_breaks_other_readers.py`.
