# Csv single column accounting numbers

- **Found by:** an independent model tester.
- **Symptom:** A single column that started with `(1,250.50)` was split at the comma.
- **Cause:** `(1` counted as the text of a header.
- **Fix:** A line that is a number as a whole is no header.
- **Cost:** None.
- **Tests:** tests/cases/tables/csv_single_column_accounting_numbers.py
