# A `RANGE` window rounds a decimal offset (open)

- **Found by:** A model tester.
- **Symptom:** `RANGE BETWEEN 0.005 PRECEDING AND 0.005 FOLLOWING` on prices of scale 2 counts rows that are 0.01 away.
- **Cause:** Probably DuckDB converts the bound to the type of the key with its default cast.
- **Attempts:** None in code, for lack of time. Spare digits for such a query would cover input columns, but would spread [bug-sql-median-changes-text-of-decimals.md](bug-sql-median-changes-text-of-decimals.md).
- **Test:** `tests/cases/connectors/sql_window_range_rounds_decimal_offset.scm`, an expected failure.
