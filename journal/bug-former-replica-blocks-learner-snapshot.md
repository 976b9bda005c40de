# A former replica left no space for the learner's snapshot

- **Found by:** a model tester.
- **Symptom:** A learner with 150 MB free never caught up with a catalog that had grown by 20 MB.
- **Cause:** The space that it needed was estimated from its own former database, so it kept 128 MB of preallocated log.
- **Fix:** That space is always released.
- **Failed attempt:** Deleting the former replica at a second attempt [lost the catalog](bug-etcd-retry-deletes-former-replica.md).
- **Cost:** Each replacement of a member reads up to 128 MB of zeros on the gateway's thread.
- **Test:** `StoreDirectory.ReleasesThePreallocatedLogOfAFormerReplica`
