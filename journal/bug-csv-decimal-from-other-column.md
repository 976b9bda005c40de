# Csv decimal from other column

- **Found by:** an independent model tester.
- **Symptom:** One quoted "1,2" turned 1.125 in another column into 1125.
- **Cause:** Evidence from other columns outweighed the delimiter.
- **Fix:** Between commas that conflict raises. Between tabs, only a column with commas is evidence.
- **Cost:** Some files need the option `decimal`.
- **Tests:** tests/cases/tables/csv_decimal_from_other_column.py
