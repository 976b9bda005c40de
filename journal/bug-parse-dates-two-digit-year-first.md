# Parse dates two digit year first

- **Found by:** an independent model tester.
- **Symptom:** `27/01/13`, `27/01/14` became 2013-01-27 and 2014-01-27.
- **Cause:** A two-digit year was always last.
- **Fix:** If the year-first reading fits too, the year is last only if successive dates are then at most half as far apart. Otherwise it
  raises, and `'year-first` settles it. Comparing the spans of the readings would have refused long daily series.
- **Cost:** Up to two more passes for two-digit years. A single date keeps its year last.
- **Tests:** tests/cases/tables/parse_dates_two_digit_year_first.py, tests/scheme/data/dates_test.scm
