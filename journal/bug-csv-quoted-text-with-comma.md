# Csv quoted text with comma

- **Found by:** an independent model tester.
- **Symptom:** The string "101,102" from `write-csv` read back as 101102.
- **Cause:** Quotes were ignored in any column with a comma, since spreadsheets quote such numbers.
- **Fix:** They count again if a number without a comma is quoted too, or if the name is quoted needlessly while another is bare. No fix
  exists if every cell of the table is such text: each way of quoting it is also how spreadsheets write numbers.
- **Cost:** None.
- **Tests:** tests/cases/tables/csv_quoted_text_with_comma.py, tests/scheme/data/csv_test.scm
