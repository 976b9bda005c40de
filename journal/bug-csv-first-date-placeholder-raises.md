# A word above the first date makes a clean table raise

- **Found by:** A model tester, by random round trips.
- **Symptom:** `trade,settled` above `T1,pending` and `T2,2027-01-08` raised "either this row or row 2 may be the header".
- **Cause:** Any row of text above a date in the second of two columns was a candidate for the header.
- **Fix:** A row whose identifier differs from the next only in its final digits is data. `IBM,pending` still raises, because it has the shape of a header below a title such as `Desk,FX`.
- **Cost:** None.
- **Failed attempts:** None.
- **Test:** `tests/cases/tables/csv_first_date_placeholder_raises.scm`.
