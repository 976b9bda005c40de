# Csv numeric names unquote text

- **Found by:** an independent model tester.
- **Symptom:** With numeric column names, quoted text read back as numbers.
- **Cause:** All names were quoted, so quotes no longer marked text.
- **Fix:** The writer quotes the name of such a column only if another field stays bare.
- **Cost:** None.
- **Tests:** tests/cases/tables/csv_numeric_names_unquote_text.scm
