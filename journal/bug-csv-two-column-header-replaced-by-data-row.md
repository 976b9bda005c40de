# Csv two column header replaced by data row

- **Found by:** an independent model tester.
- **Symptom:** `ticker,2027-01-04` above `IBM,halted` and numbers was dropped, and the first data row became the header.
- **Cause:** In a table of two columns, any first row with a date or `: ` was a title if text and then values followed.
- **Fix:** It is a title only if its first cell ends with a colon, a blank row follows, or the next row names a first column of dates.
  Otherwise the header is ambiguous, which raises. `Unnamed: 0` of pandas is a column name.
- **Cost:** `As of,2027-01-08` directly above `ticker,close` needs `(skip-rows . 1)`.
- **Tests:** tests/cases/tables/csv_two_column_header_replaced_by_data_row.scm
