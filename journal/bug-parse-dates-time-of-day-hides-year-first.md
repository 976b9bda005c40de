# Parse dates time of day hides year first

- **Found by:** an independent model tester.
- **Symptom:** `27-01-15T09:30` became a date of 2015. `1:30 p. m.` and `1:30p` became times in the morning.
- **Cause:** The search for points or a month's name included the time of day. Only `am` and `pm` without a space were markers.
- **Fix:** The search covers the date alone, and both forms are markers (tested in tests/scheme/data/dates_test.scm).
- **Cost:** None.
- **Tests:** tests/cases/tables/parse_dates_time_of_day_hides_year_first.scm
