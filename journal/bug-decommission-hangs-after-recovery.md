# `decommission` waited for files that had no replica

- **Found by:** an independent model tester.
- **Symptom:** After a recovery it waited for its whole timeout, and said that the move continued.
- **Cause:** It counted files whose replicas were all lost like those that can move.
- **Fix:** Once only files remain that no running store has, for 20 s, it lists them and exits with 1.
- **Rejected:** Counting only replicas in decommissioned stores as lost. The first two of three lost machines would still wait.
- **Cost:** The command also ends if the only machine with a file takes over 20 s to restart. The move continues.
- **Test:** `tests/cases/catalog/decommission_hangs_after_recovery.py`
