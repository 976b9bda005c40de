# Parse dates time zone taken for am

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** `12:30 America/New_York` became `00:30erica/New_York`.
- **Cause:** The search for AM had no word boundary.
- **Fix:** The marker must be a whole word directly after the time.
- **Cost:** None.
- **Tests:** tests/cases/tables/parse_dates_time_zone_taken_for_am.scm
