# Midnight matches no date

- **Found by:** A model tester.
- **Symptom:** A daily frame did not join its own Parquet file.
- **Cause:** Only Python's columns shortened midnight.
- **Fix:** Every reader writes midnight without a zone as the date. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/tables/midnight_timestamps_match_no_date.py`.
