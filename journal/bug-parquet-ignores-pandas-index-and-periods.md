# `read-parquet` ignores pandas' index and periods

- **Found by:** A model tester.
- **Symptom:** 2026-11 became 682, and evenly spaced ids were absent.
- **Cause:** The footer's metadata was ignored.
- **Fix:** A named range becomes a column. A period or another extension type raises. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/tables/parquet_ignores_pandas_index_and_periods.py`.
