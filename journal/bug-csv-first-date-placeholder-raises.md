# A word above the first date makes a clean table raise

- **Found by:** A model tester, by random round trips.
- **Symptom:** `trade,settled` above `T1,pending` and `T2,2027-01-08` raised "either this row or row 2 may be the header".
- **Cause:** Any row of text above a date in the second of two columns was a candidate for the header.
- **Fix:** The second row, if its identifier differs from the next only in its final digits, is data. `IBM,pending` still raises, because it has the shape of a header below a title such as `Desk,FX`.
- **Cost:** None.
- **Failed attempts:** Applying that to any row, and to `Bond` above `Bond1`. A model tester showed that a title then became the header (`csv_title_becomes_header_above_identifiers.scm`).
- **Test:** `tests/cases/tables/csv_first_date_placeholder_raises.scm`.
