# A title above a cross table became its header

- **Found by:** An independent model tester.
- **Symptom:** `As of,2027-01-08,,` above `,2025,2026,2027` gave a row of years, and a wrong sum. With an unpadded title of one
  cell the file was one column.
- **Cause:** A header had to start with a label, and the delimiter was accepted only below a header with text.
- **Fix:** An empty corner beside names of one kind is a header below titles that a colon or a date marks, and raises below
  others. Of 608 generated combinations of titles and tables, 148 were misread and 40 are; those have an unmarked title as wide as
  the header.
- **Cost:** A merged cell above numeric names raises; they were read as data.
- **Failed attempts:** Accepting any row with an empty first cell dropped a header with an unnamed last column.
- **Test:** `tests/cases/tables/csv_title_above_cross_table.py`, `tests/scheme/data/csv_test.scm`.
