# Csv range in title taken for missing marker

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** "Percentiles 1-99 with missing days" made -99 a missing value.
- **Cause:** The whole line was searched for "-99".
- **Fix:** It does not count after a digit.
- **Cost:** None.
- **Tests:** tests/cases/tables/csv_range_in_title_taken_for_missing_marker.py
