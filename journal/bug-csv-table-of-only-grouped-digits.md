# Text with grouped digits reads back as numbers

- **Found by:** an independent model tester.
- **Symptom:** a table whose every cell is text such as `101,102` comes back from `write-csv` and `read-csv` as the number 101102.
- **Cause:** the comma forces quotes, so they do not mark text. With any other column, a quoted name beside a bare one marks it.
- **Fix:** none.
- **Failed attempts:** with a bare name, the file has the same bytes as a spreadsheet's export of formatted numbers; with a quoted name, as an
  export that quotes every field. Both must read as numbers. An apostrophe or an empty extra column would change the data for other readers.
- **Cost:** none. The column type `string` reads it correctly.
- **Test:** `tests/cases/tables/csv_table_of_only_grouped_digits.scm`, an expected failure.
