# A disk error deletes a former replica of the catalog

- **Found by:** A model reviewer, by reading.
- **Symptom:** A learner that rejoined could lose its former replica before the new one had caught up.
- **Cause:** Any error from reading the database's size counted as a missing database.
- **Fix:** Only a missing file does.
- **Cost:** None.
- **Failed attempts:** None.
- **Test:** `StoreDirectory.KeepsAFormerReplicaWhoseSizeIsUnreadable`.
