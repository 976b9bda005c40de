# `read-csv` raises for a written table with a missing cell

- **Found by:** A model tester, in the output of `write-csv`.
- **Symptom:** `symbol,maturity` above `AAPL,` and rows with dates raised "either this row or row 2 may be the header". A last row `Bank of New York Mellon,` raises "this row may be a footnote".
- **Cause:** A row of one cell above a date was a candidate for the header of two columns. `FootnoteFinder::is_note` accepts a lone cell of four words that is longer than every key.
- **Failed attempts:** No row was such a candidate if the file started with the header, every other row had a date or nothing in the second column, and at least two had a date.
  The case passed, but a model tester then got the names `(Currency USD)` from a title above `symbol,`, with no error. It was undone, and
  `csv_title_replaces_header_with_unnamed_date_column` guards against that. Two wider rules had turned more errors into wrong names.
- **The footnote error:** No fix was coded. The row has the bytes of a [padded footnote](bug-csv-padded-footnote.md), and the error names the option that reads it.
- **Tests:** The expected failures `csv_written_table_with_missing_date_raises` and `csv_written_table_with_missing_cell_raises`.
- **Superseded by** [one rule for the layout](csv-layout-rule.md), under which these cases pass.
