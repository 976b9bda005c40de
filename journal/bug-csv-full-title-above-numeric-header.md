# A full-width title above numeric column names becomes the header

- **Found by:** A model tester.
- **Symptom:** Below `Underlying:,SPX,As of:,2027-01-08`, the header `,90%,100%,110%` became a data row.
- **Cause:** Only a narrower or separate row above a cross table was a candidate for a title.
- **Fix:** A row that starts with a key and a colon, directly above an empty corner, raises with the `skip-rows` to pass. Without the colon, the same bytes are a header above a row without a key.
- **Cost:** Such a header above a row without a key needs `skip-rows`.
- **Failed attempts:** None.
- **Test:** `tests/cases/tables/csv_full_title_above_numeric_header.py`.
