# CSV: repeated header read as data

**Found by** a model tester. **Test:** `tables/csv_repeated_header_read_as_data`.

[CSV totals and ambiguities](csv-totals-and-ambiguities.md) has what it did, its cause and its fix.
