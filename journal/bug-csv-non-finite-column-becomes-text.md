# Csv non finite column becomes text

- **Found by:** an independent model tester.
- **Symptom:** A column of only infinities read back as strings.
- **Cause:** The rule for the tickers INF and NAN also covered `inf` and `NaN`.
- **Fix:** Unquoted spellings with a lower-case letter make the column numeric.
- **Cost:** None.
- **Tests:** tests/cases/tables/csv_non_finite_column_becomes_text.scm
