# CSV: date column refuses missing markers

**Found by** a model tester. **Test:** `tables/csv_date_column_refuses_missing_markers`.

[CSV totals and ambiguities](csv-totals-and-ambiguities.md) has what it did, its cause and its fix.
