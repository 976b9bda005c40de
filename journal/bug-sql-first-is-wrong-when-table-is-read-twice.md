# `first` is wrong when a table is read twice

- **Found by:** A model tester.
- **Symptom:** Beside `count(DISTINCT ...)`, or over a `WITH` query that is used twice, `first` and `last` returned any row.
- **Cause:** Probably DuckDB materializes the scan, and several threads read the copy.
- **Fix:** That of [bug-sql-last-is-wrong-with-many-groups.md](bug-sql-last-is-wrong-with-many-groups.md).
- **Test:** `tests/cases/connectors/sql_first_is_wrong_when_table_is_read_twice.py`.
