# A restarted server served a dropped dataset without a quorum

- **Found by:** An independent model tester.
- **Symptom:** It did so although it reached a machine that had seen the drop.
- **Cause:** A leader that had not caught up reported no revision, so its lack of a record proved nothing.
- **Fix:** The marker log records the revision up to which it is complete, and a lookup rejects an older marker from
  another leader.
- **Cost:** None.
- **Test:** `tests/cases/datasets/dropped_dataset_after_partial_restart.py`.
