# `write-parquet` refuses columns that its types convert

- **Found by:** A model tester.
- **Symptom:** 1/3 as `float`, 7203 beside "ACME" as `string`, and "" as `date` raised.
- **Cause:** A column's type was inferred before the declared one was applied.
- **Fix:** Such values are converted first. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/tables/write_parquet_refuses_columns_that_its_types_convert.scm`.
