# A recovery on a machine that had missed one lost a repeated put

- **Found by:** a model tester.
- **Symptom:** A dataset that had been dropped and put again did not return from a follower's marker.
- **Cause:** [An earlier fix](bug-second-recovery-undoes-drop.md) took a cluster id that the history lacks for the oldest one, so an earlier drop
  counted as a later one.
- **Fix:** Such a cluster counts as the latest former one.
- **Cost:** Two clusters that were recovered independently have no order. If one dropped a name that the other put again, and a further recovery
  merges them, the dataset can return even if the drop came last.
- **Test:** `tests/cases/datasets/third_recovery_loses_repeated_put.py`
