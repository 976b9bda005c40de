# Csv units row with labelled key

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** `Identifier,yyyy-mm-dd,USD` was read as data.
- **Cause:** The fix of bug-csv-first-data-row-taken-for-units.md made every row with a key data.
- **Fix:** A date format above dates makes it part of the header.
- **Cost:** None.
- **Tests:** tests/cases/tables/csv_units_row_with_labelled_key.py
