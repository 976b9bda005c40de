# A merge of two recovered clusters undid a drop

- **Found by:** a model developer, as the cost of [an earlier fix](bug-third-recovery-loses-repeated-put.md). Reproduced on real nodes.
- **Symptom:** Two machines were recovered separately. One dropped a name and put it again, and the other dropped it later. After the first followed
  a recovery of the second, the dataset existed.
- **Cause:** The revisions of the marker and the tombstone were compared, although neither cluster descends from the other.
- **Fix:** A tombstone, and a record that was put over one, have a time. Each is at least that of the entry that it replaces, so no clock reverses
  an order that a cluster has seen. The times decide only for a marker of a cluster that is not in the catalog's history.
- **Cost:** 7 bytes in each, as optional last fields. Entries of 0.2.0 have none, and count as older.
- **Limit:** Operations in separate clusters that are closer in time than the error of the clocks can be ordered either way. Nothing else records their order.
- **Test:** `tests/cases/datasets/merged_recoveries_undo_drop.py`
