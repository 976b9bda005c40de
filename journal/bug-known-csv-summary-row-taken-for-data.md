# Known csv summary row taken for data

- **Found by:** an independent model tester.
- **Symptom:** A `Sharpe` footer and rows such as `-,-,-` and `yyyy-mm-dd,-,-` became data.
- **Cause:** Summary rows were found by a fixed list of labels, and `-` is a missing value.
- **Fix:** Any label that ends a column of dates is a suspected summary. A row of dashes is blank, a date format joins the header, and
  another label above dates raises.
- **Cost:** Such files need an option.
- **Tests:** tests/cases/tables/known_csv_summary_row_taken_for_data.scm, tests/scheme/data/csv_test.scm
