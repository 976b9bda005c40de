# A decommission removed the only intact replica

- **Found by:** An independent model tester.
- **Symptom:** The command succeeded, and the dataset was unreadable after a restart.
- **Cause:** The reconciler took a listed replica on a reachable store for an intact one.
- **Fix:** A replica leaves a record only in exchange for one that has just been written, or after the reachable others
  have matched their hash. A mismatch is reported, so that replica is restored first.
- **Cost:** Removing a surplus replica reads the others once.
- **Test:** `tests/cases/datasets/decommission_deletes_last_intact_replica.py`.
