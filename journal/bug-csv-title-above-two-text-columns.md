# A full-width title above a table of text becomes its header

- **Found by:** an independent model tester.
- **Symptom:** `Desk,FX` above `symbol,sector` gives the columns `Desk` and `FX`, and the real header becomes a row.
- **Cause:** every row has the same number of cells, all text.
- **Fix:** none exists without knowing what the words mean: the same bytes are a valid table with the header `Desk,FX`, and raising
  would refuse every table of text.
- **Cost:** none. `(skip-rows . 1)` reads it correctly.
- **Test:** `tests/cases/tables/csv_title_above_two_text_columns.scm`, an expected failure.
