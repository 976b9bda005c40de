# CSV: list column divides quantities by thousand

**Found by** a model tester. **Test:** `tables/csv_list_column_divides_quantities_by_thousand`.

[CSV totals and ambiguities](csv-totals-and-ambiguities.md) has what it did, its cause and its fix.
