# A full-width title of keys and values replaces the header of a table with dates

- **Found by:** A model tester.
- **Symptom:** `From:,2027-01-04,To:,2027-01-06` directly above `Date,Open,High,Close` gave the column names, and the header was dropped.
- **Cause:** A full-width row was a candidate for a title only above a cross table or two columns. The header then counted as a description of series.
- **Fix:** A row of alternating keys and values, above distinct names of which one is above a date, raises with the `skip-rows` to pass. It needs two of three signs: colons, a value that is a date or number, and a lower row that starts with a name such as `Date`.
- **Cost:** A header of two rows in that shape needs `skip-rows`. Of 300,000 generated files, about 1,900 changed from wrong to an error, and none read worse.
- **Failed attempts:** Colons alone made a header such as `When:,Open,Qty:,High` above units raise. Without the conditions on widths, titled files with a sparse last column raised, which were read correctly before.
- **Still open:** A title with fewer signs, such as `From,2027-01-04,To,2027-01-06` above `Day,Open,High,Close`, has the shape of a header with dates for names. Titles of an odd width were not attempted.
- **Test:** `tests/cases/tables/csv_full_title_replaces_header_of_date_table.scm`; `csv_unmarked_full_title_above_date_table.scm` is an expected failure.
- **Superseded by** [one rule for the layout](csv-layout-rule.md), under which these cases pass.
