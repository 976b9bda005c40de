# `read-csv` took a title of two cells for the header of a price table

- **Found by:** A model developer, in 8,200 generated layouts.
- **Symptom:** `Desk,FX` above `Date,Close` gave the columns `Desk` and `FX`.
- **Cause:** The second row counted as a lower row of the header, such as a row of units.
- **Fix:** It raises, and names both readings, if a lower row names the column of dates and the first does not.
- **Still open:** 1,353 of those layouts, which combine up to three titles with unusual headers, are misread as before. Nearly all have two columns, and a title without a colon or a header with one. [A wider rule](bug-csv-two-key-rows-above-two-columns.md) misread other files.
- **Cost:** A header of two rows whose second starts with `Date` needs `skip-rows`.
- **Test:** `tests/cases/tables/csv_title_above_date_column.scm`; `csv_mixed_titles_above_two_columns.scm` is an expected failure.
- **Superseded by** [one rule for the layout](csv-layout-rule.md), under which these cases pass.
