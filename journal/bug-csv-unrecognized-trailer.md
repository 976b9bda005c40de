# `read-csv` takes a trailer in other words for data

- **Found by:** A model reviewer of the changed tests.
- **Symptom:** `Fin du rapport,,` becomes a row with missing values.
- **Cause:** It has the form of a data row such as `Accrued interest,,`, so only known English phrases are recognized.
- **Fix:** None.
- **Cost:** None.
- **Failed attempts:** Raising for any last row with only a phrase. That refused ordinary tables, and was undone.
- **Test:** `tests/cases/tables/csv_unrecognized_trailer.scm`, an expected failure.
- **Superseded by** [one rule for the layout](csv-layout-rule.md), under which these cases pass.
