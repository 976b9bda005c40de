# CSV: header rows option drops first data row

**Found by** a model tester. **Test:** `tables/csv_header_rows_option_drops_first_data_row`.

[CSV totals and ambiguities](csv-totals-and-ambiguities.md) has what it did, its cause and its fix.
