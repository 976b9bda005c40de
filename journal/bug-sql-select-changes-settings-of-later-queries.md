# A SELECT changes the settings of later queries

- **Found by:** A model tester.
- **Symptom:** After `enable_profiling` or `enable_logging` with a file, every query raised.
- **Cause:** All queries of a helper shared a connection.
- **Fix:** Each query has its own. Logging belongs to the database, so a macro hides that function. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/connectors/sql_select_changes_settings_of_later_queries.scm`.
