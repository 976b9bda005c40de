# Csv titled second table taken for data

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** A second table with a title joined the first.
- **Cause:** Only the row directly after a blank row was compared with the header.
- **Fix:** So is a row after a title.
- **Cost:** None.
- **Tests:** tests/cases/tables/csv_titled_second_table_taken_for_data.py
