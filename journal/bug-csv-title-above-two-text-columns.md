# A full-width title above a table of text becomes its header

- **Found by:** An independent model tester.
- **Symptom:** `Desk,FX` above `symbol,sector` gave the columns `Desk` and `FX`, and the real header became a row.
- **Cause:** Every row has the same number of cells, all text, so only the words tell the header.
- **Fix:** It raises if one of the next four rows has only common English column names, the first row does not, and no later row
  starts with one. Open for other names: the same bytes are a valid table, and raising would refuse every table of text.
- **Cost:** A clean table raises if an early row has only such words and its header does not.
- **Test:** `tests/cases/tables/csv_title_above_two_text_columns.scm`; `csv_title_above_unusual_text_columns.scm` is an expected
  failure.
- **Superseded by** [one rule for the layout](csv-layout-rule.md), under which these cases pass.
