# Statistics refuse integer and float32 vectors

- **Found by:** A model tester.
- **Symptom:** `dot-product` of a pandas series of quantities raised, although the same column worked within a table.
- **Cause:** Only f64vectors were accepted among the numeric vectors.
- **Fix:** Statistics, tables and matrices take every numeric vector. A matrix's result has ordinary vectors, because its elements may not fit the input's type.
- **Test:** `tests/cases/tables/statistics_refuse_integer_and_float32_columns.py`, and `tests/dataframes/test_exact_conversions.py`.
