# A first data row without a key became the header

- **Found by:** An independent model tester, who tried to break a fix.
- **Symptom:** Below a header with dates as names and a blank row, that row was lost.
- **Cause:** The fix of bug-csv-title-above-cross-table.md took any row with a date for a title.
- **Fix:** A date marks a certain title only in a row of two cells above four or more columns. Otherwise it raises.
- **Cost:** The reported file raises, and needs `skip-rows`.
- **Test:** `tests/cases/tables/csv_first_row_without_key_becomes_header.py`.
