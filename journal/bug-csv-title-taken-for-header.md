# Csv title taken for header

- **Found by:** an independent model tester.
- **Symptom:** A title above numeric column names or a table of text became the header.
- **Cause:** Only numbers below a row of text identified a header; without them the first row with two cells won.
- **Fix:** A row that is narrower than the data, a comment, or marked by a colon or a date is a title, or raises with both `skip-rows`
  values. A first version with separate rules for the three reported files left 350 of 2,392 generated combinations of titles, blank rows
  and tables misread, against 636 in 2491d04; 95 are now. Still misread: an unmarked title of two cells directly above a table of two columns. Above
  text it has the shape of a header, and above dates that of a header of two rows.
- **Cost:** A table of two text columns with a blank row below its header raises.
- **Tests:** tests/cases/tables/csv_title_taken_for_header.py, tests/scheme/data/csv_test.scm
