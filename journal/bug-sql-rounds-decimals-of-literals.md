# SQL rounds decimals that come from literals (open)

- **Found by:** A model tester.
- **Symptom:** `median((bid + ask) * 0.5)` of integers is 100.7 instead of 100.75.
- **Cause:** DuckDB interpolates, and converts the subquery of `IN`, without a registered cast. Spare digits reach only inputs, not literals or casts.
- **Attempts:** None in code, for lack of time. A rewrite of the syntax tree that casts those operands is the next option. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/connectors/sql_rounds_decimals_of_literals.scm`, an expected failure.
