# A follower that had skipped a recovery undid a drop

- **Found by:** a model tester.
- **Symptom:** A dataset that was dropped between two recoveries existed again.
- **Cause:** The revision of its tombstone, from the second cluster, was compared with that of a marker from the first.
- **Fix:** The catalog's history lists each former cluster id with its start revision. A marker overrides only a tombstone from before the end
  of its own cluster.
- **Cost:** 16 bytes in the catalog for each recovery, and 8 bytes of memory for each file.
- **Limit:** The list lacks the recoveries of earlier builds, except the last one.
- **Test:** `tests/cases/datasets/second_recovery_undoes_drop.py`
