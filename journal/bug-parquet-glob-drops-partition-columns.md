# A glob omits partitions and deep files

- **Found by:** A model tester.
- **Symptom:** The column in `day=2027-01-07/` was absent, and `**` matched one level only.
- **Cause:** Paths were not examined, and glob(3) takes `**` for `*`.
- **Fix:** Such directories add columns of strings, and `**/` matches any depth. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/tables/parquet_glob_drops_partition_columns.py`.
