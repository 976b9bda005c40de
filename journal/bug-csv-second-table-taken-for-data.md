# Csv second table taken for data

- **Found by:** an independent model tester.
- **Symptom:** A second table of the same width joined the first.
- **Cause:** Only stray text or a field count revealed one.
- **Fix:** A row after a blank row that repeats a column's name raises.
- **Cost:** None.
- **Tests:** tests/cases/tables/csv_second_table_taken_for_data.py
