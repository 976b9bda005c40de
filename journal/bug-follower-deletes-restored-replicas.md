# A late follower removed the replicas of a restored dataset

- **Found by:** An independent model tester.
- **Symptom:** A dataset that had been put again became unreadable when an old machine joined.
- **Cause:** The old record, which named only lost stores, replaced the new one.
- **Fix:** See [late-follower-overwrites-put](bug-late-follower-overwrites-put.md).
- **Cost:** None.
- **Test:** `tests/cases/datasets/follower_deletes_restored_replicas.py`.
