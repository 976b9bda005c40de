# A title is joined to the header above a sparse last column

- **Found by:** A model tester. 2491d04 reads the file correctly.
- **Symptom:** `Currency,USD,` above `Notional,Symbol,Comment`, with `Comment` mostly empty, gives the names `Currency-Notional`, `USD-Symbol` and `USD-Comment`. The values are right.
- **Cause:** `find_data_width` ignores trailing empty fields, and `find_labelled_columns` ignores numbers in the first column. So `supersedes_upper_rows` takes the title for a possible header, and the rows are joined.
- **Failed attempt:** `supersedes_upper_rows` raised if the lower row was wider, started with a label, and was above a first column of mostly numbers. The case passed. Of 100,000 generated files, 108 changed from wrong to an error, but 55 that were read correctly raised. 54 of those have a header with merged cells, such as `Trade,Detail,` above `Amount,Name,Comment`, which differs from the title only in its words. The change was undone.
- **Still open:** Pass `skip-rows`.
- **Test:** `tests/cases/tables/csv_title_joins_header_above_sparse_column.scm` is an expected failure.
- **Superseded by** [one rule for the layout](csv-layout-rule.md), under which these cases pass.
