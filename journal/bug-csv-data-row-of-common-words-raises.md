# A data row that ended in common words raised

- **Found by:** An independent model tester, who tried to break a fix.
- **Symptom:** `Ford Motor Company,Client` was suspected to be the header.
- **Cause:** The fix of bug-csv-title-above-two-text-columns.md looked only at the last word of a cell.
- **Fix:** A name of several words counts only if it ends in `id`, `name`, `code` or `type`.
- **Cost:** A full-width title above other such names is still taken for the header.
- **Test:** `tests/cases/tables/csv_data_row_of_common_words_raises.py`.
