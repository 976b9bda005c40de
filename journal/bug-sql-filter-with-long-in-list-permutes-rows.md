# Several threads permute the rows of a table

- **Found by:** A model tester.
- **Symptom:** Over 120,000 rows, a filter with a long `IN` list returned blocks in any order, and `first` and `last` any row.
- **Cause:** Several threads scanned the table, and the C interface has no batch index.
- **Fix:** One thread scans a table for a user's query. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/connectors/sql_filter_with_long_in_list_permutes_rows.scm`.
