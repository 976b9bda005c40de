# Csv first data row taken for header

- **Found by:** an independent model tester.
- **Symptom:** In a file without a header, a row of a date and prices became the names.
- **Cause:** A date counted as text.
- **Fix:** A first row of numbers and dates, with the dates where the next row has them, raises.
- **Cost:** None.
- **Tests:** tests/cases/tables/csv_first_data_row_taken_for_header.py
