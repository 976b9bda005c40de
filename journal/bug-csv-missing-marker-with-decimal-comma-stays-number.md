# CSV: missing marker with decimal comma stays number

**Found by** a model tester. **Test:** `tables/csv_missing_marker_with_decimal_comma_stays_number`.

[CSV totals and ambiguities](csv-totals-and-ambiguities.md) has what it did, its cause and its fix.

My fix also took the delimiter of a comma-separated title for a decimal comma. A model tester found that (`tables/csv_missing_marker_joins_next_cell_of_title`); it now counts only inside quotes there.
