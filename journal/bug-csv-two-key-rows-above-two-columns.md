# `read-csv` took the second of two key rows for the header

- **Found by:** An independent model tester.
- **Symptom:** `Account:,ABC` and `As of:,2027-01-08` above a table of two columns gave the wrong names, or extra rows.
- **Cause:** A row of full width counted as a title only if it was the first.
- **Fix:** All leading rows of the form `key:,value` are titles of a two-column table, if at least two other rows follow.
- **Cost:** None.
- **Test:** `tests/cases/tables/csv_two_key_rows_above_two_columns.py`
