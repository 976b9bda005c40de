# Csv skipped column hides total

- **Found by:** an independent model tester.
- **Symptom:** With the index column skipped, `Grand Total` was data and sums doubled.
- **Cause:** Skipped columns were not searched for labels.
- **Fix:** A skipped column in which a summary label occurs is read again for that search.
- **Cost:** One more pass over such a file.
- **Tests:** tests/cases/tables/csv_skipped_column_hides_total.py, tests/scheme/data/csv_test.scm
