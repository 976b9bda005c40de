# Csv first data row taken for units

- **Found by:** an independent model tester.
- **Symptom:** The first row `T1,Perpetual,TBD` vanished.
- **Cause:** Text above dates, or a currency in a text column, made it part of the header.
- **Fix:** A row with a key of its own is data, so its text among numbers raises.
- **Cost:** None.
- **Tests:** tests/cases/tables/csv_first_data_row_taken_for_units.py
