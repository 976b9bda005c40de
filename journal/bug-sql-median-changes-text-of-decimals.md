# A median changes the text of decimals (open)

- **Found by:** A model tester.
- **Symptom:** With `median`, a subquery that may compare decimals, or a repeat after a failed cast, the text of 102.5 has more zeros. A long product can also overflow. This is a regression since 22b6b8a9.
- **Cause:** The scale of every decimal input is raised, so that DuckDB does not round.
- **Attempts:** Subqueries on columns that are not decimal are exempt. Removing the spare digits would round medians again. Casting only the affected operands needs a rewrite of the syntax tree, which was not tried.
- **Test:** `tests/cases/connectors/sql_median_changes_text_of_decimals.scm`, an expected failure.
