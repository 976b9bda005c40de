# CSV: dropping total also drops position

**Found by** a model tester. **Test:** `tables/csv_dropping_total_also_drops_position`.

[CSV totals and ambiguities](csv-totals-and-ambiguities.md) has what it did, its cause and its fix.
