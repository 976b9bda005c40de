# A subquery makes a product of decimals overflow

- **Found by:** A model tester.
- **Symptom:** A product of three decimals overflowed if the query had an `IN` subquery on strings.
- **Cause:** Every input got spare digits, and a product adds scales.
- **Fix:** That of [bug-sql-subquery-changes-text-of-decimals.md](bug-sql-subquery-changes-text-of-decimals.md), with the same remainder.
- **Test:** `tests/cases/connectors/sql_subquery_makes_decimal_product_overflow.scm`.
