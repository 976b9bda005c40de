# `TRY_CAST` turns decimals into nulls

- **Found by:** A model tester.
- **Symptom:** `sum(TRY_CAST(amount AS DECIMAL(38, 2)))` omitted each value with a third fractional digit.
- **Cause:** `TRY_CAST` and `TRY` replace the error of the registered exact cast with null.
- **Fix:** A query with either, in which an exact cast failed, is treated as failed. Rounding in the try mode was rejected, because it would also round the implicit casts inside `TRY`.
- **Test:** `tests/cases/connectors/sql_try_cast_turns_decimals_into_nulls.scm`.
