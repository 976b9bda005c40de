# A recovery reordered `(datasets)`

- **Found by:** An independent model tester.
- **Symptom:** Adopted versions were listed in key order, so the last one was not the latest.
- **Cause:** An adopted record got the revision of its adoption as that of its first put. A recovered catalog also
  repeats the revisions of the former one.
- **Fix:** An adopted record keeps its position. The key `history` counts the cluster ids of the catalog, and a new
  record has that count in the high bits of its position.
- **Cost:** Seven bytes per record, and one catalog read per server start.
- **Test:** `tests/cases/datasets/recovery_reorders_listing.py`.
