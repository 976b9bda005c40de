# Csv header with colon taken for title

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** A header with a name such as `Rating: S&P` was dropped, and the first data row became the header.
- **Cause:** The fix of bug-csv-title-taken-for-header.md took any colon or date for the mark of a title.
- **Fix:** Only a colon after the first label counts. A marked row as wide as a table of three or more columns is the header, or raises if a
  blank row follows.
- **Cost:** None.
- **Tests:** tests/cases/tables/csv_header_with_colon_taken_for_title.py
