# `read-csv` refused a row of units above a column of dates

- **Found by:** An independent model tester. It was a regression since 0.2.0.
- **Symptom:** `PnL,Date` above `(USD),` raised "either this row or row 2 may be the header".
- **Cause:** A row counted as a possible label of the dates below it, even if its cell above them was empty.
- **Fix:** It must have a second cell, if the row below it has a number.
- **Cost:** None.
- **Test:** `tests/cases/tables/csv_unit_row_above_dates.scm`
