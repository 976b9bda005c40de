# CSV: missing marker with decimal comma stays number

**Found by** a model tester. **Test:** `tables/csv_missing_marker_with_decimal_comma_stays_number`.

[CSV totals and ambiguities](csv-totals-and-ambiguities.md) has what it did, its cause and its fix.
