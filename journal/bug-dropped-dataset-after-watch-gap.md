# A server served a dropped dataset after a gap in its watch

- **Found by:** An independent model tester.
- **Symptom:** The first read after a long partition returned the value.
- **Cause:** A record that the new listing lacked stayed in the cache, and was checked only after its next use.
- **Fix:** The end of a listing removes the unconfirmed records that the node does not hold.
- **Cost:** With over 4,000 datasets, some records are looked up again after a gap.
- **Test:** `tests/cases/datasets/dropped_dataset_after_watch_gap.py`.
