# The first of two stores on a machine released services after a recovery

- **Found by:** a model tester, in the code.
- **Symptom:** A shard could be served without the commits that only the second store had.
- **Cause:** Adoptions were counted by label.
- **Fix:** They are [counted by store](recovery-of-service-files.md#stores-that-share-a-label).
- **Test:** `RecoveryModel.ServicesWaitForEachStoreOfAMachine`
