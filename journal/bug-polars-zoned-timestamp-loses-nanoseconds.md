# A zoned Polars time loses its nanoseconds

- **Found by:** A model tester.
- **Symptom:** Distinct ticks got one time.
- **Cause:** `to_list` returns `datetime` objects, which have microseconds.
- **Fix:** The text comes from the column's integers, also within lists and structs. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/connectors/polars_zoned_timestamp_loses_nanoseconds.py`.
