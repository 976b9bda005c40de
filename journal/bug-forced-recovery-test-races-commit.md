# A test of forced recovery failed under load

- **Found by:** A run of the unit tests on a loaded machine.
- **Symptom:** `ForcedRecoveryUsesTheDatabaseIfTheLogIsCorrupt` read an empty value.
- **Cause:** From reading: the test stopped etcd once the value was in the database file, but a transaction writes its pages before its commit record.
- **Fix:** The test also waits for the pages of a later transaction. Its assertions are unchanged.
- **Cost:** None.
- **Failed attempts:** None.
- **Test:** That test.
