# A short padded footer was read as data

- **Found by:** An independent model tester.
- **Symptom:** `End of report,,` or `(3 rows),,` directly below the data became a row.
- **Cause:** Only a sentence of four words, an asterisk or a colon marked a note.
- **Fix:** So do a row count and the usual first words of a report's trailer, in the first column. Another short phrase is still
  data, as `Bank of America,,` must be.
- **Cost:** A last row with one such cell raises, and names both options.
- **Test:** `tests/scheme/data/csv_test.scm`.
