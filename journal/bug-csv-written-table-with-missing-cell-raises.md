# `read-csv` raises for a written table with a missing cell

- **Found by:** A model tester, in the output of `write-csv`.
- **Symptom:** `symbol,maturity` above `AAPL,` and rows with dates raised "either this row or row 2 may be the header". A last row `Bank of New York Mellon,` raises "this row may be a footnote".
- **Cause:** A row of one cell above a date was a candidate for the header of two columns. `FootnoteFinder::is_note` accepts a lone cell of four words that is longer than every key.
- **Fix:** No row is such a candidate if the file starts with the header, every other row has a date or nothing in the second column, and at least two have a date.
- **Cost:** None in 300,000 generated files.
- **Failed attempts:** Testing only the rows from the candidate on turned errors into wrong names below titles such as `Currency,USD`. So did accepting a single date.
- **Still open:** The footnote error, for which no fix was coded: the row has the bytes of a [padded footnote](bug-csv-padded-footnote.md), and the error names the option that reads it. A missing first date also still raises below a title, or above a single date.
- **Test:** `tests/cases/tables/csv_written_table_with_missing_date_raises.scm`; `csv_written_table_with_missing_cell_raises.scm` is an expected failure.
