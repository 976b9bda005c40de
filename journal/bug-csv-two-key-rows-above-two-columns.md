# `read-csv` took the second of two key rows for the header

- **Found by:** An independent model tester.
- **Symptom:** `Account:,ABC` and `As of:,2027-01-08` above a table of two columns gave the wrong names, or extra rows.
- **Cause:** A row of full width counted as a title only if it was the first.
- **Fix:** A row of two names below several `key:,value` rows is the header if dates follow it. Otherwise `read-csv` raises, and names both readings.
- **Failed attempt:** Taking every leading key row for a title. A model tester generated 24,684 layouts, and 353 became silently wrong, mostly with a header such as `Date:,Close`.
- **Cost:** None.
- **Test:** `tests/cases/tables/csv_two_key_rows_above_two_columns.py`, `csv_key_rows_become_header.py`
