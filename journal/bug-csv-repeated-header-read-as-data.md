# CSV: repeated header read as data

**Found by** a model tester. **Test:** `tables/csv_repeated_header_read_as_data`.

[CSV totals and ambiguities](csv-totals-and-ambiguities.md) has what it did, its cause and its fix.

A model tester of that fix added `tables/csv_repeated_header_with_byte_order_mark_is_data`: the comparison now skips such a mark.
