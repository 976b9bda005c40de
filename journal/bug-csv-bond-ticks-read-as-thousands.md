# CSV: bond ticks read as thousands

**Found by** a model tester. **Test:** `tables/csv_bond_ticks_read_as_thousands`.

[CSV totals and ambiguities](csv-totals-and-ambiguities.md) has what it did, its cause and its fix.
