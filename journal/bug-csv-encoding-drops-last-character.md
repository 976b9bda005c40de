# CSV: encoding drops last character

**Found by** a model tester. **Test:** `tables/csv_encoding_drops_last_character`.

[CSV totals and ambiguities](csv-totals-and-ambiguities.md) has what it did, its cause and its fix.
