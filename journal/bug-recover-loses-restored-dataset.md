# A recovery lost a dataset that had been dropped and put again

- **Found by:** a model tester.
- **Symptom:** Its record did not return from the commit markers, and its replicas were deleted.
- **Cause:** The tombstone stays after the second put, and the adoption took any tombstone for a later drop.
- **Fix:** The record of such a put is adopted over a tombstone that precedes both it and the recovery.
- **Cost:** None.
- **Later:** See `bug-second-recovery-undoes-drop.md`.
- **Test:** `tests/cases/datasets/recover_loses_restored_dataset.py`
