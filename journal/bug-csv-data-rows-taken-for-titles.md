# Csv data rows taken for titles

- **Found by:** an independent model tester.
- **Symptom:** A header and the data rows above a blank row vanished.
- **Cause:** Any row of text after a blank row, with a number in the next four rows, was taken for the header.
- **Fix:** A later row replaces a full row of names only if it labels numbers or dates outside the first column. If the rows between also
  fit as data, it raises and names `skip-rows`.
- **Cost:** Some ambiguous files raise.
- **Tests:** tests/cases/tables/csv_data_rows_taken_for_titles.py, tests/scheme/data/csv_test.scm
