# A last row with one cell of two words raised

- **Found by:** An independent model tester, who tried to break a fix.
- **Symptom:** `,Cargill Inc` below rows with tickers was suspected to be a footnote.
- **Cause:** The fix of bug-csv-report-trailer-taken-for-data.md took any phrase below codes for a note.
- **Fix:** That rule is removed, and a trailer counts only in the first column.
- **Cost:** A short footer in other words is data.
- **Test:** `tests/cases/tables/csv_last_row_without_id_raises.py`.
