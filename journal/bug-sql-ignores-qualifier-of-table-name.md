# `sql` ignores the qualifier of a table's name

- **Found by:** A model tester.
- **Symptom:** `FROM eod.prices` read `prices`.
- **Cause:** A replacement scan gets only the last part of a name.
- **Fix:** Tables are temporary views, which DuckDB resolves itself. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/connectors/sql_ignores_qualifier_of_table_name.scm`.
