# A glob of mixed types loses the rows of a join

- **Found by:** A model tester.
- **Symptom:** The trades of a day with only numeric tickers were silently dropped. A join of 201/2 with 100.5 was likewise empty.
- **Cause:** A glob compared only names, and a join accepted a column whose types included the other's.
- **Fix:** A glob compares types. A join raises if any left key and any right key have kinds that cannot be equal. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/tables/parquet_glob_of_mixed_types_loses_join_rows.py`.
