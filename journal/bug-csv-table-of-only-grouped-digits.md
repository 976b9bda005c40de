# Text with grouped digits read back as numbers

- **Found by:** An independent model tester.
- **Symptom:** A table whose every cell is text such as `101,102` came back from `write-csv` and `read-csv` as the number 101102.
- **Cause:** The comma forces quotes, so they do not mark text. With any other column, a quoted name beside a bare one marks it.
- **Fix:** The first rows of such a table get the apostrophe that already guards formulas, and `read-csv` removes it.
- **Failed attempts:** With a bare name, the file has the same bytes as a spreadsheet's export of formatted numbers; with a quoted name, as an export
  that quotes every field. Both must read as numbers.
- **Cost:** Other readers see the apostrophe in such a table.
- **Test:** The case `csv_table_of_only_grouped_digits`.
