# Csv grouping point read as decimal

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** Between tabs, 1.250 beside 1.234.567 was 1.25.
- **Cause:** The fix of bug-csv-decimal-from-other-column.md discarded that evidence.
- **Fix:** Such weak evidence raises.
- **Cost:** None.
- **Tests:** tests/cases/tables/csv_grouping_point_read_as_decimal.py
