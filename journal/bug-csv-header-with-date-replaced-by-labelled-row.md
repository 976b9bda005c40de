# A data row replaces a header that has a date as a name

- **Found by:** A model tester, by random round trips.
- **Symptom:** `maturity,2027-01-08` above `Perpetual,BBB` and rows with dates was skipped as a title, so a row was lost.
- **Cause:** The rule for two-column titles took any text above a date in the first column for the header.
- **Fix:** The row's first name must end in "date", or it must also label the second column: numbers follow it, or the name is a common one. Otherwise `read-csv` raises.
- **Cost:** A dated title above dates and a text column with an unusual name needs `skip-rows`.
- **Failed attempts:** None.
- **Test:** `tests/cases/tables/csv_header_with_date_replaced_by_labelled_row.scm`.
