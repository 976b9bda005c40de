# Csv padded footnote

- **Found by:** an independent model tester.
- **Symptom:** `Source: ...,,` became a data row.
- **Cause:** A footnote was recognized only by its field count.
- **Fix:** `FootnoteFinder` reports a last row with one cell of text that follows a blank row or reads as a note.
- **Cost:** A last data row that has only a long name raises until `(total-rows . keep)` is passed.
- **Tests:** tests/cases/tables/csv_padded_footnote.py, tests/scheme/data/csv_test.scm
