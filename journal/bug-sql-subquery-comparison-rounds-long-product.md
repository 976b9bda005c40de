# A comparison with a subquery rounds a long product (open)

- **Found by:** A model, with the seeded test of decimals.
- **Symptom:** `0 < ALL (SELECT rate * rate * rate ...)` is false for the rate 0.0001.
- **Cause:** DuckDB converts the subquery of `IN`, `ANY` and `ALL` with its default cast, which rounds to the other side's scale.
- **Attempts:** Registered casts are bypassed, and the bound plan cannot be serialized. Spare digits now cover columns, sums and products of two decimals; more would make products overflow. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/connectors/sql_subquery_comparison_rounds_long_product.scm`, an expected failure.
