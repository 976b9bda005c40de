# A subquery changes the text of decimals

- **Found by:** A model tester.
- **Symptom:** An `IN` subquery on strings turned the text 102.5 into 102.50000, so a join matched nothing.
- **Cause:** Any `IN`, `ANY` or `ALL` subquery raised the scale of every decimal input.
- **Fix:** A subquery whose left operand is an input column that is not decimal leaves the scales alone. Other queries still add zeros: [bug-sql-median-changes-text-of-decimals.md](bug-sql-median-changes-text-of-decimals.md).
- **Test:** `tests/cases/connectors/sql_subquery_changes_text_of_decimals.scm`.
