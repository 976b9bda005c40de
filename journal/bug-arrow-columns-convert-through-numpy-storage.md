# Arrow columns convert through their NumPy storage

- **Found by:** A model tester.
- **Symptom:** 2^53 + 1 became a float, a period its ordinal, and a dictionary of times lost its zone.
- **Cause:** Every unknown type went through `to_numpy`.
- **Fix:** Only listed types convert, and nested ones recursively. Others raise `TypeError`. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/connectors/arrow_columns_convert_through_numpy_storage.py`.
