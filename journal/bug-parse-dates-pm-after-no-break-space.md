# Parse dates pm after no break space

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** PM after U+202F was ignored.
- **Cause:** Only ASCII spaces were skipped.
- **Fix:** So are no-break spaces.
- **Cost:** None.
- **Tests:** tests/cases/tables/parse_dates_pm_after_no_break_space.scm
