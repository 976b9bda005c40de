# `sql` refuses a PIVOT without a reason

- **Found by:** A model tester.
- **Symptom:** The error said only that the query must be one SELECT.
- **Cause:** DuckDB rewrites such a PIVOT to two statements.
- **Fix:** The error and the manual state the rule. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/connectors/sql_refuses_pivot.scm`.
