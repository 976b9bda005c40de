# `write-parquet` misreads the text of a date

- **Found by:** A model tester.
- **Symptom:** "13/01/27" became 0013-01-27, and BST was the time of Bangladesh.
- **Cause:** DuckDB's lenient cast got any text.
- **Fix:** Each declared type has a pattern of the text that converts exactly. Other text raises. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/connectors/write_parquet_misreads_date_text.scm`.
