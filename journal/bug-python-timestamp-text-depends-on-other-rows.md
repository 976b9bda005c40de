# The text of a time from Python depends on other rows

- **Found by:** A model tester.
- **Symptom:** A join of two frames on a time had no rows.
- **Cause:** `format_date_array` chose one unit for the whole column.
- **Fix:** One function formats each instant by itself. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/connectors/python_timestamp_text_depends_on_other_rows.py`.
