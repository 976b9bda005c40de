# Csv missing marker before keyword

- **Found by:** an independent model tester.
- **Symptom:** "-99.99 indicates a missing value" left -99.99 as data.
- **Cause:** Only the text after the first "missing" was searched.
- **Fix:** Every title line with that word is.
- **Cost:** None.
- **Tests:** tests/cases/tables/csv_missing_marker_before_keyword.py
