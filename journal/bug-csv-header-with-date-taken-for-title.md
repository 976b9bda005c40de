# Csv header with date taken for title

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** A header with a date as a name was dropped.
- **Cause:** See bug-csv-header-with-colon-taken-for-title.md.
- **Fix:** The same.
- **Cost:** None.
- **Tests:** tests/cases/tables/csv_header_with_date_taken_for_title.py
