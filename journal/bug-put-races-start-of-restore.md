# A put at the start of a restore left a cluster that had to be reset

- **Found by:** a model reviewer, from the journal.
- **Symptom:** The restore failed at that name on every run, and kept its lock.
- **Cause:** The cluster was checked for emptiness only before the lock.
- **Fix:** It is [checked again with the lock](restore-fence.md), which a failed check removes.
- **Test:** `RecoveryModel.ClientsSeeAllOfARestoreOrNone`
