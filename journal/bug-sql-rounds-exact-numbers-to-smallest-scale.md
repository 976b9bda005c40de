# SQL rounds exact numbers to the smallest scale

- **Found by:** A model tester.
- **Symptom:** 1.0849 became 1.1 in a UNION, COALESCE or CASE with a column of one decimal place, and the median of 0.1 and 0.2 was 0.1.
- **Cause:** Columns are `DECIMAL(38, s)`, and DuckDB drops fractional digits when a common type needs over 38.
- **Fix:** A cast to 38 digits raises if it would round, and the query is then repeated with a larger scale. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/connectors/sql_rounds_exact_numbers_to_smallest_scale.scm`.
